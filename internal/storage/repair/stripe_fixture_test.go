package repair

import (
	"bytes"
	"context"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/coding"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
	"github.com/vulcan-fs/vulcan/internal/storage/sweep"
	"github.com/vulcan-fs/vulcan/internal/storage/throttle"
)

const (
	coldStamp = 2
	coldEpoch = 5
	// youngStamp is above the horizon of sweepWithoutMarks.
	youngStamp = 9
)

// coldBlock has full slices, a short one and an empty one.
var coldBlock = storagetest.MakeBlock(1, 13*block.GroupSize-1000)

// codingNode is a testNode with a Coder.
type codingNode struct {
	*testNode
	coder *coding.Coder
	// isKilled fails all calls to the node. onCall, if set, runs before each, and onConfirm after each
	// confirmation of fragments, before its answer.
	isKilled  atomic.Bool
	onCall    atomic.Pointer[func(context.Context)]
	onConfirm atomic.Pointer[func()]
	// onDelete, if set, runs once, before the next deletion.
	onDelete    atomic.Pointer[func()]
	servedBytes atomic.Int64
	// usedPercent, unless it is 0, replaces the usage of the store with that of a large disk.
	usedPercent atomic.Int64
}

type resizedStore struct {
	*blockstore.Store
	node *codingNode
}

func (s resizedStore) GetUsage() (blockstore.Usage, error) {
	if usedPercent := s.node.usedPercent.Load(); usedPercent != 0 {
		return blockstore.Usage{LiveBytes: usedPercent << 30, AvailableBytes: (100 - usedPercent) << 30}, nil
	}
	return s.Store.GetUsage()
}

// observedStore reports deletions and reads of fragments to its node.
type observedStore struct{ resizedStore }

func (s observedStore) Delete(hashes []block.Hash, condition func(blockstore.Info) bool) ([]blockstore.Info, error) {
	if onDelete := s.node.onDelete.Swap(nil); onDelete != nil {
		(*onDelete)()
	}
	return s.Store.Delete(hashes, condition)
}

func (s observedStore) ReadFragment(
	ctx context.Context, key block.Hash, offset, length int, withPrefix bool,
) ([]byte, error) {
	payload, err := s.Store.ReadFragment(ctx, key, offset, length, withPrefix)
	s.node.servedBytes.Add(int64(len(payload)))
	return payload, err
}

type codingCluster struct {
	t      *testing.T
	nodes  []*codingNode
	record *controlpb.ClusterMap
}

// runCodingCluster runs test on a simulated clock and network, so that a slow machine causes no timeout or hedge.
func runCodingCluster(t *testing.T, nodeCount int, test func(*testing.T, *codingCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newCodingCluster(t, nodeCount)) })
}

// newCodingCluster enables coding, and puts coldBlock on its owners.
func newCodingCluster(t *testing.T, nodeCount int) *codingCluster {
	network, cluster := rpctest.NewSimulatedNetwork(t), &codingCluster{t: t}
	var addresses []string
	for index := range nodeCount {
		endpoint, address := network.NewEndpoint(pki.RoleStorage)
		node := &codingNode{testNode: &testNode{t: t, endpoint: endpoint, disk: vfs.NewMem()}}
		node.openStore()
		node.startServices(ids.NodeID(index + 1))
		cluster.nodes, addresses = append(cluster.nodes, node), append(addresses, address)
	}
	cluster.record = placementtest.NewRecord(addresses...)
	cluster.setCoding(true, cluster.nodes...)
	cluster.putCopies(coldStamp)
	return cluster
}

func (node *codingNode) openStore() {
	var err error
	node.store, err = blockstore.Open(
		blockstore.Options{Directory: dataDirectory, CapacityBytes: 64 << 20, FS: node.disk})
	require.NoError(node.t, err)
	node.t.Cleanup(func() { require.NoError(node.t, node.store.Close()) })
}

func (node *codingNode) admitCall(ctx context.Context) error {
	if onCall := node.onCall.Load(); onCall != nil {
		(*onCall)(ctx)
	}
	if node.isKilled.Load() {
		return fserr.New(fserr.Unavailable, "the node is killed")
	}
	return nil
}

func guardHandler[Request, Response any](
	node *codingNode, handle func(context.Context, *Request) (*Response, error),
) func(context.Context, *Request) (*Response, error) {
	return func(ctx context.Context, request *Request) (*Response, error) {
		if err := node.admitCall(ctx); err != nil {
			return nil, err
		}
		return handle(ctx, request)
	}
}

func (node *codingNode) startServices(id ids.NodeID) {
	resized := resizedStore{node.store, node}
	store, logger, server := observedStore{resized}, slog.New(slog.DiscardHandler), node.endpoint.Server
	node.coder = coding.New(coding.Options{
		NodeID: id, Store: store, Maps: node, Pool: node.endpoint.Pool, Throttle: throttle.New(1), Logger: logger,
		GetCycle:  func() *controlpb.GCCycle { return &controlpb.GCCycle{Horizon: coldEpoch, ColdEpoch: coldEpoch} },
		MarkDirty: func(groups ...placement.Group) { node.MarkDirty(groups...) }, OnDrop: func() {},
	})
	node.Repairer = New(Options{
		NodeID: id, Store: resized, Maps: node, Pool: node.endpoint.Pool, Throttle: throttle.New(1), Logger: logger,
		FindGarbage: func(context.Context, []blockstore.Info) (map[block.Hash]bool, error) { return node.garbage, nil },
		Coder:       node.coder,
	})
	node.minSpreadGroupBytes = math.MaxInt64
	storagepb.Offer.Handle(server, guardHandler(node, node.HandleOffer))
	storagepb.OfferFragments.Handle(server, guardHandler(node,
		func(ctx context.Context, request *storagepb.OfferFragmentsRequest) (*storagepb.OfferResponse, error) {
			response, err := node.coder.HandleOffer(ctx, request)
			if onConfirm := node.onConfirm.Load(); onConfirm != nil &&
				request.Action == storagepb.FragmentAction_FRAGMENT_ACTION_CONFIRM {
				(*onConfirm)()
			}
			return response, err
		}))
	storagepb.Check.Handle(server, guardHandler(node,
		func(_ context.Context, request *storagepb.CheckRequest) (*storagepb.CheckResponse, error) {
			replica := &storagepb.Replica{FragmentMask: node.getFragmentMask(block.Hash(request.Hashes))}
			if info, err := node.store.Lookup(block.Hash(request.Hashes)); err == nil && !info.Corrupt {
				replica.State, replica.Length = storagepb.ReplicaState_REPLICA_STATE_PRESENT, uint32(info.Length)
			}
			count := len(request.Hashes) / block.HashSize // All are those of one block.
			return &storagepb.CheckResponse{Replicas: slices.Repeat([]*storagepb.Replica{replica}, count)}, nil
		}))
	storagepb.Get.Handle(server,
		func(ctx context.Context, request *storagepb.GetRequest, _ []byte) (*storagepb.GetResponse, []byte, error) {
			if err := node.admitCall(ctx); err != nil {
				return nil, nil, err
			}
			part := block.Range{
				Hash: block.Hash(request.Hash), Offset: int(request.Offset), Length: int(request.Length),
			}
			payload, err := node.store.Read(ctx, part.Hash, part.Offset, part.Length)
			if err != nil && !request.IsCopyOnly {
				payload, err = node.coder.ReadRange(ctx, part, false)
			}
			return &storagepb.GetResponse{}, payload, err
		})
	storagepb.GetFragment.Handle(server, func(
		ctx context.Context, request *storagepb.GetFragmentRequest, _ []byte,
	) (*storagepb.GetFragmentResponse, []byte, error) {
		if err := node.admitCall(ctx); err != nil {
			return nil, nil, err
		}
		payload, err := coding.HandleGetFragment(ctx, store, request)
		return &storagepb.GetFragmentResponse{}, payload, err
	})
}

func (node *codingNode) getFragmentMask(hash block.Hash) (mask uint32) {
	fragments, _ := node.store.ListFragments(hash)
	for _, info := range fragments {
		if !info.Corrupt {
			mask |= 1 << info.GetFragmentIndex()
		}
	}
	return mask
}

func (node *codingNode) hasCopy() bool {
	_, err := node.store.Verify(coldBlock.Hash)
	return err == nil
}

func (node *codingNode) convertStore() (isFinished bool) {
	return node.coder.ConvertStore(node.t.Context())
}

func (node *codingNode) deleteAll() {
	for page, err := range node.store.ListPages(0, placement.GroupCount-1, pageSize) {
		require.NoError(node.t, err)
		for _, info := range page {
			_, err := node.store.Delete([]block.Hash{info.Hash}, func(blockstore.Info) bool { return true })
			require.NoError(node.t, err)
		}
	}
}

func (cluster *codingCluster) setMap(record *controlpb.ClusterMap, nodes ...*codingNode) {
	cluster.record = record
	for _, node := range nodes {
		node.clusterMap.Store(placementtest.NewMap(cluster.t, record))
	}
}

// editMap gives nodes the next version of the map, which requires a repair pass.
func (cluster *codingCluster) editMap(edit func(*controlpb.ClusterMap), nodes ...*codingNode) {
	record := placementtest.AddNodes(cluster.record)
	edit(record)
	cluster.setMap(record, nodes...)
}

func (cluster *codingCluster) setCoding(isEnabled bool, nodes ...*codingNode) {
	cluster.editMap(func(record *controlpb.ClusterMap) {
		record.Coding = &controlpb.Coding{IsEnabled: isEnabled, ChangedVersion: record.Version}
	}, nodes...)
}

func (cluster *codingCluster) setWeight(changed *codingNode, weight uint64, nodes ...*codingNode) {
	cluster.setMap(placementtest.SetWeight(cluster.record, int(changed.options.NodeID), weight), nodes...)
}

func (cluster *codingCluster) convertNodes(placed []*placement.Node) (nodes []*codingNode) {
	for _, node := range placed {
		if node != nil {
			nodes = append(nodes, cluster.nodes[node.ID-1])
		}
	}
	return nodes
}

func (cluster *codingCluster) getCandidates() []*codingNode {
	return cluster.convertNodes(
		placementtest.NewMap(cluster.t, cluster.record).GetCandidates(placement.GetGroup(coldBlock.Hash)))
}

func (cluster *codingCluster) getCopyOwners() []*codingNode {
	return cluster.getCandidates()[:placement.CopyCount]
}

// getStripe returns the owners of coldBlock's fragments by index.
func (cluster *codingCluster) getStripe() []*codingNode {
	stripe := placementtest.NewMap(cluster.t, cluster.record).GetStripe(placement.GetGroup(coldBlock.Hash))
	return cluster.convertNodes(stripe[:])
}

func (cluster *codingCluster) putCopies(stamp ids.Epoch) {
	for _, owner := range cluster.getCopyOwners() {
		putCopies(coldBlock, stamp, owner.testNode)
	}
}

func (cluster *codingCluster) convertAll() {
	cluster.t.Helper()
	for _, node := range cluster.nodes {
		require.True(cluster.t, node.convertStore())
	}
}

// repairAll runs passes on the live nodes until all have finished.
func (cluster *codingCluster) repairAll() {
	cluster.t.Helper()
	for passCount, isFinished := 0, false; !isFinished; passCount++ {
		require.Less(cluster.t, passCount, 4)
		isFinished = true
		for _, node := range cluster.nodes {
			isFinished = (node.isKilled.Load() || node.runOnePass()) && isFinished
		}
	}
}

type noMarks struct{}

func (noMarks) FetchMarks(context.Context, *controlpb.GCCycle, []placement.Group) ([]placement.Mark, error) {
	return nil, nil
}

// sweepWithoutMarks delivers a cycle in which coldBlock was garbage.
func (cluster *codingCluster) sweepWithoutMarks() {
	for _, node := range cluster.nodes {
		cycle := &controlpb.GCCycle{Horizon: coldStamp + 1}
		_, err := sweep.Sweeper{Store: node.store, Marks: noMarks{}}.Sweep(cluster.t.Context(), cycle, nil)
		require.NoError(cluster.t, err)
	}
}

// requireRecords checks the number of good copies and fragments in the cluster.
func (cluster *codingCluster) requireRecords(expectedCopyCount, expectedFragmentCount int) {
	cluster.t.Helper()
	copyCount, fragmentCount := 0, 0
	for _, node := range cluster.nodes {
		if node.hasCopy() {
			copyCount++
		}
		for index := range fragment.Count {
			if _, err := node.store.Verify(fragment.MakeKey(coldBlock.Hash, index)); err == nil {
				fragmentCount++
			}
		}
	}
	require.Equal(cluster.t, []int{expectedCopyCount, expectedFragmentCount}, []int{copyCount, fragmentCount})
}

// readRange gets part from the first live holder that has a copy or a fragment.
func (cluster *codingCluster) readRange(offset, length int) error {
	part := block.Range{Hash: coldBlock.Hash, Offset: offset, Length: length}
	for _, node := range cluster.nodes {
		if node.isKilled.Load() || !node.hasCopy() && node.getFragmentMask(part.Hash) == 0 {
			continue
		}
		payload, err := node.store.Read(cluster.t.Context(), part.Hash, offset, length)
		if err != nil {
			payload, err = node.coder.ReadRange(cluster.t.Context(), part, true)
		}
		if err == nil {
			data, err := block.VerifyPayload(part.Hash, len(coldBlock.Data), offset, length, payload)
			require.NoError(cluster.t, err)
			require.True(cluster.t, bytes.Equal(coldBlock.Data[offset:][:length], data))
			return nil
		}
		hasLiveCopy := func(other *codingNode) bool { return !other.isKilled.Load() && other.hasCopy() }
		if !slices.ContainsFunc(cluster.nodes, hasLiveCopy) {
			return err
		}
	}
	return fserr.New(fserr.NotFound, "no live node has a record")
}

// requireTolerance reads the whole block without each set of killedCount nodes.
func (cluster *codingCluster) requireTolerance(killedCount int, candidates []*codingNode) {
	cluster.t.Helper()
	if killedCount == 0 {
		require.NoError(cluster.t, cluster.readRange(0, len(coldBlock.Data)))
		return
	}
	for index, node := range candidates {
		if !node.isKilled.Swap(true) {
			cluster.requireTolerance(killedCount-1, candidates[index+1:])
			node.isKilled.Store(false)
		}
	}
}
