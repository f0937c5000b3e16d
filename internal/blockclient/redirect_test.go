package blockclient

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/block"
	"github.com/vulcan-fs/vulcan/internal/fserr"
	"github.com/vulcan-fs/vulcan/internal/pki"
	"github.com/vulcan-fs/vulcan/internal/proto/storagepb"
)

// redirectGets makes every node redirect to a new peer that answers with getBlock.
func (c *fakeCluster) redirectGets(getBlock func(context.Context) ([]byte, error)) {
	endpoint, address := c.network.NewEndpoint(pki.RoleClient)
	storagepb.GetCached.Handle(endpoint.Server, func(ctx context.Context, _ *storagepb.GetCachedRequest, _ []byte) (*storagepb.GetCachedResponse, []byte, error) {
		data, err := getBlock(ctx)
		return new(storagepb.GetCachedResponse), slices.Clone(data), err
	})
	for _, node := range c.nodes {
		node.update(func() { node.redirect = address })
	}
}

func TestGetFollowsARedirect(t *testing.T) {
	cluster := newFakeCluster(t, 3, longTimeout)
	data, whole := makeBlock(1, 3*block.GroupSize)
	cluster.redirectGets(func(context.Context) ([]byte, error) { return data, nil })
	cluster.requireGet(whole, data)
}

// B2 holds for peers, and no peer can keep a reader from the one live owner.
func TestGetSurvivesAFaultyPeer(t *testing.T) {
	data, whole := makeBlock(1, 3*block.GroupSize)
	otherData, _ := makeBlock(2, len(data))
	for name, getBlock := range map[string]func(context.Context) ([]byte, error){
		"evicted":     func(context.Context) ([]byte, error) { return nil, fserr.New(fserr.NotFound, "evicted") },
		"wrong bytes": func(context.Context) ([]byte, error) { return otherData, nil },
		"truncated":   func(context.Context) ([]byte, error) { return data[:100], nil },
		"paused":      func(ctx context.Context) ([]byte, error) { return nil, pauseForever(ctx) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newFakeCluster(t, 3, longTimeout)
			require.NoError(t, cluster.client.Put(t.Context(), whole.Hash, data, 1))
			cluster.redirectGets(getBlock)
			for _, owner := range cluster.listCandidates(whole.Hash)[1:] {
				owner.endpoint.Close()
			}
			cluster.requireGet(whole, data)
		})
	}
}

func TestUnreachablePeersPauseRedirects(t *testing.T) {
	cluster := newFakeCluster(t, 3, longTimeout)
	data, whole := makeBlock(1, 3*block.GroupSize)
	require.NoError(t, cluster.client.Put(t.Context(), whole.Hash, data, 1))
	cluster.redirectGets(func(context.Context) ([]byte, error) { return nil, fserr.New(fserr.Unavailable, "no route") })
	for range 2 * redirectFailureLimit {
		cluster.requireGet(whole, data)
	}
	require.False(t, cluster.client.acceptsRedirect(whole, 1))
}
