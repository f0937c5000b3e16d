package fuse

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// bufferedRequestBytes is the length from which go-fuse keeps a request's input buffer until the reply.
	bufferedRequestBytes = 128
	readOpcode           = 15

	gatePollInterval = time.Millisecond
	// notificationStallTime is the age at which a notification is assumed to wait for a queued request.
	notificationStallTime = 100 * time.Millisecond
)

// requestGate bounds the input buffers of the requests in progress, by leaving further requests in the kernel.
//
// The bound has one exception. A notification waits for the lock of a page, which a queued request may hold,
// and every admitted request may be waiting for that notification. The kernel has one queue, so the gate
// admits requests until the notification proceeds (journal/mount-memory.md).
type requestGate struct {
	maxBufferCount int64
	bufferCount    atomic.Int64
	notifications  table[*notification, struct{}]
}

// notification is a call to the kernel that locks pages of node.
type notification struct {
	node      *kernelNode
	startTime time.Time
}

// attachTo makes server wait for the gate before it allocates an input buffer. It must run before Serve.
// go-fuse has only a constant bound and no hook, so this reaches its unexported buffer pool.
func (g *requestGate) attachTo(server *fuse.Server, limits requestLimits) {
	g.maxBufferCount = int64(limits.totalBytes / limits.requestBytes)
	pool := getServerField[sync.Pool](server, "readPool")
	allocateBuffer := pool.New
	pool.New = func() any {
		for !g.isOpen() {
			time.Sleep(gatePollInterval)
		}
		return allocateBuffer()
	}
}

func (g *requestGate) isOpen() bool {
	if g.bufferCount.Load() < g.maxBufferCount {
		return true
	}
	for pending := range g.notifications.All {
		// An admitted READ, which an outage may delay for long, explains the wait and ends without the queue.
		if time.Since(pending.startTime) >= notificationStallTime && pending.node.readCount.Load() == 0 {
			return true
		}
	}
	return false
}

// countRequest records the start of r if delta is 1, and its end if delta is -1.
func (g *requestGate) countRequest(r *requestContext, delta int64) {
	if r.length >= bufferedRequestBytes {
		g.bufferCount.Add(delta)
	}
	if r.opcode == readOpcode {
		r.node.readCount.Add(delta)
	}
}
