package metaclient

import (
	"context"
	"math"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// GetStoredOwner returns the owner under which the shard stores lock, which this client holds.
func (c *Client) GetStoredOwner(inode ids.Inode, lock *namespacepb.Lock) uint64 {
	c.flocks.mutex.Lock()
	defer c.flocks.mutex.Unlock()
	group := c.flocks.holders[flockID{inode, lock.Owner}]
	if group == nil || lock.Class != namespacepb.LockClass_LOCK_CLASS_FLOCK {
		return lock.Owner
	}
	return group.owner
}

// HasLock reports whether the shard stores any lock of class under session and owner.
func (c *Client) HasLock(
	ctx context.Context, inode ids.Inode, class namespacepb.LockClass, session ids.SessionID, owner uint64,
) (bool, error) {
	for _, lockType := range []namespacepb.LockType{
		namespacepb.LockType_LOCK_TYPE_EXCLUSIVE, namespacepb.LockType_LOCK_TYPE_SHARED,
		namespacepb.LockType_LOCK_TYPE_EXCLUSIVE, // The owner may have upgraded its lock between the first two calls.
	} {
		lock := &namespacepb.Lock{
			Session: uint64(session), Owner: owner, Class: class, Type: lockType, End: math.MaxInt64,
		}
		request := &namespacepb.TestLockRequest{Inode: uint64(inode), Lock: lock, ConfirmsLock: true}
		response, err := leaderclient.Call(ctx, c.router, c.getShard(inode), namespacepb.TestLock, request)
		if err != nil || response.State != nil {
			return err == nil, err
		}
	}
	return false, nil
}
