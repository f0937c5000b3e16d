package blockclient

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

// fault runs before a fake node serves a call, and may block or fail it.
type fault func(ctx context.Context) error

func pauseForever(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func failWith(kind fserr.Kind) fault {
	return func(context.Context) error { return fserr.New(kind, "injected") }
}

// fakeNode is a storage node in memory behind a real RPC server.
type fakeNode struct {
	endpoint                        *rpc.Endpoint
	fault                           atomic.Pointer[fault]
	isPaused                        atomic.Bool
	putCount, getCount, reportCount atomic.Int32
	stampCount                      atomic.Int32
	// stampDuration delays each stamp, in nanoseconds.
	stampDuration atomic.Int64

	mu            sync.Mutex
	blocks        map[block.Hash][]byte
	stamps        map[block.Hash]uint64
	minMapVersion uint64
	flipsBit      bool
	isHot         bool
	// isCoded makes the node report each block as coded, to a get that accepts that.
	isCoded bool
	// fragmentMask is the node's answer to a check of any block.
	fragmentMask uint32
}

func (n *fakeNode) setFault(injected fault) { n.fault.Store(&injected) }

func (n *fakeNode) runFault(ctx context.Context) error {
	if injected := n.fault.Load(); injected != nil && *injected != nil {
		return (*injected)(ctx)
	}
	return nil
}

// pause stops the node from answering anything. A fault alone does not affect probes.
func (n *fakeNode) pause() {
	n.setFault(pauseForever)
	n.isPaused.Store(true)
}

func (n *fakeNode) probe(ctx context.Context, _ *storagepb.ProbeRequest) (*storagepb.ProbeResponse, error) {
	if n.isPaused.Load() {
		return nil, pauseForever(ctx)
	}
	return new(storagepb.ProbeResponse), nil
}

func (n *fakeNode) update(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
}

func (n *fakeNode) put(
	ctx context.Context, request *storagepb.PutRequest, payload []byte,
) (*storagepb.PutResponse, []byte, error) {
	n.putCount.Add(1)
	if err := n.runFault(ctx); err != nil {
		return nil, nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if request.MapVersion < n.minMapVersion {
		return nil, nil, fserr.New(fserr.StaleMap, "map version %d", request.MapVersion)
	}
	hash := block.Hash(request.Hash)
	n.blocks[hash], n.stamps[hash] = slices.Clone(payload), max(n.stamps[hash], request.Epoch)
	return new(storagepb.PutResponse), nil, nil
}

func (n *fakeNode) stamp(ctx context.Context, request *storagepb.StampRequest) (*storagepb.StampResponse, error) {
	n.stampCount.Add(1)
	time.Sleep(time.Duration(n.stampDuration.Load()))
	if err := n.runFault(ctx); err != nil {
		return nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if request.IsStripeOnly {
		return &storagepb.StampResponse{Stamped: []bool{n.fragmentMask != 0}}, nil
	}
	hash := block.Hash(request.Hashes)
	if n.blocks[hash] != nil {
		n.stamps[hash] = max(n.stamps[hash], request.Epoch)
	}
	return &storagepb.StampResponse{Stamped: []bool{n.blocks[hash] != nil}}, nil
}

func (n *fakeNode) get(
	ctx context.Context, request *storagepb.GetRequest, _ []byte,
) (*storagepb.GetResponse, []byte, error) {
	n.getCount.Add(1)
	if err := n.runFault(ctx); err != nil {
		return nil, nil, err
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if request.BlockLength > 0 && n.isHot {
		return &storagepb.GetResponse{IsHot: true}, nil, nil
	}
	if request.AcceptsCoded && n.isCoded {
		return &storagepb.GetResponse{IsCoded: true}, nil, nil
	}
	data := n.blocks[block.Hash(request.Hash)]
	if data == nil {
		return nil, nil, fserr.New(fserr.NotFound, "no copy")
	}
	payload := slices.Clone(data[request.Offset:][:request.Length])
	if len(payload) < len(data) {
		tree := make([]byte, block.TreeSize(len(data)))
		block.BuildTree(tree, data)
		payload = append(payload, tree...)
	}
	if n.flipsBit {
		payload[0] ^= 1
	}
	return new(storagepb.GetResponse), payload, nil
}

// fakeCluster is a set of fake nodes and the MapSource of its client.
type fakeCluster struct {
	t       *testing.T
	network *rpctest.Network
	client  *Client
	nodes   []*fakeNode
	record  *controlpb.ClusterMap
	// RefreshMap copies latestMap to cachedMap.
	cachedMap, latestMap atomic.Pointer[placement.Map]
}

func newFakeCluster(t *testing.T, nodeCount int, timeout time.Duration) *fakeCluster {
	return startFakeCluster(t, rpctest.NewNetwork(t), nodeCount, timeout)
}

// newSimulatedCluster is newFakeCluster for a test inside synctest.Test.
func newSimulatedCluster(t *testing.T, nodeCount int, timeout time.Duration) *fakeCluster {
	return startFakeCluster(t, rpctest.NewSimulatedNetwork(t), nodeCount, timeout)
}

func startFakeCluster(t *testing.T, network *rpctest.Network, nodeCount int, timeout time.Duration) *fakeCluster {
	c := &fakeCluster{t: t, network: network}
	c.publishMap(placementtest.NewRecord(c.startNodes(nodeCount)...))
	c.cachedMap.Store(c.latestMap.Load())
	endpoint, _ := c.network.NewEndpoint(pki.RoleClient)
	c.client = New(Options{Pool: endpoint.Pool, Maps: c, Timeout: timeout, Logger: slog.New(slog.DiscardHandler)})
	return c
}

func (c *fakeCluster) startNodes(count int) (addresses []string) {
	for range count {
		endpoint, address := c.network.NewEndpoint(pki.RoleStorage)
		node := &fakeNode{endpoint: endpoint, blocks: map[block.Hash][]byte{}, stamps: map[block.Hash]uint64{}}
		storagepb.Put.Handle(endpoint.Server, node.put)
		storagepb.Stamp.Handle(endpoint.Server, node.stamp)
		storagepb.Check.Handle(endpoint.Server, node.check)
		storagepb.Get.Handle(endpoint.Server, node.get)
		storagepb.Probe.Handle(endpoint.Server, node.probe)
		storagepb.ReportCorrupt.Handle(endpoint.Server,
			func(context.Context, *storagepb.ReportCorruptRequest) (*storagepb.ReportCorruptResponse, error) {
				node.reportCount.Add(1)
				return new(storagepb.ReportCorruptResponse), nil
			})
		c.nodes, addresses = append(c.nodes, node), append(addresses, address)
	}
	return addresses
}

func (c *fakeCluster) publishMap(record *controlpb.ClusterMap) {
	c.record = record
	c.latestMap.Store(placementtest.NewMap(c.t, record))
}

func (c *fakeCluster) GetMap() *placement.Map { return c.cachedMap.Load() }

func (c *fakeCluster) RefreshMap(context.Context) (*placement.Map, error) {
	c.cachedMap.Store(c.latestMap.Load())
	return c.GetMap(), nil
}

// listCandidates returns the candidates of hash in the latest map.
func (c *fakeCluster) listCandidates(hash block.Hash) (nodes []*fakeNode) {
	for _, node := range c.latestMap.Load().GetCandidates(placement.GetGroup(hash)) {
		nodes = append(nodes, c.nodes[node.ID-1])
	}
	return nodes
}

// listStampedIndexes returns the indexes of the nodes that have hash with stamp.
func (c *fakeCluster) listStampedIndexes(hash block.Hash, stamp uint64) (indexes []int) {
	for index, node := range c.nodes {
		node.update(func() {
			if node.blocks[hash] != nil && node.stamps[hash] == stamp {
				indexes = append(indexes, index)
			}
		})
	}
	return indexes
}

// makeBlock returns random bytes and the range that is all of them.
func makeBlock(seed byte, length int) ([]byte, block.Range) {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data, block.Range{Hash: block.Sum(data), BlockLength: length, Length: length}
}
