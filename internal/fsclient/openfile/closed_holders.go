package openfile

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A flock lock or an open file description lock ends at Close, which arrives after close(2) has
// returned. A non-blocking lock call must not report a conflict with such a lock.

// unlockTimeout bounds a non-blocking call's wait for the unlock of a Close that has begun.
const unlockTimeout = 2 * time.Second

// closedHolder is a lock owner whose handle lost a descriptor, perhaps its last, at flushTime.
type closedHolder struct {
	owner     lockOwner
	handle    *Handle
	flushTime time.Time
}

// ClosedHolders are lock owners of this client whose Close may be queued or running.
type ClosedHolders []closedHolder

// ListClosedHolders returns the closed holders whose locks may conflict with lock. It must precede the lock
// call, so that it includes a holder whose unlock completes between the shard's decision and its reply.
func (f *File) ListClosedHolders(lock *namespacepb.Lock) (holders ClosedHolders) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for owner, held := range f.locks {
		if held.handle == nil || owner.class != lock.Class || owner.id == lock.Owner {
			continue
		}
		if flushTime := held.handle.lockFlushTime.Load(); flushTime != nil {
			holders = append(holders, closedHolder{owner, held.handle, *flushTime})
		}
	}
	return holders
}

// WaitForRelease waits for the unlock of each holder whose Close begins within releaseTimeout of its
// Flush. It reports whether any holder has released its locks, so that the lock call should be repeated.
func (holders ClosedHolders) WaitForRelease(ctx context.Context) (isAnyReleased bool) {
	deadline := time.Now().Add(unlockTimeout)
	for _, holder := range holders {
		isReleased := func() bool { return holder.handle.file.getHeldLock(holder.owner) == nil }
		mayClose := func() bool {
			return holder.handle.isClosing.Load() || time.Since(holder.flushTime) < releaseTimeout
		}
		for !isReleased() && mayClose() && ctx.Err() == nil && time.Now().Before(deadline) {
			time.Sleep(releasePollInterval)
		}
		isAnyReleased = isAnyReleased || isReleased()
	}
	return isAnyReleased
}
