package blockcache

import (
	"context"
	"errors"
	"time"

	"golang.org/x/time/rate"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// peerLoadTimeout covers the time between a fetch's report to the owner and its
// arrival in the cache. A longer wait is for a new fetch of an evicted block.
const peerLoadTimeout = time.Second

// ServePeers answers the readers that storage nodes redirect to this cache. It
// never starts a fetch for a peer.
func (c *Cache) ServePeers(server *rpc.Server) {
	storagepb.HandleProbes(server)
	storagepb.GetCached.Handle(server,
		func(
			ctx context.Context, request *storagepb.GetCachedRequest, _ []byte,
		) (*storagepb.GetCachedResponse, []byte, error) {
			whole, err := request.GetRange()
			if err != nil {
				return nil, nil, err
			}
			found := c.acquireFragment(whole)
			if found == nil {
				return nil, nil, fserr.New(fserr.NotFound, "block %s is not cached", whole.Hash)
			}
			ctx, cancel := context.WithTimeout(ctx, peerLoadTimeout)
			defer cancel()
			data, err := found.copyAndRelease(ctx, whole)
			c.peerBytes.Add(float64(len(data)))
			return &storagepb.GetCachedResponse{}, data, err
		})
}

// newPromotionBudget allows twice the capacity at once, and the capacity again in each
// promotionPeriod. Hot data that stays cached, here or in the kernel, is fetched once and
// stays within that. Larger data would be fetched whole for every page fault, and it has
// enough owners to serve the parts.
func newPromotionBudget(capacityBytes int64) *rate.Limiter {
	const promotionPeriod = 2 * time.Minute
	return rate.NewLimiter(rate.Limit(float64(capacityBytes)/promotionPeriod.Seconds()), int(2*capacityBytes))
}

// getFromSource gets part. It fails with block.ErrHot only if promotionBudget has paid for
// the whole block.
func (c *Cache) getFromSource(ctx context.Context, part block.Range) ([]byte, error) {
	if part.Length == part.BlockLength || c.promotionBudget.Tokens() >= float64(part.BlockLength) {
		data, err := c.source.Get(ctx, part)
		if !errors.Is(err, block.ErrHot) || c.promotionBudget.AllowN(time.Now(), c.getPromotionBytes(part)) {
			return data, err
		}
	}
	return c.source.Get(block.WithoutRedirect(ctx), part)
}

// getPromotionBytes returns the bytes that copyFromWholeBlock would fetch for part.
func (c *Cache) getPromotionBytes(part block.Range) int {
	if whole := c.acquireFragment(part.GetWhole()); whole != nil {
		whole.release()
		return 0
	}
	return part.BlockLength
}

// copyFromWholeBlock returns part in a bufpool buffer. It replaces the fragments
// of the block with one fetch of the whole, which peers can serve and which this
// cache can serve to them. The old fragments stay valid for their readers.
func (c *Cache) copyFromWholeBlock(ctx context.Context, part block.Range) ([]byte, error) {
	whole := part.GetWhole()
	c.mu.Lock()
	if fragments := c.mu.blocks[whole.Hash]; len(fragments) > 0 && fragments[0].Range != whole {
		delete(c.mu.blocks, whole.Hash)
	}
	var found *fragment
	c.coverLocked(fairqueue.GetUser(ctx), whole, func(covering *fragment) { found = covering })
	found.referenceCount.Add(1)
	c.mu.Unlock()
	return found.copyAndRelease(ctx, part)
}

// copyAndRelease returns part of a whole block in a bufpool buffer.
func (f *fragment) copyAndRelease(ctx context.Context, part block.Range) ([]byte, error) {
	defer f.release()
	if err := f.waitUntilLoaded(ctx); err != nil {
		return nil, err
	}
	return append(bufpool.Get(part.Length)[:0], f.data[part.Offset:part.End()]...), nil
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
