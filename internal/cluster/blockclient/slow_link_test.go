package blockclient

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

func newClusterBehindLink(t *testing.T, link *rpctest.SlowLink, nodeCount int, timeout time.Duration) *fakeCluster {
	c := &fakeCluster{t: t, network: rpctest.NewNetwork(t)}
	addresses := c.startNodes(nodeCount)
	for index, address := range addresses {
		addresses[index] = link.AddTarget(address)
	}
	c.publishMap(placementtest.NewRecord(addresses...))
	c.cachedMap.Store(c.latestMap.Load())
	endpoint, _ := c.network.NewEndpoint(pki.RoleClient)
	c.client = New(Options{Pool: endpoint.Pool, Maps: c, Timeout: timeout, Logger: slog.New(slog.DiscardHandler)})
	return c
}

// The put takes 12 s, which also exceeds the server's timeout for a body.
func TestPutOutlastsItsTimeoutWhileItProgresses(t *testing.T) {
	t.Parallel()
	link := rpctest.NewSlowLink(t, 1<<20)
	c := newClusterBehindLink(t, link, placement.CopyCount, 4*time.Second)
	data, whole := makeBlock(1, 4<<20)
	require.NoError(t, c.client.Put(t.Context(), whole.Hash, data, 1))
	require.InEpsilon(t, placement.CopyCount*len(data), link.ByteCount.Load(), 0.05, "no transfer starts again")
	require.True(t, c.client.IsLinkSaturated())
}

func TestGetOutlastsItsTimeoutWhileItProgresses(t *testing.T) {
	t.Parallel()
	c := newClusterBehindLink(t, rpctest.NewSlowLink(t, 512<<10), placement.CopyCount, 4*time.Second)
	data, whole := makeBlock(1, 4<<20)
	c.nodes[0].update(func() { c.nodes[0].blocks[whole.Hash] = data })
	received, err := c.client.Get(t.Context(), whole)
	require.NoError(t, err)
	require.Equal(t, data, received)
}

func TestConcurrentPutsFinishInTurnOnASlowLink(t *testing.T) {
	t.Parallel()
	const blockCount, blockBytes = 32, 1 << 20
	link := rpctest.NewSlowLink(t, 3<<20)
	c := newClusterBehindLink(t, link, 32, time.Minute)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	results := make(chan error, blockCount)
	for seed := range byte(blockCount) {
		data, whole := makeBlock(seed, blockBytes)
		go func() { results <- c.client.Put(ctx, whole.Hash, data, 1) }()
	}
	for range blockCount / 4 {
		require.NoError(t, <-results)
	}
	require.Less(t, link.ByteCount.Load(), int64(blockCount/2*placement.CopyCount*blockBytes),
		"bytes sent until a quarter of the blocks was stored")
}
