package repair

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
	"github.com/vulcan-fs/vulcan/internal/storage/throttle"
)

const (
	dataDirectory = "/data"
	capacityBytes = 4 << 20
)

// testNode is a Repairer whose passes and map the test controls.
type testNode struct {
	*Repairer
	t          *testing.T
	endpoint   *rpc.Endpoint
	disk       *vfs.MemFS
	store      *blockstore.Store
	clusterMap watch.Value[*placement.Map]
	garbage    map[block.Hash]bool
	// onRead, if set, runs before each read of a segment, and onGet before each get.
	onRead atomic.Pointer[func()]
	onGet  atomic.Pointer[func(block.Hash)]
}

func (node *testNode) WatchMap() (*placement.Map, <-chan struct{}) { return node.clusterMap.Watch() }

// WaitForMap returns the node's map even if it is older, like a node that is
// cut off from the control group.
func (node *testNode) WaitForMap(context.Context, ids.MapVersion) (*placement.Map, error) {
	return node.clusterMap.Load(), nil
}

type testCluster struct {
	t      *testing.T
	nodes  []*testNode
	record *controlpb.ClusterMap
}

func newTestCluster(t *testing.T, nodeCount int) *testCluster {
	network, cluster := rpctest.NewNetwork(t), &testCluster{t: t}
	var addresses []string
	for nodeIndex := range nodeCount {
		endpoint, address := network.NewEndpoint(pki.RoleStorage)
		cluster.nodes, addresses = append(cluster.nodes, newTestNode(t, ids.NodeID(nodeIndex+1), endpoint)),
			append(addresses, address)
	}
	cluster.setMap(placementtest.NewRecord(addresses...), cluster.nodes...)
	return cluster
}

func newTestNode(t *testing.T, id ids.NodeID, endpoint *rpc.Endpoint) *testNode {
	node := &testNode{t: t, endpoint: endpoint, disk: vfs.NewMem()}
	var err error
	node.store, err = blockstore.Open(
		blockstore.Options{Directory: dataDirectory, CapacityBytes: capacityBytes, FS: errorfs.Wrap(node.disk,
			errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if onRead := node.onRead.Load(); onRead != nil && operation.Kind == errorfs.OpFileReadAt &&
					strings.HasSuffix(operation.Path, ".segment") {
					(*onRead)()
				}
				return nil
			}))})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, node.store.Close()) })
	node.Repairer = New(Options{
		NodeID: id, Store: node.store, Maps: node, Pool: endpoint.Pool, Throttle: throttle.New(1),
		Logger:      slog.New(slog.DiscardHandler),
		FindGarbage: func(context.Context, []blockstore.Info) (map[block.Hash]bool, error) { return node.garbage, nil },
	})
	node.minSpreadGroupBytes = capacityBytes
	storagepb.Offer.Handle(endpoint.Server, node.HandleOffer)
	storagepb.Get.Handle(endpoint.Server,
		func(_ context.Context, request *storagepb.GetRequest, _ []byte) (*storagepb.GetResponse, []byte, error) {
			if onGet := node.onGet.Load(); onGet != nil {
				(*onGet)(block.Hash(request.Hash))
			}
			data, err := node.store.Read(context.Background(), block.Hash(request.Hash), 0, 0)
			return &storagepb.GetResponse{}, data, err
		})
	return node
}

func (cluster *testCluster) setMap(record *controlpb.ClusterMap, nodes ...*testNode) {
	cluster.record = record
	for _, node := range nodes {
		node.clusterMap.Store(placementtest.NewMap(cluster.t, record))
	}
}

// getCandidates returns the candidates of target under the latest map.
func (cluster *testCluster) getCandidates(target storagetest.Block) (nodes []*testNode) {
	placementMap := placementtest.NewMap(cluster.t, cluster.record)
	for _, candidate := range placementMap.GetCandidates(placement.GetGroup(target.Hash)) {
		nodes = append(nodes, cluster.nodes[candidate.ID-1])
	}
	return nodes
}

func putCopies(target storagetest.Block, stamp ids.Epoch, nodes ...*testNode) {
	for _, node := range nodes {
		_, err := node.store.Put(target.Hash, target.Data, stamp, blockstore.BypassCache)
		assert.NoError(node.t, err)
	}
}

func (node *testNode) runOnePass() (isFinished bool) {
	return node.runPass(node.t.Context(), node.getMap())
}

// requireCopies checks that exactly the given nodes have a good copy with stamp.
func (cluster *testCluster) requireCopies(target storagetest.Block, stamp ids.Epoch, expected ...*testNode) {
	cluster.t.Helper()
	for _, node := range cluster.nodes {
		if info, err := node.store.Verify(target.Hash); slices.Contains(expected, node) {
			require.NoError(cluster.t, err, "node %d", node.options.NodeID)
			require.Equal(cluster.t, stamp, info.Stamp, "node %d", node.options.NodeID)
		} else {
			require.True(cluster.t, fserr.Is(err, fserr.NotFound), "node %d: %v", node.options.NodeID, err)
		}
	}
}

var target = storagetest.MakeBlock(1, 1000)

func TestFallbackCopyMovesToItsOwnerWithTheHighestStamp(t *testing.T) {
	cluster := newTestCluster(t, 5)
	candidates := cluster.getCandidates(target)
	putCopies(target, 3, candidates[0], candidates[1])
	putCopies(target, 5, candidates[3])
	require.True(t, candidates[3].runOnePass())
	cluster.requireCopies(target, 5, candidates[:3]...)
	require.Equal(t, Status{CleanVersion: 1}, candidates[3].GetStatus())
}

func TestSurplusCopyStaysWhileAnOwnerIsDown(t *testing.T) {
	cluster := newTestCluster(t, 4)
	candidates := cluster.getCandidates(target)
	putCopies(target, 1, candidates[0], candidates[1], candidates[3])
	candidates[2].endpoint.Close()
	require.False(t, candidates[3].runOnePass())
	cluster.requireCopies(target, 1, candidates[0], candidates[1], candidates[3])
	require.Equal(t, Status{}, candidates[3].GetStatus())
}

// fillStore leaves no space for target, with blocks that repair skips as garbage.
func (node *testNode) fillStore() {
	node.garbage = make(map[block.Hash]bool)
	for length := capacityBytes / 4; length >= len(target.Data)/2; {
		filler := storagetest.MakeBlock(len(node.garbage), length)
		node.garbage[filler.Hash] = true
		if _, err := node.store.Put(filler.Hash, filler.Data, 1, blockstore.BypassCache); err != nil {
			fserrtest.RequireKind(node.t, err, fserr.NoSpace)
			length /= 2
		}
	}
}

func TestNextCandidateHoldsTheCopyOfAFullOwnerUntilItHasSpace(t *testing.T) {
	cluster := newTestCluster(t, 6)
	candidates := cluster.getCandidates(target)
	fullOwner, holders := candidates[2], []*testNode{candidates[0], candidates[1], candidates[4]}
	putCopies(target, 2, candidates[:2]...)
	fullOwner.fillStore()
	candidates[3].fillStore()
	for _, holder := range holders {
		require.False(t, holder.runOnePass())
		cluster.requireCopies(target, 2, holders...)
		require.Equal(t, Status{CleanVersion: 1}, holder.GetStatus())
	}

	_, err := fullOwner.store.Delete(slices.Collect(maps.Keys(fullOwner.garbage)),
		func(blockstore.Info) bool { return true })
	require.NoError(t, err)
	require.NoError(t, fullOwner.store.Compact(t.Context(), 0, func(context.Context, int) error { return nil }))
	require.True(t, candidates[4].runOnePass())
	cluster.requireCopies(target, 2, candidates[:3]...)
}

func TestB1FallbackCopyNeedsItsOwnFailureDomain(t *testing.T) {
	cluster := newTestCluster(t, 4)
	candidates, record := cluster.getCandidates(target), cluster.record.CloneVT()
	for _, node := range []*testNode{candidates[1], candidates[3]} {
		changed := record.StorageNodes[node.options.NodeID-1]
		changed.FailureDomain, changed.Weights[0].FailureDomain = "rack", "rack"
	}
	cluster.setMap(record, cluster.nodes...)
	putCopies(target, 1, candidates[:2]...)
	candidates[2].fillStore()
	require.False(t, candidates[0].runOnePass())
	cluster.requireCopies(target, 1, candidates[:2]...)
	require.Equal(t, Status{DegradedCount: 1}, candidates[0].GetStatus())
}

func TestB3DrainingNodeIsNotCleanWhileAnOwnerIsFull(t *testing.T) {
	cluster := newTestCluster(t, 5)
	candidates := cluster.getCandidates(target)
	putCopies(target, 1, candidates[:3]...)
	candidates[3].fillStore()
	cluster.setMap(placementtest.SetWeight(cluster.record, int(candidates[0].options.NodeID), 0), cluster.nodes...)
	require.False(t, candidates[0].runOnePass())
	cluster.requireCopies(target, 1, candidates[:3]...)
	require.Equal(t, Status{}, candidates[0].GetStatus())
}

func TestOwnerRereadsItsCopyBeforeItConfirms(t *testing.T) {
	cluster := newTestCluster(t, 4)
	candidates := cluster.getCandidates(target)
	putCopies(target, 1, candidates...)
	for _, owner := range candidates[:3] {
		storagetest.FlipBit(t, owner.disk, dataDirectory, target.Data, 0)
	}
	require.True(t, candidates[3].runOnePass())
	cluster.requireCopies(target, 1, candidates[:3]...)
}

func TestCorruptCopyIsReplacedFromTheOnlyGoodOne(t *testing.T) {
	cluster := newTestCluster(t, 3)
	owners := cluster.getCandidates(target)
	putCopies(target, 2, owners...)
	for _, damaged := range owners[:2] {
		storagetest.FlipBit(t, damaged.disk, dataDirectory, target.Data, 0)
		_, err := damaged.store.Verify(target.Hash)
		require.Error(t, err)
	}
	require.True(t, owners[0].runOnePass())
	cluster.requireCopies(target, 2, owners...)
}

// The trap of B4: each side is an owner under the other side's map.
func TestOldAndNewOwnersOnDifferentMapsDoNotConfirmToEachOther(t *testing.T) {
	cluster := newTestCluster(t, 6)
	putCopies(target, 1, cluster.nodes...)
	candidates := cluster.getCandidates(target)
	oldOwners, newOwners := candidates[:3], candidates[3:]
	record := cluster.record
	for _, drained := range oldOwners {
		record = placementtest.SetWeight(record, int(drained.options.NodeID), 0)
	}
	cluster.setMap(record, oldOwners...)
	for _, node := range cluster.nodes {
		require.False(t, node.runOnePass())
	}
	cluster.requireCopies(target, 1, cluster.nodes...)

	cluster.setMap(record, newOwners...)
	for _, node := range cluster.nodes {
		require.True(t, node.runOnePass())
	}
	cluster.requireCopies(target, 1, newOwners...)
}

// The trap of B4: a dedup put raises the stamp between confirmation and drop.
func TestDropIsVoidIfTheStampRoseAfterConfirmation(t *testing.T) {
	cluster := newTestCluster(t, 4)
	candidates := cluster.getCandidates(target)
	putCopies(target, 1, candidates...)
	candidates[0].onRead.Store(new(sync.OnceFunc(func() { putCopies(target, 9, candidates[3]) })))
	require.False(t, candidates[3].runOnePass())
	_, err := candidates[3].store.Lookup(target.Hash)
	require.NoError(t, err)

	require.True(t, candidates[3].runOnePass())
	cluster.requireCopies(target, 9, candidates[:3]...)
}

func TestDropIsVoidIfTheMapChangedAfterConfirmation(t *testing.T) {
	cluster := newTestCluster(t, 4)
	candidates := cluster.getCandidates(target)
	putCopies(target, 1, candidates...)
	surplusNode := candidates[3]
	current := newPass(surplusNode.Repairer, surplusNode.getMap())
	tasks := []*task{
		newTask(blockstore.Info{Hash: target.Hash, Stamp: 1},
			surplusNode.getMap().GetCandidates(placement.GetGroup(target.Hash)), surplusNode.options.NodeID),
	}
	current.queryOwners(t.Context(), tasks, true)
	for _, owner := range tasks[0].owners {
		require.True(t, owner.isConfirmed)
	}

	cluster.setMap(placementtest.SetWeight(cluster.record, int(candidates[0].options.NodeID), 0), surplusNode)
	require.NoError(t, current.dropSurplus(tasks))
	cluster.requireCopies(target, 1, candidates...)
}

func TestOnlyTheAddressedOwnerConfirms(t *testing.T) {
	cluster := newTestCluster(t, 4)
	candidates := cluster.getCandidates(target)
	putCopies(target, 1, candidates...)
	request := &storagepb.OfferRequest{
		NodeId: uint32(candidates[3].options.NodeID), MapVersion: 1, Hashes: target.Hash[:], Stamps: []uint64{1},
	}
	_, err := candidates[3].HandleOffer(t.Context(), request)
	require.ErrorContains(t, err, "does not own")
	_, err = candidates[0].HandleOffer(t.Context(), request)
	require.ErrorContains(t, err, "reached storage node")
}

func TestLastCopiesAreKeptWithFewerThanThreeOwners(t *testing.T) {
	cluster := newTestCluster(t, 3)
	putCopies(target, 1, cluster.nodes...)
	cluster.setMap(placementtest.SetWeight(cluster.record, 1, 0), cluster.nodes...)
	require.False(t, cluster.nodes[0].runOnePass())
	cluster.requireCopies(target, 1, cluster.nodes...)
}

func TestGarbageBlockIsNotRestored(t *testing.T) {
	cluster := newTestCluster(t, 3)
	putCopies(target, 1, cluster.nodes[0])
	cluster.nodes[0].garbage = map[block.Hash]bool{target.Hash: true}
	require.True(t, cluster.nodes[0].runOnePass())
	cluster.requireCopies(target, 1, cluster.nodes[0])
}

func TestBlocksWithFewestCopiesAreRepairedFirst(t *testing.T) {
	cluster, blocks := newTestCluster(t, 3), storagetest.MakeBlocks(40, 10)
	isSingle := make(map[block.Hash]bool)
	for blockIndex, written := range blocks {
		putCopies(written, 1, cluster.nodes[:1+blockIndex%2]...)
		isSingle[written.Hash] = blockIndex%2 == 0
	}
	var isDoubleFetched atomic.Bool
	cluster.nodes[0].onGet.Store(new(func(hash block.Hash) {
		if isSingle[hash] {
			assert.False(t, isDoubleFetched.Load())
		} else {
			isDoubleFetched.Store(true)
		}
	}))
	require.True(t, cluster.nodes[0].runOnePass())
	for _, written := range blocks {
		cluster.requireCopies(written, 1, cluster.nodes...)
	}
}

func TestMapChangeDirtiesOnlyTheAffectedGroups(t *testing.T) {
	addresses := slices.Repeat([]string{"unused"}, 100)
	node := newTestCluster(t, 1).nodes[0]
	before := placementtest.NewMap(t, placementtest.NewRecord(addresses...))
	var affected, unaffected []placement.Group
	for _, written := range storagetest.MakeBlocks(2000, 10) {
		if group := placement.GetGroup(written.Hash); node.isOwner(before, group) {
			putCopies(written, 1, node)
			if slices.Contains(before.GetCandidates(group), before.GetStorageNode(2)) {
				affected = append(affected, group)
			} else {
				unaffected = append(unaffected, group)
			}
		}
	}
	require.NotEmpty(t, affected)
	require.NotEmpty(t, unaffected)
	node.plannedMap = before
	require.NoError(t, node.planGroups(placementtest.NewMap(t, placementtest.SetWeight(before.Record(), 2, 0))))
	require.Equal(t, slices.Compact(slices.Sorted(slices.Values(affected))), slices.Sorted(maps.Keys(node.takeDirty())))
}
