package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// replaceLeader starts a term that knows only the map and the logged downtimes.
func (f *mapFixture) replaceLeader() {
	previous := f.leader
	logged := previous.listDowntimes(previous.nodes.GetHealth(f.current, previous.getElapsed()))
	f.leader = &leader{
		links: previous.links, policy: previous.policy, logger: previous.logger,
		nodes: nodehealth.NewTracker(previous.policy.DownTimeout),
	}
	f.leader.inheritDowntimes(f.current, logged)
}

func TestElectionsDoNotDelayTheRepairOfAStorageNode(t *testing.T) {
	const termDuration = 7 * time.Second
	for _, unresponsive := range [][]uint32{{1}, nil} {
		f := newRackFixture(t, 4)
		f.editReport = func(id uint32, report *controlpb.StorageReport) {
			if id == 1 {
				report.DiskFault = "injected"
			}
		}
		var downtime time.Duration
		for ; !f.current.StorageNodes[0].Out; downtime += termDuration {
			require.Less(t, downtime, 2*f.leader.policy.OutTimeout, "unresponsive=%v", unresponsive)
			f.runTicks(termDuration, unresponsive...)
			f.replaceLeader()
		}
		require.Greater(t, downtime, f.leader.policy.OutTimeout)
	}
}

func TestInheritedDowntimeEndsWithTheReturnOfTheNode(t *testing.T) {
	f := newRackFixture(t, 4)
	almostOut := f.leader.policy.OutTimeout - time.Second
	f.runTicks(almostOut, 1)
	f.replaceLeader()
	f.runTicks(nodehealth.MaxHeartbeatTimeout, 1)
	require.False(t, f.current.StorageNodes[0].Out, "the node has had no time to find the leader")
	f.runTicks(time.Second)
	f.runTicks(almostOut, 1)
	require.False(t, f.current.StorageNodes[0].Out)
}

func TestIsolatedLeaderPassesOnNoDowntime(t *testing.T) {
	f := newRackFixture(t, 4)
	f.runTicks(2*f.leader.policy.OutTimeout, f.listNodeIDs(func(*controlpb.StorageNode) bool { return true })...)
	f.replaceLeader()
	f.runTicks(f.leader.policy.OutTimeout-time.Second, 1)
	require.False(t, f.current.StorageNodes[0].Out)
}
