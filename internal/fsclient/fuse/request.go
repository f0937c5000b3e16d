package fuse

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// killCheckInterval is how often a blocked request checks whether its caller was killed.
// An exit can take one interval for the call, and one for each descriptor with unsaved bytes.
const killCheckInterval = 250 * time.Millisecond

// requestContext is the context of one request. It ends only if the caller is
// killed meanwhile, because the kernel does not let a thread die before the reply.
//
// FUSE's INTERRUPT cannot serve. It is sent once, for any signal, although a handled
// signal must not fail a call, and it is never sent for the close of an exiting thread.
type requestContext struct {
	context.Context
	metrics   *metrics
	opcode    uint32
	startTime time.Time
	// firstCheck is nil if the caller is unknown.
	firstCheck *time.Timer
	isFinished atomic.Bool
}

// beginRequest returns the context and the node of a request. The caller defers the context's finish.
func (fs *fileSystem) beginRequest(header *fuse.InHeader) (*requestContext, *node) {
	r := &requestContext{metrics: fs.metrics, opcode: header.Opcode, startTime: time.Now()}
	thread := procfs.ThreadID(header.Pid)
	r.Context = openfile.WithThreads(context.Background(), thread)
	if thread != 0 {
		var cancel context.CancelFunc
		r.Context, cancel = context.WithCancel(r.Context)
		r.firstCheck = time.AfterFunc(killCheckInterval, func() { r.cancelOnKill(thread, cancel) })
	}
	return r, fs.nodes.get(nodeID(header.NodeId))
}

func (r *requestContext) cancelOnKill(thread procfs.ThreadID, cancel context.CancelFunc) {
	for ; !r.isFinished.Load(); time.Sleep(killCheckInterval) {
		// Only read-ahead outlives its thread. The kernel repeats it for any other reader.
		if (procfs.HasExited(thread) || procfs.IsKilled(thread)) && !r.isFinished.Load() {
			cancel()
			return
		}
	}
}

// finish records the request's metrics. Work that it started in the background continues.
func (r *requestContext) finish() {
	if r.isFinished.Store(true); r.firstCheck != nil {
		r.firstCheck.Stop()
	}
	r.metrics.recordRequest(r.opcode, r.startTime)
}
