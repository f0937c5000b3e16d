// Package requestloop reads FUSE requests and schedules their handlers.
//
// A worker is a goroutine that serves each request that it has read. It counts as a reader
// while it waits for one. A handler may wait for a request that is still in the kernel's queue,
// so a blocked handler always leaves a reader: a worker starts another one before it serves a
// request if few remain or, for a single caller, at most two stallTimeout later.
//
// Waking a thread costs more than serving most requests (journal/request-loop.md).
package requestloop

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// MaxReaderCount bounds the workers that wait for a request, but not those that serve one.
	MaxReaderCount = 4
	// One reader cannot keep up with concurrent callers. A worker therefore starts another before a request if fewer
	// than minServingReaderCount remain, and before it blocks if fewer than minBlockingReaderCount do.
	minServingReaderCount  = 2
	minBlockingReaderCount = 3
	// BufferedRequestBytes is the length from which a request occupies an input buffer until its reply.
	BufferedRequestBytes = 128

	// maxIdleWorkerCount bounds the workers that are kept for their grown stacks.
	maxIdleWorkerCount = 32
	readRetryDelay     = 100 * time.Millisecond
)

// Queue is the kernel's queue of requests.
type Queue interface {
	// Read waits for one request. It fails with ENODEV once the connection has ended.
	Read(buffer []byte) (int, error)
	// IsReadable reports whether Read would return immediately.
	IsReadable() bool
}

// Options configures a Loop. All fields but TryServe and HasIdleCPU are required.
type Options struct {
	Queue Queue
	// AllocateBuffer returns an input buffer for the largest WRITE. While it blocks, requests stay in the kernel.
	AllocateBuffer func() []byte
	// MinReadBytes is the length of the largest other request. The kernel fails one that does not fit the read.
	MinReadBytes int
	// Serve sends the reply to a request, which it must not reference afterwards.
	Serve func(Request)
	// TryServe precedes Serve, and reports whether it has replied. It must not block, so its worker remains a reader.
	TryServe func(Request) bool
	// HasIdleCPU reports whether polling would take CPU time from no other thread.
	HasIdleCPU func() bool
	Logger     *slog.Logger
}

// Request is one message from the kernel.
type Request []byte

// GetInput returns the structure of <linux/fuse.h> with which request begins.
func GetInput[Input any](request Request) *Input {
	var input *Input
	_ = request[unsafe.Sizeof(*input)-1]
	return (*Input)(unsafe.Pointer(&request[0]))
}

// Loop serves one FUSE connection.
type Loop struct {
	options Options
	ctx     context.Context
	cancel  context.CancelFunc
	// These hold values of type *[]byte. Those of readBuffers have MinReadBytes, and are in use only during a read.
	buffers, readBuffers sync.Pool
	caller               singleCaller
	// pause is nil except from Pause to Resume. treeRequestCount counts those in progress; see isTreeRequest.
	pause            atomic.Pointer[pause]
	treeRequestCount atomic.Int32

	// readerCount includes the workers that were started or woken and do not run yet.
	readerCount, idleCount atomic.Int32
	wakeups                chan struct{}
	// startMutex orders the start of a worker before the end of ctx.
	startMutex sync.Mutex
	workers    sync.WaitGroup
}

// New returns a loop that has not read any request.
func New(options Options) *Loop {
	l := &Loop{options: options, wakeups: make(chan struct{})}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.buffers.New = func() any { return new(options.AllocateBuffer()) }
	l.readBuffers.New = func() any { return new(make([]byte, options.MinReadBytes)) }
	return l
}

// Context returns a context that ends with the connection.
func (l *Loop) Context() context.Context { return l.ctx }

// Run returns when the connection has ended and all handlers have returned.
func (l *Loop) Run() {
	l.EnsureReader()
	<-l.ctx.Done()
	l.workers.Wait()
}

// EnsureReader starts a reader if there are too few. A handler calls it before it blocks, so that
// other requests need not wait for stallTimeout.
func (l *Loop) EnsureReader() {
	if l.caller.isAlone() {
		l.startReader(1)
	} else {
		l.startReader(minBlockingReaderCount)
	}
}

// startReader starts one reader, unless there are minCount.
func (l *Loop) startReader(minCount int32) {
	if !l.addReader(minCount) {
		return
	}
	select {
	case l.wakeups <- struct{}{}:
	default:
		l.startMutex.Lock()
		defer l.startMutex.Unlock()
		if l.ctx.Err() == nil {
			l.workers.Go(l.runWorker)
		}
	}
}

// addReader increments readerCount, unless that has reached maxCount.
func (l *Loop) addReader(maxCount int32) bool {
	for count := l.readerCount.Load(); count < maxCount; count = l.readerCount.Load() {
		if l.readerCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

func (l *Loop) runWorker() {
	smallBuffer := make([]byte, BufferedRequestBytes)
	for {
		request, buffer := l.readRequest(smallBuffer)
		if request == nil {
			l.End()
			return
		}
		if isAdmitted, mustExit := l.admitRequest(request); mustExit {
			return
		} else if !isAdmitted {
			continue
		}
		isSerial := l.caller.recordRequest(request)
		if buffer == nil && l.options.TryServe != nil && l.options.TryServe(request) {
			l.finishRequest(request)
			if isSerial && l.readerCount.Load() == 1 {
				l.caller.pollQueue(l.options.Queue, l.options.HasIdleCPU)
			}
			continue
		}
		l.readerCount.Add(-1)
		if isSerial {
			l.caller.watchForStall(l)
		} else if !isForget(request) {
			l.startReader(minServingReaderCount)
		}
		l.options.Serve(request)
		if l.finishRequest(request); buffer != nil {
			l.buffers.Put(buffer)
		}

		switch {
		case isSerial && l.addReader(1):
			l.caller.pollQueue(l.options.Queue, l.options.HasIdleCPU)
		case !isSerial && l.addReader(MaxReaderCount):
		case !l.waitForWakeup():
			return
		}
	}
}

// isForget reports whether request is a FORGET, whose handler must not block. No caller waits for
// these, so the kernel could start any number of workers with them.
func isForget(request Request) bool {
	opcode := GetInput[fuse.InHeader](request).Opcode
	return opcode == OpcodeForget || opcode == OpcodeBatchForget
}

// readRequest returns nil at the end of the connection. If buffer is nil, the request is in smallBuffer.
func (l *Loop) readRequest(smallBuffer []byte) (_ Request, buffer *[]byte) {
	buffer = l.buffers.Get().(*[]byte)
	for {
		request, err := l.readIntoBuffer(*buffer)
		switch {
		case err == nil && len(request) >= BufferedRequestBytes:
			return request, buffer
		case err == nil:
			length := copy(smallBuffer, request)
			l.buffers.Put(buffer)
			return smallBuffer[:length], nil
		case errors.Is(err, syscall.ENODEV):
			return nil, nil
		case !errors.Is(err, syscall.EINTR):
			l.options.Logger.Error("cannot read a FUSE request", "error", err)
			time.Sleep(readRetryDelay)
		}
	}
}

// readIntoBuffer returns the next request, which is in buffer unless it is longer.
func (l *Loop) readIntoBuffer(buffer []byte) (Request, error) {
	if len(buffer) >= l.options.MinReadBytes {
		length, err := l.options.Queue.Read(buffer)
		return buffer[:max(length, 0)], err
	}
	readBuffer := l.readBuffers.Get().(*[]byte)
	defer l.readBuffers.Put(readBuffer)
	request, err := l.readIntoBuffer(*readBuffer)
	return append(buffer[:0], request...), err
}

// waitForWakeup returns true when the worker has become a reader again, or false if it must exit.
func (l *Loop) waitForWakeup() bool {
	defer l.idleCount.Add(-1)
	if l.idleCount.Add(1) > maxIdleWorkerCount {
		return false
	}
	select {
	case <-l.wakeups:
		return true
	case <-l.ctx.Done():
		return false
	}
}
