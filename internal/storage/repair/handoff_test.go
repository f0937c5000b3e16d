package repair

import (
	"context"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/throttle"
)

var targetGroup = placement.GetGroup(target.Hash)

// markBusy makes the node busy without limiting its rate.
func (repairer *Repairer) markBusy(duration time.Duration) {
	repairer.options.Throttle = throttle.New(1 << 40)
	repairer.options.Throttle.MarkBusy(duration)
}

func TestHandoffWaitsUntilItsDeadlineOrAnIdleNode(t *testing.T) {
	holder := newTestCluster(t, 4).getCandidates(target)[3]
	for busyDuration, expectedDelays := range map[time.Duration][2]time.Duration{
		10 * time.Second: {14 * time.Second, 16 * time.Second},
		time.Hour:        {maxHandoffDelay/2 - time.Second, maxHandoffDelay + time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			repairer := New(holder.options)
			repairer.markBusy(busyDuration)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go repairer.scheduleHandoffs(ctx)
			repairer.ObserveWrite(targetGroup)
			time.Sleep(expectedDelays[0])
			require.Empty(t, repairer.takeDirty())
			time.Sleep(expectedDelays[1] - expectedDelays[0])
			require.Equal(t, []placement.Group{targetGroup}, slices.Collect(maps.Keys(repairer.takeDirty())))
		})
	}
}

func TestHandoffsStartInBatchesAndStopWhenTheLoadResumes(t *testing.T) {
	holder := newTestCluster(t, 4).nodes[0]
	synctest.Test(t, func(t *testing.T) {
		repairer := New(holder.options)
		repairer.markBusy(0)
		for group := range placement.Group(200) {
			repairer.handoffs.addGroup(group)
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go repairer.scheduleHandoffs(ctx)
		time.Sleep(5 * handoffCheckInterval / 2)
		repairer.options.Throttle.MarkBusy(20 * time.Second)
		time.Sleep(29 * time.Second)
		require.Len(t, repairer.takeDirty(), 40)

		repairer.options.SlowNodes.Update(placement.NewNodeBitmap(2, 3))
		time.Sleep(4 * time.Second)
		require.Empty(t, repairer.takeDirty(), "every group has a slow owner")
		time.Sleep(10 * time.Second)
		require.Len(t, repairer.takeDirty(), 160)
	})
}

func TestBusyHolderPostponesAHandoffUntilACandidateRestarts(t *testing.T) {
	cluster := newTestCluster(t, 4)
	candidates := cluster.getCandidates(target)
	holder := candidates[3]
	require.True(t, holder.runOnePass())
	putCopies(target, 1, candidates[1:]...)
	holder.markBusy(time.Hour)
	holder.ObserveWrite(targetGroup)
	runPassAfterChange := func(edit func(*controlpb.ClusterMap)) {
		record := cluster.record.CloneVT()
		record.Version++
		record.RepairVersion = record.Version
		edit(record)
		cluster.setMap(record, cluster.nodes...)
		require.True(t, holder.runOnePass())
	}
	runPassAfterChange(func(*controlpb.ClusterMap) {})
	cluster.requireCopies(target, 1, candidates[1:]...)
	runPassAfterChange(func(record *controlpb.ClusterMap) { record.StorageNodes[0].RegisteredVersion = record.Version })
	cluster.requireCopies(target, 1, candidates[:3]...)
}

// newSharedDomainCluster returns a busy holder of target that is no owner, and shares the failure domain of one.
func newSharedDomainCluster(t *testing.T) (*testCluster, []*testNode) {
	t.Helper()
	cluster := newTestCluster(t, 4)
	candidates, record := cluster.getCandidates(target), cluster.record.CloneVT()
	holder := candidates[3]
	for _, node := range []*testNode{candidates[1], holder} {
		changed := record.StorageNodes[node.options.NodeID-1]
		changed.FailureDomain, changed.Weights[0].FailureDomain = "rack", "rack"
	}
	cluster.setMap(record, cluster.nodes...)
	require.True(t, holder.runOnePass())
	putCopies(target, 1, candidates[1:]...)
	holder.markBusy(time.Hour)
	return cluster, candidates
}

func TestBusyHolderRestoresTheSpreadWithoutDelay(t *testing.T) {
	cluster, candidates := newSharedDomainCluster(t)
	holder := candidates[3]
	holder.ObserveWrite(targetGroup)
	require.Len(t, holder.dirtySignal, 1)
	require.True(t, holder.runOnePass())
	cluster.requireCopies(target, 1, candidates[:3]...)
}

func TestMapChangeEndsAPostponedHandoffThatSharesADomain(t *testing.T) {
	cluster, candidates := newSharedDomainCluster(t)
	holder := candidates[3]
	holder.handoffs.addGroup(targetGroup)
	record := holder.getMap().Record().CloneVT()
	record.Version, record.RepairVersion = 2, 2
	cluster.setMap(record, cluster.nodes...)
	require.True(t, holder.runOnePass())
	cluster.requireCopies(target, 1, candidates[:3]...)
}

func TestRequestedCycleEndsThePostponementOfABusyOwner(t *testing.T) {
	tracker, holders := newHandoffCluster(t)
	tracker.markBusy(time.Hour)
	putCopies(target, 1, holders[:3]...)
	now := time.Now()
	require.EqualValues(t, 1, auditTarget(t, tracker, 1, now).HandoffCount)
	require.Empty(t, holders[0].takeDirty())
	audit := tracker.lastAudit.Load()
	audit.IsRequested = true
	tracker.SetAudit(audit)
	tracker.updateStatus(t.Context(), tracker.lastAudit.Load(), now)
	require.Len(t, holders[0].takeDirty(), 1)
}

func TestBusyOwnerRequestsOnlyBlocksThatLackCopies(t *testing.T) {
	tracker, holders := newHandoffCluster(t)
	tracker.markBusy(time.Hour)
	startTime := time.Now()
	putCopies(target, 1, holders[:2]...)
	require.Zero(t, auditTarget(t, tracker, 1, startTime).HandoffCount)
	require.Len(t, holders[0].takeDirty(), 1)

	putCopies(target, 1, holders[2])
	for _, age := range []time.Duration{0, handoffStallTimeout, maxHandoffDelay - time.Second} {
		require.EqualValues(t, 1, auditTarget(t, tracker, 1, startTime.Add(age)).HandoffCount)
		require.Empty(t, holders[0].takeDirty())
	}
	require.EqualValues(t, 1, auditTarget(t, tracker, 1, startTime.Add(maxHandoffDelay)).HandoffCount)
	require.Len(t, holders[0].takeDirty(), 1)
	require.Zero(t, auditTarget(t, tracker, 1, startTime.Add(maxHandoffDelay+handoffStallTimeout)).HandoffCount)
}

func TestBusyOwnerReportsAMissingBlockAtTheFirstAudit(t *testing.T) {
	tracker, _ := newHandoffCluster(t)
	tracker.markBusy(time.Hour)
	tracker.SetAudit(Audit{CycleEpoch: 1, Version: 1})
	tracker.updateStatus(t.Context(), tracker.lastAudit.Load(), time.Now())
	require.Equal(t, AuditStatus{RequestedCount: 1, UnavailableCount: 1, AuditedVersion: 1},
		auditTarget(t, tracker, 1, time.Now()))
}

func TestBusyOwnerConfirmsPostponedHandoffsAgainAfterARestart(t *testing.T) {
	tracker, holders := newHandoffCluster(t)
	tracker.markBusy(time.Hour)
	putCopies(target, 1, holders[:3]...)
	now := time.Now()
	require.EqualValues(t, 1, auditTarget(t, tracker, 1, now).HandoffCount)
	_, err := holders[2].store.Delete([]block.Hash{target.Hash}, func(blockstore.Info) bool { return true })
	require.NoError(t, err)
	record := tracker.getMap().Record().CloneVT()
	record.Version, record.RepairVersion = 2, 2
	tracker.options.Maps.(*testNode).clusterMap.Store(placementtest.NewMap(t, record))
	tracker.updateStatus(t.Context(), tracker.lastAudit.Load(), now)
	require.Equal(t, AuditStatus{RequestedCount: 1, AuditedVersion: 1}, tracker.GetStatus().AuditStatus)
	require.Len(t, holders[0].takeDirty(), 1)
}

func TestHandoffsAreNotPostponedDuringAnEvacuation(t *testing.T) {
	cluster := newTestCluster(t, 4)
	node := cluster.nodes[0]
	node.markBusy(time.Hour)
	cluster.record.StorageNodes[1].Out = true
	require.False(t, node.mayPostponeHandoffs(placementtest.NewMap(t, cluster.record)))
	cluster.record.StorageNodes[1].IsEvacuated = true
	require.True(t, node.mayPostponeHandoffs(placementtest.NewMap(t, cluster.record)))
}

// A wait would delay every drain and repair, because a node runs one pass at a time.
func TestPassDoesNotWaitForASlowOwner(t *testing.T) {
	for _, holderCount := range []int{2, 3} {
		cluster := newTestCluster(t, 4)
		candidates := cluster.getCandidates(target)
		holder, slowOwners := candidates[3], placement.NewNodeBitmap(candidates[0].options.NodeID)
		putCopies(target, 1, candidates[4-holderCount:]...)
		holder.options.SlowNodes.Update(slowOwners)
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		t.Cleanup(cancel)
		go func() {
			for ctxtime.Sleep(ctx, 100*time.Millisecond) { // The bitmap expires without updates.
				holder.options.SlowNodes.Update(slowOwners)
			}
		}()
		require.True(t, holder.runPass(ctx, holder.getMap()))
		cluster.requireCopies(target, 1, candidates[:3]...)
	}
}

func TestOwnerFetchesFromAFastHolder(t *testing.T) {
	cluster := newTestCluster(t, 3)
	candidates := cluster.getCandidates(target)
	putCopies(target, 1, candidates[1:]...)
	candidates[0].options.SlowNodes.Update(placement.NewNodeBitmap(candidates[1].options.NodeID))
	candidates[1].onGet.Store(new(func(block.Hash) { t.Error("the slow holder got a call") }))
	require.True(t, candidates[1].runOnePass())
	cluster.requireCopies(target, 1, candidates...)
}
