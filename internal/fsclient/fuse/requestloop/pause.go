package requestloop

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	pausePollInterval = 200 * time.Microsecond
	// stoppedReaderCount is added to Loop.readerCount, so that no worker becomes a reader.
	stoppedReaderCount = 1 << 20
)

// pause collects the requests that a paused loop has read.
type pause struct {
	isExempt func(Request) bool
	// isStopping is set once the readers must exit.
	isStopping atomic.Bool

	mu       sync.Mutex
	requests [][]byte
}

// isTreeRequest reports whether request can add, move or forget a node.
func isTreeRequest(request Request) bool {
	const opcodes uint64 = 1<<OpcodeLookup | 1<<OpcodeForget | 1<<OpcodeBatchForget | 1<<OpcodeSymlink |
		1<<OpcodeMknod | 1<<OpcodeMkdir | 1<<OpcodeUnlink | 1<<OpcodeRmdir | 1<<OpcodeRename | 1<<OpcodeRename2 |
		1<<OpcodeLink | 1<<OpcodeCreate | 1<<OpcodeStatFs
	return opcodes>>GetInput[fuse.InHeader](request).Opcode&1 != 0
}

// admitRequest reports whether the reader of request may serve it, and must then call finishRequest. Otherwise it
// keeps a copy, and reports whether the reader must exit.
func (l *Loop) admitRequest(request Request) (isAdmitted, mustExit bool) {
	isTree := isTreeRequest(request)
	if isTree {
		l.treeRequestCount.Add(1)
	}
	p := l.pause.Load()
	if p == nil || !p.isStopping.Load() && (!isTree || p.isExempt(request)) {
		return true, false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if l.pause.Load() != p {
		return true, false
	}
	l.finishRequest(request)
	p.requests = append(p.requests, slices.Clone(request))
	if mustExit = p.isStopping.Load(); mustExit {
		l.readerCount.Add(-1)
	}
	return false, mustExit
}

func (l *Loop) finishRequest(request Request) {
	if isTreeRequest(request) {
		l.treeRequestCount.Add(-1)
	}
}

// PauseOptions configures Pause.
type PauseOptions struct {
	// IsExempt selects the requests that those in progress may wait for. It must not block.
	IsExempt func(Request) bool
	// IsSettled reports whether the tree is constant apart from requests.
	IsSettled func() bool
	// CauseRequest makes the kernel queue a request, and may wait for the reply.
	CauseRequest func()
}

// Pause ends the reading, at an instant when no request can change the tree of nodes. Other requests may remain in
// progress. It returns those that are read but not served. Resume or End must follow, unless it fails.
func (l *Loop) Pause(ctx context.Context, options PauseOptions) ([][]byte, error) {
	p := &pause{isExempt: options.IsExempt}
	l.pause.Store(p)
	isSettled := func() bool { return l.treeRequestCount.Load() == 0 && options.IsSettled() }
	for !isSettled() && ctx.Err() == nil {
		time.Sleep(pausePollInterval)
	}
	p.isStopping.Store(true)
	// Only a request ends a read of the device.
	for range l.readerCount.Add(stoppedReaderCount) - stoppedReaderCount {
		go options.CauseRequest()
	}
	for l.readerCount.Load() > stoppedReaderCount || !isSettled() {
		if time.Sleep(pausePollInterval); ctx.Err() != nil {
			l.Resume()
			return nil, ctx.Err()
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.requests, nil
}

// Resume ends a pause, and serves its requests.
func (l *Loop) Resume() {
	p := l.pause.Load()
	p.mu.Lock()
	l.pause.Store(nil)
	l.readerCount.Add(-stoppedReaderCount)
	p.mu.Unlock()
	l.ServeRequests(p.requests)
	l.EnsureReader()
}

// ServeRequests serves requests that a paused loop has read, in the background.
func (l *Loop) ServeRequests(requests [][]byte) {
	for _, request := range requests {
		if isTreeRequest(request) {
			l.treeRequestCount.Add(1)
		}
		go func() {
			defer l.finishRequest(request)
			l.options.Serve(request)
		}()
	}
}

// End ends Context, as the end of the connection does for a loop that is not paused.
func (l *Loop) End() {
	l.startMutex.Lock()
	defer l.startMutex.Unlock()
	l.cancel()
}
