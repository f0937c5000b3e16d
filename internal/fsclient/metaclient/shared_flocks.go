package metaclient

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// HDF5 takes a shared flock at every open, so all jobs lock a popular reference. The shared flocks of
// one client on one file therefore form a group, for which the shard stores one lock. Only its first
// member's lock and its last member's unlock are logged. A further member confirms with one read that
// the group's lock is held, because the session may have expired.

// flockID names an open file description's lock.
type flockID struct {
	inode ids.Inode
	owner uint64
}

type flockGroup struct {
	// owner is random, so the unlock of one group cannot end the lock of its successor.
	owner     uint64
	session   ids.SessionID
	mayBeHeld atomic.Bool
	// flockTable.mutex guards memberCount.
	memberCount int
}

// flockTable has the flocks that a client may hold. The zero value is empty.
type flockTable struct {
	mutex sync.Mutex
	// holders has nil for a lock that the shard stores under its own owner.
	holders map[flockID]*flockGroup
	// openGroups has the group that a new shared lock on each file joins.
	openGroups map[ids.Inode]*flockGroup
	// runningCalls maps a flockID to a channel that is closed when its call returns.
	runningCalls sync.Map
}

// beginCall serializes the calls of the threads and processes that share a descriptor.
func (t *flockTable) beginCall(id flockID) (endCall func()) {
	ended := make(chan struct{})
	for {
		running, isRunning := t.runningCalls.LoadOrStore(id, ended)
		if !isRunning {
			return func() {
				t.runningCalls.Delete(id)
				close(ended)
			}
		}
		<-running.(chan struct{})
	}
}

// addHolder records id unless it is a holder already, and returns its group or nil.
func (t *flockTable) addHolder(id flockID, isShared bool, session ids.SessionID) (group *flockGroup, isNew bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.holders == nil {
		t.holders, t.openGroups = make(map[flockID]*flockGroup), make(map[ids.Inode]*flockGroup)
	}
	group, isHolder := t.holders[id]
	if !isHolder && isShared {
		if group = t.openGroups[id.inode]; group == nil || group.session != session {
			group = &flockGroup{owner: rand.Uint64(), session: session}
			t.openGroups[id.inode] = group
		}
		group.memberCount++
	}
	t.holders[id] = group
	return group, !isHolder
}

// removeHolder returns the group of id if that is now empty and must be unlocked.
func (t *flockTable) removeHolder(id flockID) *flockGroup {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	group := t.holders[id]
	if delete(t.holders, id); group == nil {
		return nil
	}
	if group.memberCount--; group.memberCount == 0 && t.openGroups[id.inode] == group {
		delete(t.openGroups, id.inode)
	}
	if group.memberCount > 0 || !group.mayBeHeld.Load() {
		return nil
	}
	return group
}

func (t *flockTable) isInGroup(id flockID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.holders[id] != nil
}

// setFlock is SetLock for a flock.
func (c *Client) setFlock(ctx context.Context, inode ids.Inode, lock *namespacepb.Lock) (Result, error) {
	id, isShared := flockID{inode, lock.Owner}, lock.Type == namespacepb.LockType_LOCK_TYPE_SHARED
	isUnlock := lock.Type == namespacepb.LockType_LOCK_TYPE_UNLOCK
	defer c.flocks.beginCall(id)()
	if !isShared && c.flocks.isInGroup(id) {
		var err error
		if !isUnlock {
			// An upgrade converts a shared lock under the member's own owner, which remains if it fails.
			own := lock.CloneVT()
			own.Type = namespacepb.LockType_LOCK_TYPE_SHARED
			_, err = c.setStoredLock(ctx, inode, own)
			defer c.flocks.addHolder(id, false, 0)
		}
		if err = cmp.Or(err, c.removeFlockHolder(ctx, id)); err != nil || isUnlock {
			return Result{Session: c.session.ID()}, err
		}
	}
	if isUnlock {
		c.flocks.removeHolder(id)
		return c.setStoredLock(ctx, inode, lock)
	}
	group, isNew := c.flocks.addHolder(id, isShared, c.session.ID())
	result, err := c.acquireFlock(ctx, inode, lock, group)
	if err != nil && isNew && !fserr.Is(err, fserr.Unavailable) {
		err = cmp.Or(c.removeFlockHolder(ctx, id), err)
	}
	return result, err
}

func (c *Client) removeFlockHolder(ctx context.Context, id flockID) error {
	group := c.flocks.removeHolder(id)
	if group == nil {
		return nil
	}
	_, err := c.setStoredLock(ctx, id.inode, &namespacepb.Lock{
		Owner: group.owner, Class: namespacepb.LockClass_LOCK_CLASS_FLOCK, Type: namespacepb.LockType_LOCK_TYPE_UNLOCK,
	})
	return err
}

// acquireFlock takes lock, or that of group if it is not nil.
func (c *Client) acquireFlock(
	ctx context.Context, inode ids.Inode, lock *namespacepb.Lock, group *flockGroup,
) (Result, error) {
	if group == nil {
		return c.setStoredLock(ctx, inode, lock)
	}
	lock = lock.CloneVT()
	lock.Session, lock.Owner = uint64(group.session), group.owner
	if group.mayBeHeld.Load() {
		epoch, request := c.session.GetEpoch(), &namespacepb.TestLockRequest{Inode: uint64(inode), Lock: lock}
		request.ConfirmsLock = true
		response, err := leaderclient.Call(ctx, c.router, c.getShard(inode), namespacepb.TestLock, request)
		if err != nil || response.State != nil {
			confirmed := &namespacepb.MutateResponse{State: response.GetState()}
			return Result{MutateResponse: confirmed, Epoch: epoch, Session: group.session}, err
		}
	}
	result, err := c.setStoredLock(ctx, inode, lock)
	if err == nil || fserr.Is(err, fserr.Unavailable) {
		group.mayBeHeld.Store(true)
	}
	return result, err
}
