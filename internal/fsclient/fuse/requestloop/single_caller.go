package requestloop

import (
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// A thread sends a request for each path component, each a few microseconds after the previous reply. While
// only one thread uses the mount, one worker therefore serves it and polls for its next request. The kernel then
// has no reader to wake. Concurrent callers gain more from parallel workers, which do not poll.

const (
	// minRunLength is the number of consecutive requests after which a thread counts as the only caller.
	minRunLength = 8
	// pollTimeout is about what it costs to sleep and be woken in a virtual machine.
	pollTimeout = 60 * time.Microsecond
	// idlePollTimeout replaces it while a CPU is idle. It covers what an interpreter computes between two calls.
	idlePollTimeout = time.Millisecond
	// A poll that times out adds missPenalty, and any other subtracts 1. At maxPenalty the caller is slow or the
	// CPUs are busy, and the next backoffRequestCount requests of the thread are served without polling.
	missPenalty         = 2
	maxPenalty          = 12
	backoffRequestCount = 256
	// maxSerialBytes is below the kernel's read-ahead, whose requests are concurrent although they name one thread.
	maxSerialBytes = 96 << 10
	// stallTimeout is the time without a new request after which the worker is assumed to be blocked.
	stallTimeout = time.Millisecond
)

// singleCaller detects that one thread sends all requests. A race between workers only delays that.
type singleCaller struct {
	thread atomic.Uint32
	// runLength counts the consecutive requests of thread, up to minRunLength. It is negative during a backoff.
	runLength, penalty atomic.Int32

	serialCount atomic.Uint64
	isWatched   atomic.Bool
}

// recordRequest reports whether request is serial: no other is expected before its reply.
func (c *singleCaller) recordRequest(request Request) (isSerial bool) {
	header := GetInput[fuse.InHeader](request)
	switch {
	case header.Pid == 0: // RELEASE and FORGET name no thread.
	case header.Pid != c.thread.Load():
		c.thread.Store(header.Pid)
		c.runLength.Store(1)
	case c.runLength.Load() < minRunLength:
		c.runLength.Add(1)
	}
	return c.isAlone() && len(request) <= maxSerialBytes &&
		(header.Opcode != OpcodeRead || GetInput[fuse.ReadIn](request).Size <= maxSerialBytes)
}

// isAlone reports whether one thread has sent all recent requests.
func (c *singleCaller) isAlone() bool { return c.runLength.Load() >= minRunLength }

// watchForStall makes sure that l gets a reader once serial requests stop arriving.
func (c *singleCaller) watchForStall(l *Loop) {
	if c.serialCount.Add(1); c.isWatched.Swap(true) {
		return
	}
	go func() {
		for previousCount := uint64(0); previousCount != c.serialCount.Load(); time.Sleep(stallTimeout) {
			previousCount = c.serialCount.Load()
		}
		// In this order, a worker that found isWatched set has already stopped counting as a reader.
		c.isWatched.Store(false)
		l.EnsureReader()
	}()
}

// pollUntilReadable reports whether queue has become readable within timeout.
func pollUntilReadable(queue Queue, timeout time.Duration) bool {
	isReadable := queue.IsReadable()
	for start := time.Now(); !isReadable && time.Since(start) < timeout; {
		isReadable = queue.IsReadable()
	}
	return isReadable
}

// pollQueue returns when queue is readable, or after a timeout. hasIdleCPU may be nil.
func (c *singleCaller) pollQueue(queue Queue, hasIdleCPU func() bool) {
	isReadable := pollUntilReadable(queue, pollTimeout) ||
		hasIdleCPU != nil && hasIdleCPU() && pollUntilReadable(queue, idlePollTimeout-pollTimeout)
	if isReadable {
		c.penalty.Store(max(c.penalty.Load()-1, 0))
	} else if c.penalty.Add(missPenalty) >= maxPenalty {
		c.penalty.Store(maxPenalty / 2)
		c.runLength.Store(minRunLength - backoffRequestCount)
	}
}
