package metaclient

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// A lease counts from its request, so a reply that takes longer than the lease duration grants nothing. If each
// caller then sent its own read, a shard's queue would stay that long. A client therefore sends a busy shard only a
// few reads at a time, and a caller that has waited checks the leases again before it sends one.

// maxBusyShardReads is the number of concurrent reads that one client sends to a busy shard.
const maxBusyShardReads = 2

// readSlots bounds the concurrent reads of each shard. The zero value is ready.
type readSlots struct {
	// semaphores maps an ids.GroupID to a *semaphore.Weighted.
	semaphores sync.Map
}

// acquireSlot waits for one of group's slots. After timeout it returns without one, because the reads in the slots
// may be blocked by another shard's outage.
func (s *readSlots) acquireSlot(ctx context.Context, group ids.GroupID, timeout time.Duration) (release func()) {
	stored, _ := s.semaphores.LoadOrStore(group, semaphore.NewWeighted(maxBusyShardReads))
	slots := stored.(*semaphore.Weighted)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if slots.Acquire(ctx, 1) != nil {
		return func() {}
	}
	return func() { slots.Release(1) }
}

func (c *Client) isShardBusy(inode ids.Inode) bool {
	return c.busyShards.contains(c.getShard(inode))
}

func (c *Client) acquireReadSlot(ctx context.Context, inode ids.Inode) (release func()) {
	return c.readSlots.acquireSlot(ctx, c.getShard(inode), c.router.Timeout()/4)
}
