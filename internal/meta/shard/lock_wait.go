package shard

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	maxLockWait = 10 * time.Second
	// lockRecheckInterval bounds how long a waiter stays on a deposed leader.
	lockRecheckInterval = 250 * time.Millisecond
	// lockSignalCount is odd, because the inodes of one slot differ by multiples of 4,096.
	lockSignalCount = 251
)

// lockSignals wakes the calls that wait for a lock. Inodes share signals, so a
// waiter may wake in vain.
type lockSignals struct {
	mu       sync.Mutex
	channels [lockSignalCount]chan struct{}
}

// subscribe returns a channel that the next change of the inode's locks closes.
func (s *lockSignals) subscribe(inode ids.Inode) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	channel := &s.channels[inode%lockSignalCount]
	if *channel == nil {
		*channel = make(chan struct{})
	}
	return *channel
}

func (s *lockSignals) notify(inode ids.Inode) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if channel := &s.channels[inode%lockSignalCount]; *channel != nil {
		close(*channel)
		*channel = nil
	}
}

func (s *lockSignals) notifyAll() {
	for inode := range ids.Inode(lockSignalCount) {
		s.notify(inode)
	}
}

func (l *leader) testLock(ctx context.Context, request *namespacepb.TestLockRequest) (*namespacepb.TestLockResponse, error) {
	if err := namespace.ValidateLock(request.Lock); err != nil {
		return nil, err
	}
	inode := ids.Inode(request.Inode)
	deadline := time.Now().Add(min(time.Duration(request.WaitMs)*time.Millisecond, maxLockWait))
	for {
		changed := l.lockSignals.subscribe(inode)
		response, err := txn.Read(ctx, l.driver, func(reader namespace.Reader) (*namespacepb.TestLockResponse, error) {
			conflict, err := reader.FindLockConflict(inode, request.Lock)
			return &namespacepb.TestLockResponse{Conflict: conflict}, err
		})
		remaining := time.Until(deadline)
		if err != nil || response.Conflict == nil || remaining <= 0 {
			return response, err
		}
		select {
		case <-changed:
		case <-time.After(min(remaining, lockRecheckInterval)):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
