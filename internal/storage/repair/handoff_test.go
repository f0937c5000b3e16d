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
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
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
			repairer.handoffs.addGroup(group, maxHandoffDelay)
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

func TestBusyHolderRestoresTheSpreadWhenANodeReturns(t *testing.T) {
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
	holder.ObserveWrite(targetGroup)
	record = record.CloneVT()
	record.Version, record.RepairVersion = 2, 2
	cluster.setMap(record, cluster.nodes...)
	require.True(t, holder.runOnePass())
	cluster.requireCopies(target, 1, candidates[:3]...)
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

func TestBusyOwnerPresumesHandoffsOnlyWhileNothingCanHaveTakenCopies(t *testing.T) {
	for name, endPresumption := range map[string]func(*auditTracker, *Audit, *time.Time){
		"deadline":        func(_ *auditTracker, _ *Audit, now *time.Time) { *now = now.Add(maxHandoffDelay) },
		"requested cycle": func(_ *auditTracker, audit *Audit, _ *time.Time) { audit.IsRequested = true },
		"idle node":       func(tracker *auditTracker, _ *Audit, _ *time.Time) { tracker.markBusy(0) },
		"restart": func(tracker *auditTracker, _ *Audit, _ *time.Time) {
			record := tracker.getMap().Record().CloneVT()
			record.Version, record.RepairVersion = 2, 2
			tracker.options.Maps.(*testNode).clusterMap.Store(placementtest.NewMap(t, record))
		},
	} {
		t.Run(name, func(t *testing.T) {
			tracker, _ := newHandoffCluster(t)
			tracker.markBusy(time.Hour)
			audit, now := Audit{CycleEpoch: 1, Version: 1}, time.Now()
			runAudit := func() AuditStatus {
				tracker.SetAudit(audit)
				tracker.updateStatus(t.Context(), tracker.lastAudit.Load(), now)
				return tracker.GetStatus().AuditStatus
			}
			runAudit()
			audit.Missing = []placement.Mark{placement.GetMark(target.Hash)}
			require.Equal(t, AuditStatus{RequestedCount: 1, HandoffCount: 1, AuditedVersion: 1}, runAudit())
			endPresumption(tracker, &audit, &now)
			for range 2 {
				require.Equal(t, AuditStatus{RequestedCount: 1, UnavailableCount: 1, AuditedVersion: 1}, runAudit())
			}
		})
	}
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

func TestOnlyAMoveThatRestoresNoCopyWaitsForASlowOwner(t *testing.T) {
	for holderCount, isMoved := range map[int]bool{2: true, 3: false} {
		cluster := newTestCluster(t, 4)
		candidates := cluster.getCandidates(target)
		holder, ctx := candidates[3], t.Context()
		putCopies(target, 1, candidates[4-holderCount:]...)
		holder.options.SlowNodes.Update(placement.NewNodeBitmap(candidates[0].options.NodeID))
		if !isMoved {
			var cancel func()
			ctx, cancel = context.WithTimeout(ctx, time.Second)
			t.Cleanup(cancel)
		}
		require.Equal(t, isMoved, holder.runPass(ctx, holder.getMap()))
		require.Equal(t, isMoved, candidates[0].hasMark(placement.GetMark(target.Hash)))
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
