package blockcache

import (
	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
)

// CopyCachedBlock returns whole in a bufpool buffer if the cache has it in one piece, and otherwise nil.
// It neither starts a fetch nor waits for one.
func (c *Cache) CopyCachedBlock(whole block.Range) []byte {
	found := c.acquireFragment(whole)
	if found == nil {
		return nil
	}
	defer found.release()
	select {
	case <-found.loaded:
		if found.err == nil {
			return append(bufpool.Get(whole.Length)[:0], found.data...)
		}
	default:
	}
	return nil
}
