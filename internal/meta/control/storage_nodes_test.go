package control

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// mapFixture drives the leader's map decisions on a simulated clock.
type mapFixture struct {
	t       *testing.T
	current *controlpb.ClusterMap
	leader  *leader
	// editReport, if set, completes each report of advanceTime.
	editReport func(id uint32, report *controlpb.StorageReport)
}

func newMapFixture(t *testing.T, storageCount int) *mapFixture {
	policy := Policy{}.applyDefaults()
	fixture := &mapFixture{t: t, current: placementtest.NewRecord(), leader: &leader{
		links:  nodehealth.NewLinkMonitor(),
		policy: policy, nodes: nodehealth.NewTracker(policy.DownTimeout), logger: slog.New(slog.DiscardHandler),
	}}
	for index := range storageCount {
		require.NoError(t, fixture.register(&controlpb.RegisterStorageRequest{
			Name: fmt.Sprint("storage", index+1), CapacityBytes: 1 << 40,
		}))
	}
	fixture.advanceTime(time.Second)
	return fixture
}

// editMap passes the edit through a delta, as the log does.
func (f *mapFixture) editMap(apply func(*membership.Editor) error) error {
	original := f.current.CloneVT()
	editor := membership.NewEditor(f.current)
	result := apply(editor)
	require.True(f.t, original.EqualVT(f.current), "the edit modified a published map")
	if editor.IsChanged {
		var err error
		f.current, err = f.current.ApplyDelta(editor.Next.GetDelta(f.current.Version))
		require.NoError(f.t, err)
	}
	return result
}

func (f *mapFixture) register(request *controlpb.RegisterStorageRequest) error {
	return f.editMap(func(editor *membership.Editor) error {
		_, err := editor.RegisterStorage(request, false)
		return err
	})
}

func (f *mapFixture) setState(id int, state controlpb.NodeState, force bool) error {
	return f.editMap(func(editor *membership.Editor) error {
		current := f.leader.nodes.GetHealth(editor.Next, f.leader.getElapsed())
		return editor.SetStorageState(current.Storage[id-1], &controlpb.SetNodeStateRequest{State: state, Force: force})
	})
}

// advanceTime runs one tick, after a clean report of each node not in unresponsive.
func (f *mapFixture) advanceTime(duration time.Duration, unresponsive ...uint32) {
	f.leader.elapsed.Add(int64(duration))
	for _, node := range f.current.StorageNodes {
		if !slices.Contains(unresponsive, node.Id) {
			report := &controlpb.StorageReport{CleanVersion: f.current.Version, AuditedVersion: f.current.Version}
			if f.editReport != nil {
				f.editReport(node.Id, report)
			}
			f.leader.nodes.RecordStorage(node.Id, report, f.leader.getElapsed())
		}
	}
	require.NoError(f.t, f.editMap(f.leader.reconcileMap))
}

func TestUnresponsiveNodeGoesDownThenOutAndReturns(t *testing.T) {
	fixture := newMapFixture(t, 6)
	repairVersion := fixture.current.RepairVersion
	fixture.advanceTime(20*time.Second, 1)
	require.True(t, fixture.current.StorageNodes[0].Down)
	require.Equal(t, repairVersion, fixture.current.RepairVersion, "a down node must not move blocks")

	fixture.advanceTime(time.Minute, 1)
	require.False(t, fixture.current.StorageNodes[0].HasWeight())
	fixture.advanceTime(time.Second, 1)
	fixture.advanceTime(time.Second, 1)
	require.True(t, fixture.current.StorageNodes[0].IsEvacuated)

	fixture.advanceTime(time.Second)
	require.True(t, fixture.current.StorageNodes[0].HasWeight())
	require.Len(t, fixture.current.StorageNodes[0].Weights, 2, "history before the clean version is dropped")
}

func TestIdleClusterLogsNothing(t *testing.T) {
	fixture := newMapFixture(t, 6)
	version := fixture.current.Version
	for range 5 {
		fixture.advanceTime(time.Minute)
	}
	require.Equal(t, version, fixture.current.Version)
}

func TestNoNodeGoesOutWhileMostAreUnresponsive(t *testing.T) {
	fixture := newMapFixture(t, 8)
	for range 3 {
		fixture.advanceTime(time.Hour, 1, 2, 3, 4, 5)
	}
	require.False(t, slices.ContainsFunc(fixture.current.StorageNodes, (*controlpb.StorageNode).GetOut))
}

func TestB3HistoryWaitsForDownNode(t *testing.T) {
	fixture := newMapFixture(t, 6)
	cleanVersion := fixture.current.CleanVersion
	require.NoError(t, fixture.register(&controlpb.RegisterStorageRequest{Name: "added"}))
	fixture.advanceTime(20*time.Second, 2)
	fixture.advanceTime(20*time.Second, 2)
	require.Equal(t, cleanVersion, fixture.current.CleanVersion)
	fixture.advanceTime(time.Second)
	require.Greater(t, fixture.current.CleanVersion, cleanVersion)
}

func TestRestartKeepsIDAndWeight(t *testing.T) {
	fixture := newMapFixture(t, 3)
	require.NoError(t, fixture.register(&controlpb.RegisterStorageRequest{
		Name: "storage2", Address: "moved", CapacityBytes: 1<<40 + 1<<30,
	}))
	require.Len(t, fixture.current.StorageNodes, 3)
	require.Len(t, fixture.current.StorageNodes[1].Weights, 1)
	require.Equal(t, fixture.current.Version, fixture.current.RepairVersion)
	require.ErrorContains(t, checkRegistration(fixture.current, &controlpb.HeartbeatRequest{NodeId: 2, Address: "old"}),
		"registered at moved")
}

func TestDiskOfAnotherClusterIsRefused(t *testing.T) {
	err := newMapFixture(t, 3).register(&controlpb.RegisterStorageRequest{Name: "storage1", ClusterId: "other"})
	require.ErrorContains(t, err, "belongs to cluster other")
}

func TestNodeIsRemovedOnlyOnceDrained(t *testing.T) {
	fixture := newMapFixture(t, 4)
	require.ErrorContains(t, fixture.setState(1, controlpb.NodeState_NODE_STATE_REMOVED, false), "still holds data")
	require.NoError(t, fixture.setState(1, controlpb.NodeState_NODE_STATE_DRAINING, false))
	require.ErrorContains(t, fixture.setState(2, controlpb.NodeState_NODE_STATE_DRAINING, false), "would leave 2")
	require.ErrorContains(t, fixture.setState(1, controlpb.NodeState_NODE_STATE_REMOVED, false), "still holds data")
	fixture.advanceTime(time.Second)
	require.NoError(t, fixture.setState(1, controlpb.NodeState_NODE_STATE_REMOVED, false))

	require.ErrorContains(t, fixture.register(&controlpb.RegisterStorageRequest{Name: "storage1", ClusterId: "test"}),
		"was removed")
	require.NoError(t, fixture.register(&controlpb.RegisterStorageRequest{Name: "storage1"}))
	require.Len(t, fixture.current.StorageNodes, 5)
}

func TestB3BalancedWeightsKeepOldHoldersAndSurviveAFailure(t *testing.T) {
	f := newMapFixture(t, 100)
	original := placementtest.NewMap(t, f.current)
	require.NoError(t, f.editMap(func(editor *membership.Editor) error {
		editor.SetBalancedWeights(original.BalanceWeights(t.Context()))
		return nil
	}))
	balanced := placementtest.NewMap(t, f.current)
	require.Equal(t, balanced.Version(), balanced.RepairVersion())
	for group := range placement.Group(placement.GroupCount) {
		holders := balanced.GetHolders(group)
		for _, candidate := range original.GetCandidates(group) {
			require.True(t, slices.Contains(holders, balanced.GetStorageNode(candidate.ID)))
		}
	}

	index := slices.IndexFunc(f.current.StorageNodes,
		func(node *controlpb.StorageNode) bool { return node.BalancedWeight != 0 })
	lowered := f.current.StorageNodes[index]
	for range 2 {
		f.advanceTime(time.Hour, lowered.Id)
	}
	require.True(t, f.current.StorageNodes[index].Out)
	require.Nil(t, placementtest.NewMap(t, f.current).BalanceWeights(t.Context()))
	require.NoError(t, f.register(&controlpb.RegisterStorageRequest{
		Name: lowered.Name, CapacityBytes: lowered.CapacityBytes,
	}))
	require.Equal(t, lowered.BalancedWeight, f.current.StorageNodes[index].GetWeightAt(f.current.Version).Weight)
	require.NoError(t, f.register(&controlpb.RegisterStorageRequest{Name: lowered.Name, CapacityBytes: 1 << 30}))
	require.EqualValues(t, 1024, f.current.StorageNodes[index].GetWeightAt(f.current.Version).Weight)
}
