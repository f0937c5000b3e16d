package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestDrainPausesWhileFewerThanThreeOtherNodesAreUp(t *testing.T) {
	f := newMapFixture(t, 4)
	f.current.ClusterFormat = uint32(version.Format3)
	require.NoError(t, f.setState(1, controlpb.NodeState_NODE_STATE_DRAINING, false))
	f.runTicks(f.leader.policy.DownTimeout+2*time.Second, 2)
	require.Equal(t, []uint32{1, 2, 3, 4}, f.listNodeIDs((*controlpb.StorageNode).HasWeight))
	require.ErrorContains(t, f.setState(1, controlpb.NodeState_NODE_STATE_REMOVED, false), "still holds data")
	require.ErrorContains(t, f.setState(3, controlpb.NodeState_NODE_STATE_DRAINING, false), "add a node first")
	f.runTicks(3 * time.Second)
	require.Equal(t, []uint32{2, 3, 4}, f.listNodeIDs((*controlpb.StorageNode).HasWeight))
	require.NoError(t, f.setState(1, controlpb.NodeState_NODE_STATE_REMOVED, false))
}

func TestNodeWithAnUnusableDiskIsDrainedOnlyAfterAnAudit(t *testing.T) {
	f := newMapFixture(t, 4)
	missingBlockCount := uint64(1)
	f.editReport = func(id uint32, report *controlpb.StorageReport) {
		if report.RequestedBlockCount = missingBlockCount; id == 1 {
			report.Disks = []*controlpb.DiskReport{{}, {Fault: "it is not mounted"}}
		}
	}
	require.NoError(t, f.setState(1, controlpb.NodeState_NODE_STATE_DRAINING, false))
	f.runTicks(3 * time.Second)
	require.ErrorContains(t, f.setState(1, controlpb.NodeState_NODE_STATE_REMOVED, false), "still holds data")
	missingBlockCount = 0
	f.runTicks(3 * time.Second)
	require.NoError(t, f.setState(1, controlpb.NodeState_NODE_STATE_REMOVED, false))
}
