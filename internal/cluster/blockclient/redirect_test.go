package blockclient

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// peerHandler is a fake peer's answer to GetCached.
type peerHandler func(context.Context) ([]byte, error)

// hotCluster is three owners of one hot block.
type hotCluster struct {
	*fakeCluster
	data  []byte
	whole block.Range
	// reportedSources receives the source address of each ReportTransfer.
	reportedSources chan string
	sources         atomic.Pointer[[]*storagepb.FindSourceResponse]
}

func newHotCluster(t *testing.T) *hotCluster {
	c := &hotCluster{fakeCluster: newFakeCluster(t, 3, longTimeout), reportedSources: make(chan string, 3)}
	c.data, c.whole = makeBlock(1, 3*block.GroupSize)
	c.client.options.PeerAddress = "reader:7400"
	var callCount atomic.Int32
	for _, node := range c.nodes {
		node.update(func() { node.blocks[c.whole.Hash], node.isHot = c.data, true })
		storagepb.FindSource.Handle(node.endpoint.Server,
			func(
				ctx context.Context, _ *storagepb.FindSourceRequest, _ []byte,
			) (*storagepb.FindSourceResponse, []byte, error) {
				sources := *c.sources.Load()
				if response := sources[min(int(callCount.Add(1)), len(sources))-1]; response != nil {
					return response, nil, nil
				}
				return nil, nil, pauseForever(ctx)
			})
		storagepb.ReportTransfer.Handle(node.endpoint.Server,
			func(
				_ context.Context, request *storagepb.ReportTransferRequest, _ []byte,
			) (*storagepb.ReportTransferResponse, []byte, error) {
				c.reportedSources <- request.SourceAddress
				return new(storagepb.ReportTransferResponse), nil, nil
			})
	}
	return c
}

// startPeer returns the answer to FindSource that names a new peer.
func (c *hotCluster) startPeer(handler peerHandler) *storagepb.FindSourceResponse {
	endpoint, address := c.network.NewEndpoint(pki.RoleClient)
	storagepb.HandleProbes(endpoint.Server)
	storagepb.GetCached.Handle(endpoint.Server,
		func(
			ctx context.Context, _ *storagepb.GetCachedRequest, _ []byte,
		) (*storagepb.GetCachedResponse, []byte, error) {
			data, err := handler(ctx)
			return new(storagepb.GetCachedResponse), slices.Clone(data), err
		})
	return &storagepb.FindSourceResponse{IsFound: true, Address: address}
}

func (c *hotCluster) serveBlock(context.Context) ([]byte, error) { return c.data, nil }

// setSources makes the owners give the responses in turn, and then repeat the last.
// A nil response is never sent.
func (c *hotCluster) setSources(responses ...*storagepb.FindSourceResponse) {
	c.sources.Store(&responses)
}

var otherBlockData, _ = makeBlock(2, 3*block.GroupSize)

var faultyPeers = map[string]peerHandler{
	"hung":        func(ctx context.Context) ([]byte, error) { return nil, pauseForever(ctx) },
	"evicted":     func(context.Context) ([]byte, error) { return nil, fserr.New(fserr.NotFound, "evicted") },
	"unavailable": func(context.Context) ([]byte, error) { return nil, fserr.New(fserr.Unavailable, "no route") },
	"wrong bytes": func(context.Context) ([]byte, error) { return otherBlockData, nil },
	"truncated":   func(context.Context) ([]byte, error) { return otherBlockData[:100], nil },
}

// B2 holds for peers, and a faulty one does not send its reader to the owner.
func TestGetReplacesAFaultyPeerWithAnother(t *testing.T) {
	for name, handler := range faultyPeers {
		t.Run(name, func(t *testing.T) {
			cluster := newHotCluster(t)
			healthy := cluster.startPeer(cluster.serveBlock)
			cluster.setSources(cluster.startPeer(handler), &storagepb.FindSourceResponse{IsFound: false}, healthy)
			cluster.requireGet(cluster.whole, cluster.data)
			require.Equal(t, healthy.Address, <-cluster.reportedSources)
		})
	}
}

func TestGetReadsFromTheOneLiveOwnerIfEverySourceFails(t *testing.T) {
	for name, handler := range faultyPeers {
		t.Run(name, func(t *testing.T) {
			cluster := newHotCluster(t)
			cluster.setSources(cluster.startPeer(handler))
			for _, owner := range cluster.listCandidates(cluster.whole.Hash)[1:] {
				owner.endpoint.Close()
			}
			cluster.requireGet(cluster.whole, cluster.data)
			require.Empty(t, <-cluster.reportedSources)
		})
	}
}

func TestGetLeavesAnOwnerThatNeverNamesASource(t *testing.T) {
	cluster := newHotCluster(t)
	healthy := cluster.startPeer(cluster.serveBlock)
	cluster.setSources(nil, healthy)
	cluster.requireGet(cluster.whole, cluster.data)
	require.Equal(t, healthy.Address, <-cluster.reportedSources)
}

func TestHedgedAttemptsFetchAHotBlockOnce(t *testing.T) {
	const delay = 500 * time.Millisecond
	cluster := newHotCluster(t)
	for _, node := range cluster.nodes {
		node.setFault(func(context.Context) error { time.Sleep(delay); return nil })
	}
	var transferCount atomic.Int32
	cluster.setSources(cluster.startPeer(func(context.Context) ([]byte, error) {
		transferCount.Add(1)
		time.Sleep(delay)
		return cluster.data, nil
	}))
	cluster.requireGet(cluster.whole, cluster.data)
	require.EqualValues(t, 1, transferCount.Load())
}

func TestGetOfPartOfAHotBlockFails(t *testing.T) {
	cluster := newHotCluster(t)
	part := cluster.whole
	part.Length = block.GroupSize
	_, err := cluster.client.Get(t.Context(), part)
	require.ErrorIs(t, err, block.ErrHot)
}

func TestOwnerServesPartOfAHotBlockWithoutRedirect(t *testing.T) {
	cluster := newHotCluster(t)
	part := cluster.whole
	part.Length = block.GroupSize
	data, err := cluster.client.Get(block.WithoutRedirect(t.Context()), part)
	require.NoError(t, err)
	require.Equal(t, cluster.data[:part.Length], data)
}
