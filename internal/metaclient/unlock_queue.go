package metaclient

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base"
	"github.com/vulcan-fs/vulcan/internal/fserr"
	"github.com/vulcan-fs/vulcan/internal/proto/namespacepb"
)

// An outage of the metadata nodes expires no session, so a lock whose unlock
// timed out would last as long as the client. One goroutine repeats such unlocks.

// maxQueuedUnlocks bounds the queue. A further lock lasts until the session ends.
const maxQueuedUnlocks = 1 << 16

type queuedUnlock struct {
	inode base.Inode
	lock  *namespacepb.Lock
}

func (c *Client) queueUnlock(unlock queuedUnlock) {
	c.queuedUnlocks.Update(func(queue []queuedUnlock) []queuedUnlock {
		if len(queue) >= maxQueuedUnlocks {
			return queue
		}
		return append(queue, unlock)
	})
}

// repeatUnlocks empties the queue whenever it has entries, until ctx ends.
func (c *Client) repeatUnlocks(ctx context.Context) {
	for ctx.Err() == nil {
		queue, err := c.queuedUnlocks.WaitUntil(ctx, func(queue []queuedUnlock) bool { return len(queue) > 0 })
		if err != nil {
			return
		}
		_, err = c.sendLock(ctx, queue[0].inode, queue[0].lock)
		c.queuedUnlocks.Update(func(queue []queuedUnlock) []queuedUnlock {
			if fserr.Is(err, fserr.Unavailable) {
				queue = append(queue, queue[0])
			}
			return queue[1:]
		})
	}
}

// waitForQueuedUnlocks keeps an earlier unlock from ending the owner's next lock.
func (c *Client) waitForQueuedUnlocks(ctx context.Context, inode base.Inode, lock *namespacepb.Lock) error {
	ctx, cancel := context.WithTimeout(ctx, c.router.Timeout())
	defer cancel()
	_, err := c.queuedUnlocks.WaitUntil(ctx, func(queue []queuedUnlock) bool {
		return !slices.ContainsFunc(queue, func(unlock queuedUnlock) bool {
			return unlock.inode == inode && unlock.lock.Class == lock.Class && unlock.lock.Owner == lock.Owner
		})
	})
	if err != nil {
		return fserr.New(fserr.Unavailable, "an earlier unlock of inode %d by owner %d is not answered: %v", inode, lock.Owner, err)
	}
	return nil
}
