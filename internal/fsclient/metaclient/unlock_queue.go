package metaclient

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// An outage of the metadata nodes expires no session, so a lock whose unlock
// timed out would last as long as the client. Such unlocks are repeated.

// maxQueuedUnlocks bounds the queue. A further lock lasts until the session ends.
const maxQueuedUnlocks = 1 << 16

type queuedUnlock struct {
	inode ids.Inode
	lock  *namespacepb.Lock
}

func (c *Client) queueUnlock(unlock queuedUnlock) {
	if c.queuedUnlocks.countCalls() >= maxQueuedUnlocks {
		return
	}
	c.queuedUnlocks.startCall(c.ctx, &unlock, func() error {
		c.queuedUnlockMutex.Lock()
		defer c.queuedUnlockMutex.Unlock()
		_, err := c.sendLock(c.ctx, unlock.inode, unlock.lock)
		return err
	})
}

// waitForQueuedUnlocks keeps an earlier unlock from ending the owner's next lock.
func (c *Client) waitForQueuedUnlocks(ctx context.Context, inode ids.Inode, lock *namespacepb.Lock) error {
	err := c.queuedUnlocks.waitForCalls(ctx, c.getBackgroundCallTimeout(), func(unlock *queuedUnlock) bool {
		return unlock.inode == inode && unlock.lock.Class == lock.Class && unlock.lock.Owner == lock.Owner
	})
	if err != nil {
		return fserr.New(fserr.Unavailable, "an earlier unlock of inode %d by owner %d is not answered: %v",
			inode, lock.Owner, err)
	}
	return nil
}
