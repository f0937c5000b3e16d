package blockcache

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/block"
	"github.com/vulcan-fs/vulcan/internal/bufpool"
	"github.com/vulcan-fs/vulcan/internal/fserr"
	"github.com/vulcan-fs/vulcan/internal/proto/storagepb"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

// ServePeers answers the readers that storage nodes redirect to this cache. It
// waits for a fetch in flight, but never starts one for a peer.
func (c *Cache) ServePeers(server *rpc.Server) {
	storagepb.HandleProbes(server)
	storagepb.GetCached.Handle(server, func(ctx context.Context, request *storagepb.GetCachedRequest, _ []byte) (*storagepb.GetCachedResponse, []byte, error) {
		whole, err := request.GetRange()
		if err != nil {
			return nil, nil, err
		}
		found := c.acquireFragment(whole)
		if found == nil {
			return nil, nil, fserr.New(fserr.NotFound, "block %s is not cached", whole.Hash)
		}
		defer found.release()
		if err := found.waitUntilLoaded(ctx); err != nil {
			return nil, nil, err
		}
		c.peerBytes.Add(float64(whole.Length))
		return &storagepb.GetCachedResponse{}, append(bufpool.Get(whole.Length)[:0], found.data...), nil
	})
}

// minPromotedFragmentCount keeps a mount that reads a hot block only once from
// fetching all of it.
const minPromotedFragmentCount = 2

// Promote replaces the fragments of a block with one fetch of the whole, which
// peers can serve and which this cache can serve to them. Reads of the block wait
// for it. The old fragments stay valid for their readers until they are evicted.
func (c *Cache) Promote(whole block.Range) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.mu.blocks[whole.Hash]) < minPromotedFragmentCount || c.mu.pendingBytes >= min(maxFetchingBytes, c.capacityBytes)/2 {
		return
	}
	if promoted := newFragment(whole); c.startFetchLocked(promoted) {
		c.mu.blocks[whole.Hash] = []*fragment{promoted}
	}
}

// acquireFragment returns a reference to the fragment that is exactly whole, or nil.
func (c *Cache) acquireFragment(whole block.Range) *fragment {
	c.mu.Lock()
	defer c.mu.Unlock()
	fragments := c.mu.blocks[whole.Hash]
	if len(fragments) == 0 || fragments[0].Range != whole {
		return nil
	}
	fragments[0].referenceCount.Add(1)
	return fragments[0]
}
