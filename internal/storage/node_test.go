package storage

import (
	"context"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
	"github.com/vulcan-fs/vulcan/internal/storage/repair"
	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

const dataDirectory = "/data"

var target = storagetest.MakeBlock(1, 3*block.GroupSize)

type testNode struct {
	*Node
	id   uint32
	disk *vfs.MemFS
	// onSync, if set, runs before each sync of a segment and may fail it.
	onSync atomic.Pointer[func() error]
}

// testCluster is storage nodes with a control group that only registers them.
type testCluster struct {
	t       *testing.T
	pool    *rpc.Pool
	control *rpc.Endpoint
	record  *controlpb.ClusterMap
	// nodes is in the order of the candidates of target.
	nodes []*testNode
}

func startCluster(t *testing.T, nodeCount int) *testCluster {
	network := rpctest.NewNetwork(t)
	control, controlAddress := network.NewEndpoint(pki.RoleMeta)
	caller, _ := network.NewEndpoint(pki.RoleClient)
	endpoints, addresses := make([]*rpc.Endpoint, nodeCount), make([]string, nodeCount)
	for index := range endpoints {
		endpoints[index], addresses[index] = network.NewEndpoint(pki.RoleStorage)
	}
	cluster := &testCluster{t: t, pool: caller.Pool, control: control, record: placementtest.NewRecord(addresses...)}
	cluster.record.Metadata = controlpb.NewMetadataLayout([]string{controlAddress}, 1, 1)
	controlpb.RegisterStorage.Handle(control.Server,
		func(_ context.Context, request *controlpb.RegisterStorageRequest) (*controlpb.RegisterStorageResponse, error) {
			return &controlpb.RegisterStorageResponse{
				NodeId: uint32(slices.Index(addresses, request.Address) + 1), Map: cluster.record,
			}, nil
		})
	for _, candidate := range placementtest.NewMap(t, cluster.record).GetCandidates(placement.GetGroup(target.Hash)) {
		node := &testNode{id: uint32(candidate.ID), disk: vfs.NewMem()}
		var err error
		node.Node, err = Start(Options{
			Name: strconv.Itoa(int(node.id)), Address: candidate.Address, DataDirectories: []string{dataDirectory},
			MetaAddresses: []string{controlAddress},
			Endpoint:      endpoints[node.id-1], Logger: slog.New(slog.DiscardHandler),
			FS: errorfs.Wrap(node.disk, errorfs.InjectorFunc(node.injectFault)),
		})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, node.Close()) })
		waitUntil(t, func() bool { return node.member.Load() != nil })
		cluster.nodes = append(cluster.nodes, node)
	}
	return cluster
}

func (node *testNode) injectFault(operation errorfs.Op) error {
	if onSync := node.onSync.Load(); onSync != nil && operation.Kind == errorfs.OpFileSyncData &&
		strings.HasSuffix(operation.Path, ".segment") {
		return (*onSync)()
	}
	return nil
}

func (node *testNode) hasTarget() bool {
	_, err := node.store.Verify(target.Hash)
	return err == nil
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, 30*time.Second, 5*time.Millisecond)
}

func (cluster *testCluster) putTarget(node *testNode, nodeID uint32) error {
	request := &storagepb.PutRequest{Hash: target.Hash[:], Epoch: 1, MapVersion: 1, NodeId: nodeID}
	_, _, err := storagepb.Put.Call(cluster.t.Context(), cluster.pool, node.options.Address, request, target.Data)
	return err
}

func TestPutForAnotherNodeIsRefused(t *testing.T) {
	cluster := startCluster(t, 3)
	fserrtest.RequireKind(t, cluster.putTarget(cluster.nodes[0], cluster.nodes[1].id), fserr.Unavailable)
	require.False(t, cluster.nodes[0].hasTarget())
}

// B3: a node refuses a put whose map predates the group's last change, also if
// it learns of the change while it syncs the block.
func TestPutWithAStaleMapIsRefused(t *testing.T) {
	cluster := startCluster(t, 4)
	changed := placementtest.SetWeight(cluster.record, int(cluster.nodes[0].id), 0)
	before, during := cluster.nodes[1], cluster.nodes[2]
	require.NoError(t, before.control.ApplyMap(changed))
	fserrtest.RequireKind(t, cluster.putTarget(before, before.id), fserr.StaleMap)
	during.onSync.Store(new(func() error { return during.control.ApplyMap(changed) }))
	fserrtest.RequireKind(t, cluster.putTarget(during, during.id), fserr.StaleMap)
}

func TestFailedSyncIsReportedAndNotAcknowledged(t *testing.T) {
	cluster := startCluster(t, 3)
	node := cluster.nodes[0]
	node.onSync.Store(new(func() error { return syscall.EIO }))
	fserrtest.RequireKind(t, cluster.putTarget(node, node.id), fserr.Unavailable)
	require.Contains(t, node.buildReport().Problem, syscall.EIO.Error())
}

func TestStampRereadsTheCopy(t *testing.T) {
	cluster := startCluster(t, 1)
	node := cluster.nodes[0]
	require.NoError(t, cluster.putTarget(node, node.id))
	stampTarget := func() []bool {
		request := &storagepb.StampRequest{
			Hashes: slices.Concat(target.Hash[:], make([]byte, block.HashSize)),
			Epoch:  5, MapVersion: 1, NodeId: node.id,
		}
		response, err := storagepb.Stamp.Call(t.Context(), cluster.pool, node.options.Address, request)
		require.NoError(t, err)
		return response.Stamped
	}
	require.Equal(t, []bool{true, false}, stampTarget())
	storagetest.FlipBit(t, node.disk, dataDirectory, target.Data, 0)
	require.Equal(t, []bool{false, false}, stampTarget())
}

func TestAuditRestoresAMissingBlock(t *testing.T) {
	cluster := startCluster(t, 3)
	for _, node := range cluster.nodes {
		waitUntil(t, func() bool { return node.buildReport().CleanVersion == 1 })
	}
	lacking := cluster.nodes[0]
	lacking.member.Load().repairer.SetAudit(repair.Audit{Missing: []placement.Mark{placement.GetMark(target.Hash)}})
	require.NoError(t, cluster.putTarget(cluster.nodes[1], cluster.nodes[1].id))
	waitUntil(t, func() bool { return lacking.hasTarget() && lacking.buildReport().RequestedBlockCount == 0 })
}

func TestCacheNodeReadsThroughWithoutStoringACopy(t *testing.T) {
	cluster := startCluster(t, 4)
	owner, cacheNode := cluster.nodes[0], cluster.nodes[3]
	waitUntil(t, func() bool { return owner.buildReport().CleanVersion == 1 })
	_, err := owner.store.Put(target.Hash, target.Data, 1, blockstore.KeepCached)
	require.NoError(t, err)
	for range 3 {
		request := &storagepb.GetCachedRequest{Hash: target.Hash[:], Length: uint32(len(target.Data))}
		_, data, err := storagepb.GetCached.Call(t.Context(), cluster.pool, cacheNode.options.Address, request, nil)
		require.NoError(t, err)
		require.NoError(t, block.Verify(target.Hash, data))
	}
	require.EqualValues(t, len(target.Data), owner.buildReport().ServedBytes)
	require.False(t, cacheNode.hasTarget())
}

func TestIdleCompactionStopsWhenAClientReturns(t *testing.T) {
	node := startCluster(t, 1).nodes[0]
	const blockCount, blockLength = 12, 1 << 20
	var hashes []block.Hash
	for seed := range blockCount {
		stored := storagetest.MakeBlock(seed, blockLength)
		_, err := node.store.Put(stored.Hash, stored.Data, 1, blockstore.BypassCache)
		require.NoError(t, err)
		hashes = append(hashes, stored.Hash)
	}
	var copyCount atomic.Int32
	node.onSync.Store(new(func() error {
		copyCount.Add(1)
		node.throttle.RecordClientCall()
		return nil
	}))
	_, err := node.store.Delete(hashes[:1], func(blockstore.Info) bool { return true })
	require.NoError(t, err)

	isPostponed, err := node.compactForLoad(t.Context())
	require.NoError(t, err)
	require.True(t, isPostponed)
	require.Less(t, copyCount.Load(), int32(blockCount/4), "a whole compaction takes %d copies of 2 MiB", blockCount/2)

	node.onSync.Store(nil)
	node.scheduleCompaction()
	waitUntil(t, func() bool {
		usage, err := node.store.GetUsage()
		return err == nil && usage.GarbageBytes < blockLength
	})
}

func TestAuditReportsABlockThatNoNodeHas(t *testing.T) {
	cluster := startCluster(t, 3)
	owner := cluster.nodes[0]
	owner.member.Load().repairer.SetAudit(repair.Audit{Missing: []placement.Mark{placement.GetMark(target.Hash)}})
	waitUntil(t, func() bool { return owner.buildReport().UnavailableBlockCount == 1 })
	require.NoError(t, cluster.putTarget(owner, owner.id))
	waitUntil(t, func() bool { return owner.buildReport().UnavailableBlockCount == 0 })
}

func TestReportIsNotCleanOnceTheDiskIsUnmounted(t *testing.T) {
	node := startCluster(t, 3).nodes[0]
	waitUntil(t, func() bool { return node.buildReport().CleanVersion != 0 })
	require.NoError(t, node.disk.Rename(dataDirectory, "/unmounted"))
	require.Zero(t, node.buildReport().CleanVersion)
	require.NoError(t, node.disk.Rename("/unmounted", dataDirectory))
}
