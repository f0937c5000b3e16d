package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

func TestBlockIsUnavailableOnlyIfAllHoldersDenyItInTheSameCycle(t *testing.T) {
	for name, scenario := range map[string]struct {
		holderEpoch   ids.Epoch
		prepareHolder func(*testNode)
		expectedCount int64
	}{
		"denied":        {1, func(*testNode) {}, 1},
		"held":          {1, func(holder *testNode) { putCopies(target, 1, holder) }, 0},
		"swept since":   {2, func(*testNode) {}, 0},
		"holder failed": {1, func(holder *testNode) { holder.endpoint.Close() }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t, 2)
			owner, holder := cluster.nodes[0], cluster.nodes[1]
			holder.serveRepairRequests(scenario.holderEpoch)
			scenario.prepareHolder(holder)
			auditTarget(t, &auditTracker{Repairer: owner.Repairer}, 1, time.Now())
			require.Equal(t, scenario.expectedCount, owner.GetStatus().UnavailableCount)
		})
	}
}

func (node *testNode) serveRepairRequests(cycleEpoch ids.Epoch) {
	node.options.GetCycleEpoch = func() ids.Epoch { return cycleEpoch }
	storagepb.RequestRepair.Handle(node.endpoint.Server, node.HandleRequestRepair)
}

// auditTarget returns the status after a new audit that found target missing.
func auditTarget(t *testing.T, tracker *auditTracker, version ids.MapVersion, now time.Time) AuditStatus {
	missing := []placement.Mark{placement.GetMark(target.Hash)}
	counted := tracker.SetAudit(Audit{Missing: missing, CycleEpoch: 1, Version: version})
	tracker.updateStatus(t.Context(), tracker.lastAudit.Load(), now)
	<-counted
	return tracker.GetStatus().AuditStatus
}

// largeStore is never full, unlike a store of capacityBytes.
type largeStore struct{ Store }

func (largeStore) GetUsage() (blockstore.Usage, error) {
	return blockstore.Usage{AvailableBytes: 1 << 40}, nil
}

// newHandoffCluster returns the tracker of the first owner of target, and the three other candidates.
func newHandoffCluster(t *testing.T) (*auditTracker, []*testNode) {
	candidates := newTestCluster(t, 4).getCandidates(target)
	for _, node := range candidates {
		node.options.Store = largeStore{node.store}
		node.serveRepairRequests(1)
	}
	return &auditTracker{Repairer: candidates[0].Repairer}, candidates[1:]
}

func TestRequestedBlockIsAHandoffOnlyWithThreeConfirmedCopies(t *testing.T) {
	tracker, holders := newHandoffCluster(t)
	now, expected := time.Now(), AuditStatus{RequestedCount: 1, AuditedVersion: 1}
	putCopies(target, 1, holders[:2]...)
	require.Equal(t, expected, auditTarget(t, tracker, 1, now))
	putCopies(target, 1, holders[2])
	require.Equal(t, AuditStatus{RequestedCount: 1, HandoffCount: 1, AuditedVersion: 1},
		auditTarget(t, tracker, 1, now))
	require.Equal(t, AuditStatus{RequestedCount: 1}, auditTarget(t, tracker, 0, now), "the audit is incomplete")
	holders[0].endpoint.Close()
	require.Equal(t, expected, auditTarget(t, tracker, 1, now))
}

func TestHandoffWithoutProgressStallsAcrossAudits(t *testing.T) {
	tracker, holders := newHandoffCluster(t)
	putCopies(target, 1, holders...)
	startTime := time.Now()
	stallTime := startTime.Add(handoffStallTimeout)
	require.EqualValues(t, 1, auditTarget(t, tracker, 1, startTime).HandoffCount)
	require.EqualValues(t, 1, auditTarget(t, tracker, 1, stallTime.Add(-time.Second)).HandoffCount)
	require.Equal(t, AuditStatus{RequestedCount: 1, AuditedVersion: 1}, auditTarget(t, tracker, 1, stallTime))
	require.True(t, holders[2].runOnePass())
	require.Equal(t, AuditStatus{AuditedVersion: 1}, auditTarget(t, tracker, 1, stallTime))
}
