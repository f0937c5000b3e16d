package space

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// makeSpaceHealth returns one node per element of availableBytes.
func makeSpaceHealth(usedBytes uint64, availableBytes ...uint64) (current nodehealth.Snapshot) {
	for index, available := range availableBytes {
		current.Storage = append(current.Storage, nodehealth.StorageNode{
			Node:   &controlpb.StorageNode{Name: fmt.Sprint(index), Weights: []*controlpb.WeightChange{{Weight: 1}}},
			Report: &controlpb.StorageReport{UsedBytes: usedBytes, AvailableBytes: available, SweptEpoch: 5},
			IsUp:   true,
		})
	}
	return current
}

func TestPlanTrimDiscardsOnlyTheDeficit(t *testing.T) {
	for name, test := range map[string]struct {
		current       nodehealth.Snapshot
		elapsed       time.Duration
		trimmer       *Trimmer
		expectedBytes int64
	}{
		"one full node of six":    {makeSpaceHealth(100, 0, 900, 900, 900, 900, 900), time.Hour, &Trimmer{}, 0},
		"one of three, briefly":   {makeSpaceHealth(100, 0, 900, 900), 8 * time.Second, &Trimmer{}, 0},
		"one of three, sustained": {makeSpaceHealth(100, 0, 900, 900), time.Hour, &Trimmer{}, 15},
		"sweep is pending": {
			makeSpaceHealth(900, 100, 100, 100), 0, &Trimmer{unsweptBytes: 40, unsweptEpoch: 6}, 10,
		},
		"sweep is complete": {
			makeSpaceHealth(900, 100, 100, 100), 0, &Trimmer{unsweptBytes: 40, unsweptEpoch: 5}, 50,
		},
	} {
		excessBytes, _ := test.trimmer.PlanTrim(test.current, test.elapsed)
		require.Equal(t, test.expectedBytes, excessBytes, name)
	}
}

func TestPlanItemTrimDiscardsOncePerDelayWhileMetadataIsFull(t *testing.T) {
	var trimmer Trimmer
	for _, step := range []struct {
		elapsedSeconds int
		isMetadataFull bool
		expectedCount  int64
	}{{100, false, 0}, {129, true, 0}, {130, true, 250}, {159, true, 0}, {160, true, 250}, {200, false, 0}} {
		elapsed := time.Duration(step.elapsedSeconds) * time.Second
		require.Equal(t, step.expectedCount, trimmer.PlanItemTrim(step.isMetadataFull, elapsed, 1000), "%+v", step)
	}
}

func TestWritesWaitOnlyIfATrimWillEndFullness(t *testing.T) {
	for name, test := range map[string]struct {
		current          nodehealth.Snapshot
		reclaimableBytes int64
		expected         bool
	}{
		"enough history":     {makeSpaceHealth(960, 40, 40, 40), 22, true},
		"too little history": {makeSpaceHealth(960, 40, 40, 40), 21, false},
		"no trim is due":     {makeSpaceHealth(100, 0, 900, 900), 100, false},
	} {
		var trimmer Trimmer
		trimmer.reclaimableBytes.Store(test.reclaimableBytes)
		require.False(t, trimmer.CanEndFullness(test.current), "%s, without the full mark", name)
		test.current.ClusterMap = &controlpb.ClusterMap{IsFull: true}
		require.Equal(t, test.expected, trimmer.CanEndFullness(test.current), name)
	}
}

func TestWritesWaitForTheFirstCycleOfAShortage(t *testing.T) {
	var trimmer Trimmer
	trimmer.ObserveSpace(makeSpaceHealth(100, 900, 900, 900), 0)
	full := makeSpaceHealth(960, 40, 40, 40)
	full.ClusterMap = &controlpb.ClusterMap{IsFull: true}
	require.True(t, trimmer.CanEndFullness(full))
}
