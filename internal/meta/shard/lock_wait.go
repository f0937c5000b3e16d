package shard

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/lockqueue"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	maxLockWait = 10 * time.Second
	// leadershipCheckInterval bounds how long a waiter stays on a leader that has stepped down.
	leadershipCheckInterval = 250 * time.Millisecond
)

func (l *leader) testLock(
	ctx context.Context, request *namespacepb.TestLockRequest,
) (*namespacepb.TestLockResponse, error) {
	if request.CloseNotice != nil {
		l.closeNotices.RecordNotice(ids.Inode(request.Inode), request.CloseNotice)
		// A deposed leader must redirect the notice.
		return &namespacepb.TestLockResponse{}, l.ReadIndex(ctx)
	}
	if err := namespace.ValidateLock(request.Lock); err != nil {
		return nil, err
	}
	// Every state that the replica has after this was current at some instant of the call (N2). A
	// caller that will take the lock needs no such guarantee, because its SetLock decides.
	if request.WaitedMs == nil {
		if err := l.ReadIndex(ctx); err != nil {
			return nil, err
		}
	}
	if request.ConfirmsLock {
		return l.confirmLock(ids.Inode(request.Inode), request.Lock)
	}
	if request.WaitMs > 0 && l.waitForLock(ctx, request) {
		return &namespacepb.TestLockResponse{}, nil
	}
	// The notices are read first, because a client withdraws one after its unlock.
	response := new(namespacepb.TestLockResponse)
	if request.WaitedMs == nil {
		response.CloseNoticeIds = l.closeNotices.ListIDs(ids.Inode(request.Inode))
	}
	response.Conflict = l.FindLockConflict(ids.Inode(request.Inode), request.Lock)
	if response.Conflict == nil && request.WaitedMs != nil {
		// An older waiter is about to take the lock.
		response.Conflict = &namespacepb.Lock{Class: request.Lock.Class, Type: namespacepb.LockType_LOCK_TYPE_EXCLUSIVE}
	}
	return response, ctx.Err()
}

// confirmLock reads the inode first, so the lock was held when the inode had the returned state.
func (l *leader) confirmLock(inode ids.Inode, lock *namespacepb.Lock) (*namespacepb.TestLockResponse, error) {
	state, err := l.NewReader(l.group.GetDB()).IgnoreIntentsOf(inode).GetInode(inode)
	if err != nil || !l.IsLockHeld(inode, lock) {
		return &namespacepb.TestLockResponse{}, err
	}
	l.grantGrowth(state)
	return &namespacepb.TestLockResponse{State: state}, nil
}

// waitForLock reports whether the lock became available to the caller within its wait.
func (l *leader) waitForLock(ctx context.Context, request *namespacepb.TestLockRequest) bool {
	ctx, cancel := context.WithTimeout(ctx, min(time.Duration(request.WaitMs)*time.Millisecond, maxLockWait))
	defer cancel()
	waiter := &lockqueue.Waiter{
		Inode: ids.Inode(request.Inode), Lock: request.Lock, TakesLock: request.WaitedMs != nil,
		Since: time.Now().Add(-time.Duration(request.GetWaitedMs()) * time.Millisecond),
	}
	woken, ticks := l.lockQueues.AddWaiter(waiter), time.Tick(leadershipCheckInterval)
	for {
		select {
		case <-woken:
		case <-ctx.Done():
		case <-ticks:
			if l.leader.Load() == l {
				continue
			}
		}
		return l.lockQueues.RemoveWaiter(waiter)
	}
}
