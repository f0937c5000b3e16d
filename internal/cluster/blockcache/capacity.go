package blockcache

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/block"
)

// GetCapacityBytes returns the current bound on the cached fragments. External bytes beyond
// a quarter of the nominal capacity count against it, until an eighth remains.
func (c *Cache) GetCapacityBytes() int64 {
	nominalBytes := c.nominalCapacityBytes.Load()
	return max(nominalBytes-max(c.externalBytes.Load()-nominalBytes/4, 0), nominalBytes/8)
}

// SetCapacity sets the nominal capacity, and bounds the fetches in flight by half of it.
// Calls must not be concurrent.
func (c *Cache) SetCapacity(ctx context.Context, capacityBytes int64) {
	c.nominalCapacityBytes.Store(capacityBytes)
	c.evictExcess()
	c.fetchLimiter.SetSize(ctx, max(capacityBytes/2, 2*block.MaxSize))
}

// AddExternalBytes records a change of the memory that shares a budget with the cache.
func (c *Cache) AddExternalBytes(byteCount int64) {
	c.externalBytes.Add(byteCount)
	if byteCount > 0 && c.GetCapacityBytes() < c.nominalCapacityBytes.Load() {
		c.evictExcess()
	}
}

func (c *Cache) evictExcess() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.evictExcessLocked()
}
