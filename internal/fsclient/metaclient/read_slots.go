package metaclient

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// If each caller without a lease sent its own read, a slow shard would get more load, and stay slow. A client
// therefore sends a shard one read at a time for expired leases, and a busy shard only a few in all. A caller
// that has waited uses any lease that was valid after its start, however slow the reply was.

const (
	// maxBusyShardReads is the number of concurrent reads that one client sends to a busy shard.
	maxBusyShardReads = 2
	// maxRenewalWait bounds the wait for another caller's read, which an intent may block.
	maxRenewalWait = 500 * time.Millisecond
)

// readSlots bounds the concurrent reads of each shard.
type readSlots struct {
	slotCount int64
	// semaphores maps an ids.GroupID to a *semaphore.Weighted.
	semaphores sync.Map
}

// acquireSlot waits for one of group's slots. After timeout it returns without one, because the reads in the slots
// may be blocked by another shard's outage.
func (s *readSlots) acquireSlot(ctx context.Context, group ids.GroupID, timeout time.Duration) (release func()) {
	stored, _ := s.semaphores.LoadOrStore(group, semaphore.NewWeighted(s.slotCount))
	slots := stored.(*semaphore.Weighted)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if slots.Acquire(ctx, 1) != nil {
		return func() {}
	}
	return func() { slots.Release(1) }
}

// waitBeforeRead delays a read of inode that the leases could not answer. After each wait it calls checkLeases,
// and stops if that finds a lease. The caller must call release after its read, if any.
func (c *Client) waitBeforeRead(
	ctx context.Context, inode ids.Inode, isExpired bool, checkLeases func() (isLeased, isExpired bool),
) (release func()) {
	if c.router.HasCallCap(ctx) {
		return func() {} // It would keep the slots from other users while it waits.
	}
	isLeased := false
	if isExpired {
		start := time.Now()
		release = c.renewalSlots.acquireSlot(ctx, c.getShard(inode), maxRenewalWait)
		if isLeased, isExpired = checkLeases(); !isLeased && isExpired && time.Since(start) < maxRenewalWait {
			return release
		}
		release()
	}
	if isLeased || !c.isShardBusy(inode) {
		return func() {}
	}
	release = c.acquireReadSlot(ctx, inode)
	checkLeases()
	return release
}

func (c *Client) isShardBusy(inode ids.Inode) bool {
	return c.busyShards.contains(c.getShard(inode))
}

func (c *Client) acquireReadSlot(ctx context.Context, inode ids.Inode) (release func()) {
	if c.router.HasCallCap(ctx) {
		return func() {}
	}
	return c.readSlots.acquireSlot(ctx, c.getShard(inode), c.router.Timeout()/4)
}
