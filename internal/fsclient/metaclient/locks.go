package metaclient

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// lockPollWait bounds how long a lock waiter stays on a leader that has failed.
	lockPollWait = time.Second
	// maxLockPolls leaves a connection's other calls, such as the holders' commits and unlocks, half its capacity.
	// Further waiters take turns.
	maxLockPolls = 2048
	// closePollWait is how often a lock call checks whether the close notices that it waits for have ended.
	closePollWait = 25 * time.Millisecond
)

// SetLock takes, converts or releases a lock, and fails with EAGAIN on a
// conflict. The lock lasts as long as Result.Session, and the result has the
// newest version of the file (F6).
//
// The cancellation of ctx is ignored, because it could leave a lock that the
// caller does not know of. A lock that fails with Unavailable may be held, so the
// caller must unlock it. An unlock that fails so is repeated in the background.
func (c *Client) SetLock(ctx context.Context, inode ids.Inode, lock *namespacepb.Lock) (Result, error) {
	ctx = context.WithoutCancel(ctx)
	if lock.Class == namespacepb.LockClass_LOCK_CLASS_FLOCK {
		return c.setFlock(ctx, inode, lock)
	}
	return c.setStoredLock(ctx, inode, lock)
}

// setStoredLock changes what the shard stores under the owner of lock.
func (c *Client) setStoredLock(ctx context.Context, inode ids.Inode, lock *namespacepb.Lock) (Result, error) {
	isUnlock := lock.Type == namespacepb.LockType_LOCK_TYPE_UNLOCK
	if !isUnlock {
		if err := c.waitForQueuedUnlocks(ctx, inode, lock); err != nil {
			return Result{}, err
		}
	}
	result, err := c.sendLock(ctx, inode, lock)
	if isUnlock && fserr.Is(err, fserr.Unavailable) {
		c.queueUnlock(queuedUnlock{inode, lock})
	}
	return result, err
}

func (c *Client) sendLock(ctx context.Context, inode ids.Inode, lock *namespacepb.Lock) (Result, error) {
	operation := &namespacepb.MutateRequest_SetLock{SetLock: &namespacepb.SetLock{Inode: uint64(inode), Lock: lock}}
	return c.mutate(ctx, &namespacepb.MutateRequest{Operation: operation})
}

// WaitLock is SetLock that waits for conflicting locks to end. If ctx ends
// first, it fails with EINTR and has not taken the lock.
func (c *Client) WaitLock(ctx context.Context, inode ids.Inode, lock *namespacepb.Lock) (Result, error) {
	for start := time.Now(); ; {
		result, err := c.SetLock(ctx, inode, lock)
		if !errors.Is(err, syscall.EAGAIN) {
			return result, err
		}
		for hasConflict := true; hasConflict; {
			if c.lockPolls.Acquire(ctx, 1) != nil {
				return Result{}, syscall.EINTR
			}
			response, err := c.testLock(ctx, inode, lock, lockPollWait, new(uint64(time.Since(start).Milliseconds())))
			c.lockPolls.Release(1)
			if ctx.Err() != nil {
				return Result{}, syscall.EINTR
			}
			if err != nil {
				return Result{}, err
			}
			hasConflict = response.Conflict != nil
		}
	}
}

// GetConflictingLock returns a lock that conflicts with lock, or nil (F_GETLK).
func (c *Client) GetConflictingLock(
	ctx context.Context, inode ids.Inode, lock *namespacepb.Lock,
) (*namespacepb.Lock, error) {
	return c.GetLastingConflict(ctx, inode, lock, 0)
}

// GetLastingConflict is GetConflictingLock that first waits up to wait for the conflicts to end.
func (c *Client) GetLastingConflict(
	ctx context.Context, inode ids.Inode, lock *namespacepb.Lock, wait time.Duration,
) (*namespacepb.Lock, error) {
	response, err := c.testLock(ctx, inode, lock, wait, nil)
	return response.GetConflict(), err
}

// GetConflictAfterCloses is GetLastingConflict that also waits for the close notices which the file has
// after wait. It thus ignores a lock whose last descriptor was closed before the call.
func (c *Client) GetConflictAfterCloses(
	ctx context.Context, inode ids.Inode, lock *namespacepb.Lock, wait time.Duration,
) (*namespacepb.Lock, error) {
	response, err := c.testLock(ctx, inode, lock, wait, nil)
	awaitedIDs, deadline := response.GetCloseNoticeIds(), time.Now().Add(namespacepb.CloseNoticeTimeout)
	isAwaited := func(id uint64) bool { return slices.Contains(awaitedIDs, id) }
	for response.GetConflict() != nil && slices.ContainsFunc(response.CloseNoticeIds, isAwaited) &&
		time.Now().Before(deadline) {
		response, err = c.testLock(ctx, inode, lock, closePollWait, nil)
	}
	return response.GetConflict(), err
}

// SendCloseNotice adds, repeats or withdraws the namespacepb.CloseNotice with id, which must not be 0.
func (c *Client) SendCloseNotice(ctx context.Context, inode ids.Inode, id uint64, isWithdrawn bool) error {
	request := &namespacepb.TestLockRequest{
		Inode: uint64(inode), CloseNotice: &namespacepb.CloseNotice{Id: id, IsWithdrawn: isWithdrawn},
	}
	_, err := leaderclient.Call(ctx, c.router, c.getShard(inode), namespacepb.TestLock, request)
	return err
}

func (c *Client) testLock(
	ctx context.Context, inode ids.Inode, lock *namespacepb.Lock, wait time.Duration, waitedMs *uint64,
) (*namespacepb.TestLockResponse, error) {
	request := &namespacepb.TestLockRequest{
		Inode: uint64(inode), Lock: lock.CloneVT(), WaitMs: uint32(wait.Milliseconds()),
	}
	request.Lock.Session, request.WaitedMs = uint64(c.session.ID()), waitedMs
	return leaderclient.CallLongPoll(ctx, c.router, c.getShard(inode), namespacepb.TestLock, request, wait)
}
