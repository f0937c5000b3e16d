package fuse

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// readAheadStallTime is how long no read-ahead must have ended before further ones are refused.
const readAheadStallTime = time.Second

// readAheadLimiter bounds the reply buffers of the kernel's read-ahead. The kernel's own limit on background
// requests cannot do that, because all files and every RELEASE would queue behind reads that wait out an outage.
//
// After a refused read-ahead, the kernel reads each folio that a caller needs with a synchronous request.
type readAheadLimiter struct {
	freeBytes *memorybudget.Semaphore
	// progressTime is when the last read-ahead was admitted.
	progressTime atomic.Pointer[time.Time]

	mu sync.Mutex
	// refusedRanges is what the present stall has refused. A folio may have several pages, and the
	// synchronous request for it, whose failure would reach the caller, looks like read-ahead.
	refusedRanges map[uint64]filedata.RangeSet
	refusalTime   time.Time
}

func newReadAheadLimiter(limitBytes int) *readAheadLimiter {
	l := &readAheadLimiter{
		freeBytes: memorybudget.NewSemaphore(int64(limitBytes)), refusedRanges: make(map[uint64]filedata.RangeSet),
	}
	l.progressTime.Store(new(time.Now()))
	return l
}

// admitRead returns the function that ends the READ input, or nil to refuse it. It calls beforeWait if it blocks.
func (l *readAheadLimiter) admitRead(input *fuse.ReadIn, beforeWait func()) (finish func()) {
	if input.ReadFlags&fuse.READ_LOCKOWNER != 0 || int(input.Size) <= os.Getpagesize() {
		return func() {}
	}
	byteCount := int64(input.Size)
	for isAdmitted := l.freeBytes.TryAcquire(byteCount); !isAdmitted; {
		deadline := l.progressTime.Load().Add(readAheadStallTime)
		if !time.Now().Before(deadline) {
			if l.recordRefusal(input) {
				return nil
			}
			return func() {}
		}
		beforeWait()
		ctx, cancel := context.WithDeadline(
			fairqueue.WithUser(context.Background(), fairqueue.NewUser(input.Uid)), deadline)
		isAdmitted = l.freeBytes.Acquire(ctx, byteCount) == nil
		cancel()
	}
	l.progressTime.Store(new(time.Now()))
	return func() { l.freeBytes.Release(byteCount) }
}

// recordRefusal returns false if input may repeat a part of a refused request.
func (l *readAheadLimiter) recordRefusal(input *fuse.ReadIn) bool {
	const refusalRetention = time.Hour
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.refusalTime) > refusalRetention {
		clear(l.refusedRanges)
	}
	ranges, start, end := l.refusedRanges[input.NodeId], int64(input.Offset), int64(input.Offset)+int64(input.Size)
	if ranges.Contains(start, end) {
		return false
	}
	ranges.Add(start, end)
	l.refusedRanges[input.NodeId], l.refusalTime = ranges, time.Now()
	return true
}
