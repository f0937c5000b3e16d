package leasecache

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// maxReaderKeys bounds the reader keys of one shard. Their leader need not know that they are dropped.
const maxReaderKeys = 1 << 14

// RetainReaderLease reports whether the leader will send a recall before it acknowledges a commit of inode.
// It extends the shard's leases in the background if that guarantee ends within margin.
func (c *Cache) RetainReaderLease(inode ids.Inode, margin time.Duration) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	var expiry time.Duration
	shard, leases := c.findInodeLocked(inode)
	switch hasState := leases != nil && leases.state.value != nil; {
	case shard != nil && shard.readerKeys[inode], hasState && leases.state.isLong:
		expiry = shard.long.expiry
	case hasState:
		expiry = shard.short.expiry
	default:
		return false
	}
	remaining := expiry - c.options.ReadClock()
	if 0 < remaining && remaining < margin && !shard.isExtensionRequested.Swap(true) {
		c.options.RequestExtension(shard.group)
	}
	return remaining > 0
}

// AreLeasesEnabled reports whether any shard has answered a lease request. None does if the lease duration is 0.
func (c *Cache) AreLeasesEnabled() bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, shard := range c.shards {
		if shard.cursor != nil {
			return true
		}
	}
	return false
}
