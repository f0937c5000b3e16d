package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/meta/control/problem"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// avoidanceFixture has machines of five storage nodes. Machine 0 has the nodes 1 to 5.
type avoidanceFixture struct {
	*mapFixture
	// machineDelays adds to the latest transfers of each machine, which otherwise take 10 ms.
	machineDelays      map[uint32]time.Duration
	roundTrip          time.Duration
	loadBytesPerSecond uint64
}

func newAvoidanceFixture(t *testing.T, machineCount int) *avoidanceFixture {
	f := &avoidanceFixture{mapFixture: newMapFixture(t, 0), loadBytesPerSecond: 10 << 20}
	for index := range 5 * machineCount {
		require.NoError(t, f.register(&controlpb.RegisterStorageRequest{
			Name: fmt.Sprint("storage", index+1), FailureDomain: fmt.Sprint("machine", index/5), CapacityBytes: 1 << 40,
		}))
	}
	clusterMap := placementtest.NewMap(t, f.current)
	f.editReport = func(id uint32, report *controlpb.StorageReport) {
		report.LoadBytesPerSecond = f.loadBytesPerSecond
		for _, peer := range clusterMap.ListProbePeers(ids.NodeID(id)) {
			delay := f.machineDelays[(id-1)/5] + f.machineDelays[uint32(peer.ID-1)/5]
			report.Transfers = append(report.Transfers, &controlpb.TransferReport{
				PeerId: uint32(peer.ID), LatencyNanoseconds: int64(10 * time.Millisecond),
				LatestLatencyNanoseconds: int64(10*time.Millisecond + delay), RoundTripNanoseconds: int64(f.roundTrip),
			})
		}
	}
	f.runTicks(time.Second)
	return f
}

// runWithDelays returns the avoided nodes after duration.
func (f *avoidanceFixture) runWithDelays(duration time.Duration, delays map[uint32]time.Duration) []uint32 {
	f.machineDelays = delays
	f.runTicks(duration)
	return f.listAvoidedNodes()
}

func (f *avoidanceFixture) listAvoidedNodes() []uint32 {
	bitmap := f.leader.avoidance.Load().Bitmap
	return f.listNodeIDs(func(node *controlpb.StorageNode) bool { return bitmap.Contains(ids.NodeID(node.Id)) })
}

var (
	firstMachineNodes = []uint32{1, 2, 3, 4, 5}
	firstMachineDelay = map[uint32]time.Duration{0: 300 * time.Millisecond}
)

func TestSlowMachineIsAvoidedAtOnceWithoutANewMap(t *testing.T) {
	f := newAvoidanceFixture(t, 12)
	initialVersion := f.current.Version
	listWarnings := func() (problems problem.List) {
		problems.CheckAvoidedStorage(f.leader.nodes.GetHealth(f.current, f.leader.getElapsed()),
			f.leader.storageFaults.Load(), f.leader.avoidance.Load())
		return problems
	}
	require.Equal(t, firstMachineNodes, f.runWithDelays(time.Second, firstMachineDelay))
	require.Empty(t, listWarnings())
	require.Equal(t, firstMachineNodes, f.runWithDelays(2*time.Minute, firstMachineDelay))
	require.Equal(t, initialVersion, f.current.Version)
	require.Contains(t, listWarnings()[0].Description, "try them last: storage1,")
}

func TestPeersOfSlowMachinesAreNotAvoided(t *testing.T) {
	f, delays := newAvoidanceFixture(t, 60), make(map[uint32]time.Duration)
	for machine := range uint32(11) {
		delays[machine] = time.Second
	}
	avoided := f.runWithDelays(time.Second, delays)
	require.Len(t, avoided, 55)
	require.EqualValues(t, 55, slices.Max(avoided))
}

func TestOverloadOfAllMachinesAndDistanceAvoidNoNode(t *testing.T) {
	f, delays := newAvoidanceFixture(t, 12), make(map[uint32]time.Duration)
	for machine := range uint32(12) {
		delays[machine] = time.Duration(machine+1) * 100 * time.Millisecond
	}
	require.Empty(t, f.runWithDelays(time.Second, delays))
	f.roundTrip = 50 * time.Millisecond
	require.Empty(t, f.runWithDelays(time.Second, firstMachineDelay))
}

func TestAtMostAFifthOfTheNodesIsAvoidedOrDown(t *testing.T) {
	f := newAvoidanceFixture(t, 10)
	delays := map[uint32]time.Duration{0: 3 * time.Second, 1: 2 * time.Second, 2: time.Second}
	require.Equal(t, []uint32{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, f.runWithDelays(time.Second, delays))
	f.runTicks(20*time.Second, 46, 47, 48, 49, 50)
	require.Len(t, f.listAvoidedNodes(), 5)
	require.LessOrEqual(t, slices.Max(f.listAvoidedNodes()), uint32(10))

	f = newAvoidanceFixture(t, 3)
	f.runTicks(5*time.Second, 1, 2, 6)
	require.Equal(t, []uint32{2, 6}, f.listAvoidedNodes(), "with three domains, the limit applies to each")
}

func TestAvoidedNodesReturnGraduallyAndLaterAfterARelapse(t *testing.T) {
	f := newAvoidanceFixture(t, 12)
	f.runWithDelays(time.Second, firstMachineDelay)
	require.Equal(t, firstMachineNodes, f.runWithDelays(4*time.Second, nil))
	require.Equal(t, []uint32{3, 4, 5}, f.runWithDelays(time.Second, nil))
	require.Empty(t, f.runWithDelays(time.Second, nil))

	f.runWithDelays(time.Second, firstMachineDelay)
	require.Equal(t, firstMachineNodes, f.runWithDelays(8*time.Second, nil))
	require.NoError(t, f.register(&controlpb.RegisterStorageRequest{Name: "storage5", FailureDomain: "machine0"}))
	require.Equal(t, []uint32{2, 3, 4}, f.runWithDelays(time.Second, nil), "a restart ends the hold")
	f.loadBytesPerSecond = 0
	require.Empty(t, f.runWithDelays(time.Second, nil), "an idle cluster causes no relapse")
}

func TestNodeWithoutHeartbeatsIsAvoidedBeforeItIsDown(t *testing.T) {
	f := newAvoidanceFixture(t, 12)
	f.runTicks(2*time.Second, firstMachineNodes...)
	require.Empty(t, f.listAvoidedNodes())
	for range 12 {
		f.runTicks(time.Second, firstMachineNodes...)
		require.Equal(t, firstMachineNodes, f.listAvoidedNodes())
	}
	require.Empty(t, f.listNodeIDs((*controlpb.StorageNode).GetDown))
}
