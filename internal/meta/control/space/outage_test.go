package space

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestFreeSpaceOfADownNodeDoesNotKeepAFullClusterFromTrimming(t *testing.T) {
	current := makeSpaceHealth(990, 10, 10, 10, 1000)
	current.Storage[3].IsUp, current.Storage[3].Report.UsedBytes = false, 0
	current.ClusterMap = &controlpb.ClusterMap{IsFull: true}
	var trimmer Trimmer
	excessBytes, _ := trimmer.PlanTrim(current, 0)
	require.EqualValues(t, 140, excessBytes)
	trimmer.reclaimableBytes.Store(900)
	require.True(t, trimmer.CanEndFullness(current))
}

func TestFullRunningNodesTrimWhileDownNodesPreventTheFullMark(t *testing.T) {
	current := makeSpaceHealth(990, 10, 10, 10, 1000, 1000, 1000)
	for index := 3; index < 6; index++ {
		current.Storage[index].IsUp, current.Storage[index].Report.UsedBytes = false, 0
	}
	var trimmer Trimmer
	excessBytes, _ := trimmer.PlanTrim(current, 0)
	require.EqualValues(t, 140, excessBytes)
}

func TestFullNodeThatRunsAloneCostsNoHistory(t *testing.T) {
	for _, hasReported := range []bool{false, true} {
		current := makeSpaceHealth(100, 0, 900, 900, 900, 900, 900)
		for index := 1; index < len(current.Storage); index++ {
			stopped := &current.Storage[index]
			stopped.IsUp, stopped.Node.Down, stopped.Node.CapacityBytes = false, true, 1000
			if !hasReported {
				stopped.Report = nil
			}
		}
		excessBytes, _ := new(Trimmer).PlanTrim(current, time.Hour)
		require.Zero(t, excessBytes)
	}
}
