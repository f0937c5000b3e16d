package rpc

import (
	"runtime"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
)

const (
	// From batchingCallCount calls in flight, saving system calls matters more
	// than the latency of one frame.
	batchingCallCount = 8
	// maxBatchBytes bounds the frames that share a TLS record.
	maxBatchBytes = 16 << 10
)

// frameBatch collects the small frames of a busy connection.
type frameBatch struct {
	sync.Mutex
	// frames is a bufpool buffer, or nil. The sender of its first frame writes it.
	frames []byte
}

// isBusy reports whether further frames are likely to follow immediately.
func (c *connection) isBusy() bool {
	return c.callCount.Load() >= batchingCallCount
}

func (c *connection) addToBatch(encoded []byte) (isAdded, isFirst bool) {
	c.batch.Lock()
	defer c.batch.Unlock()
	if len(c.batch.frames)+len(encoded) > maxBatchBytes {
		return false, false
	}
	if isFirst = c.batch.frames == nil; isFirst {
		c.batch.frames = bufpool.Get(maxBatchBytes)[:0]
	}
	c.batch.frames = append(c.batch.frames, encoded...)
	return true, isFirst
}

// writeBatch first lets the other runnable senders add their frames, which then
// share one encryption and one system call.
func (c *connection) writeBatch() error {
	runtime.Gosched()
	c.writeMutex.Lock()
	c.batch.Lock()
	frames := c.batch.frames
	c.batch.frames = nil
	c.batch.Unlock()
	defer bufpool.Put(frames)
	return c.writeAndUnlock(frames, nil)
}
