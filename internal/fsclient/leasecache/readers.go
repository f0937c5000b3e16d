package leasecache

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

// maxReaderKeys bounds the reader keys of one shard. Their leader need not know that they are dropped.
const maxReaderKeys = 1 << 14

// RetainReaderLease reports whether the leader will send a recall before it acknowledges a commit of inode.
// It extends the shard's leases in the background if that guarantee ends within margin.
func (c *Cache) RetainReaderLease(inode ids.Inode, margin time.Duration) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	shard, leases := c.findInodeLocked(inode)
	hasState, hasReaderKey := leases != nil && leases.state.value != nil, shard != nil && shard.readerKeys[inode]
	if !hasState && !hasReaderKey {
		return false
	}
	isLong := hasReaderKey || leases.state.isLong
	remaining := c.useLease(shard, leasepb.Key{}, isLong, c.options.ReadClock())
	if 0 < remaining && remaining < margin {
		c.requestExtensionOrBatch(shard, leasepb.Key{}, isLong)
	}
	return remaining > 0
}

// RecordUnreportedRead makes the following acknowledgements to the shard of inode state that the report of a read at
// the cluster time readTimeNs has failed. The leader would otherwise conclude from them that there was no such read.
func (c *Cache) RecordUnreportedRead(inode ids.Inode, readTimeNs int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	shard := c.getShardLocked(c.options.GetShard(inode.Slot()))
	shard.unreportedReadTimeNs = max(shard.unreportedReadTimeNs, readTimeNs)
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
