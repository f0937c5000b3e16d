package blockclient

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
)

// blockCopy reads a stored block and puts it again, for a restoration or a stamp.
type blockCopy struct {
	whole block.Range
	// hasHolder is set if a node has just shown a copy.
	hasHolder bool
	// copyCached is nil, or like CopyRequest.CopyCachedBlock.
	copyCached func(block.Range) []byte
	fetch      func(context.Context, block.Range) ([]byte, error)
	put        func(data []byte) error
}

// copyBuffers bounds the memory of all blockCopy operations of a client. The failure of one node makes every save of
// a large file start them at once.
type copyBuffers struct {
	bytes   *fairqueue.Semaphore
	timeout time.Duration
	// lastTimeout describes the last put if it has timed out, and is otherwise nil.
	lastTimeout atomic.Pointer[putTimeout]
}

type putTimeout struct {
	time time.Time
	err  error
}

func newCopyBuffers(getWeights func() *fairqueue.Weights, timeout time.Duration) *copyBuffers {
	return &copyBuffers{
		bytes: fairqueue.NewSemaphore(fairqueue.SemaphoreOptions{GetWeights: getWeights}), timeout: timeout,
	}
}

// acquireBytes fails if it has waited for the whole timeout behind a put that has timed out. Otherwise each operation
// in the queue would add a timeout to the wait of the next.
func (b *copyBuffers) acquireBytes(ctx context.Context, byteCount int64) error {
	startTime := time.Now()
	b.bytes.SetSize(memorybudget.GetCopyBytes())
	if err := b.bytes.Acquire(ctx, byteCount); err != nil {
		return err
	}
	if last := b.lastTimeout.Load(); last != nil && last.time.Sub(startTime) >= b.timeout {
		b.bytes.Release(byteCount)
		return last.err
	}
	return nil
}

// runCopy waits for the memory of the block, and then reads and puts it.
func (b *copyBuffers) runCopy(ctx context.Context, job blockCopy) (err error) {
	byteCount := int64(job.whole.Length)
	// A block whose nodes are all down must not hold the memory that available blocks need.
	needsHolder := !job.hasHolder && byteCount > block.GroupSize
	if needsHolder && job.copyCached == nil {
		if err := job.waitForHolder(ctx); err != nil {
			return err
		}
	}
	if err := b.acquireBytes(ctx, byteCount); err != nil {
		return err
	}
	var data []byte
	if job.copyCached != nil {
		if data = job.copyCached(job.whole); data == nil && needsHolder {
			b.bytes.Release(byteCount)
			job.copyCached = nil
			return b.runCopy(ctx, job)
		}
	}
	defer b.bytes.Release(byteCount)
	if data == nil {
		if data, err = job.fetch(ctx, job.whole); err != nil {
			return err
		}
	}
	defer bufpool.Put(data)
	startTime := time.Now()
	if err = job.put(data); err == nil {
		b.lastTimeout.Store(nil)
	} else if ctx.Err() == nil && isTimeout(err, startTime.Add(b.timeout)) {
		b.lastTimeout.Store(&putTimeout{time.Now(), err})
	}
	return err
}

// waitForHolder reads the first group of the block.
func (job blockCopy) waitForHolder(ctx context.Context) error {
	part := job.whole
	part.Length = block.GroupSize
	data, err := job.fetch(ctx, part)
	bufpool.Put(data)
	if errors.Is(err, block.ErrHot) || fserr.Is(err, fserr.Corrupt) {
		return nil // A read of the whole block needs no hash tree.
	}
	return err
}

// isTimeout reports whether err has ended an operation that waited for nodes or space until deadline.
func isTimeout(err error, deadline time.Time) bool {
	return fserr.Is(err, fserr.Unavailable) || fserr.Is(err, fserr.NoSpace) && !time.Now().Before(deadline)
}
