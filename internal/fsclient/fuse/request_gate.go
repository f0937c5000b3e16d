package fuse

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/requestloop"
)

const (
	// requestHeaderBytes exceeds the headers that precede the data of a request.
	requestHeaderBytes = 4 << 10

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
	limits        requestLimits
	bufferCount   atomic.Int64
	notifications table[*notification, struct{}]
	// currentBytes, if not 0, replaces limits.totalBytes after a change of the memory limit.
	currentBytes atomic.Int64
}

// notification is a call to the kernel that locks pages of node.
type notification struct {
	node      *kernelNode
	startTime time.Time
}

// allocateBuffer returns a new input buffer once the gate is open.
func (g *requestGate) allocateBuffer() []byte {
	for !g.isOpen() {
		time.Sleep(gatePollInterval)
	}
	return make([]byte, requestHeaderBytes+g.limits.requestBytes)
}

func (g *requestGate) isOpen() bool {
	totalBytes := cmp.Or(g.currentBytes.Load(), int64(g.limits.totalBytes))
	if g.bufferCount.Load() < totalBytes/int64(g.limits.requestBytes) {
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
	if r.length >= requestloop.BufferedRequestBytes {
		g.bufferCount.Add(delta)
	}
	if r.opcode == requestloop.OpcodeRead {
		r.node.readCount.Add(delta)
	}
}
