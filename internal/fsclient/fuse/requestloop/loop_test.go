package requestloop

import (
	"bytes"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

// fakeQueue ends the connection when requests is closed. It must be used in a synctest bubble.
type fakeQueue struct {
	requests  chan Request
	pollCount atomic.Int64
	// waiterCount counts the calls of Read in progress.
	waiterCount atomic.Int64
	hasIdleCPU  atomic.Bool
}

func (q *fakeQueue) Read(buffer []byte) (int, error) {
	q.waiterCount.Add(1)
	defer q.waiterCount.Add(-1)
	request, isOpen := <-q.requests
	if !isOpen {
		return 0, syscall.ENODEV
	}
	return copy(buffer, request), nil
}

func (q *fakeQueue) IsReadable() bool {
	q.pollCount.Add(1)
	time.Sleep(pollTimeout / 4)
	return len(q.requests) > 0
}

func newRequest(thread uint32, length int, fill byte) Request {
	request := Request(bytes.Repeat([]byte{fill}, length))
	*GetInput[fuse.InHeader](request) = fuse.InHeader{Opcode: 1, Caller: fuse.Caller{Pid: thread}}
	return request
}

// sendRequests sends count requests of thread, interval apart.
func (q *fakeQueue) sendRequests(thread uint32, count int, interval time.Duration) {
	for range count {
		q.requests <- newRequest(thread, 64, 0)
		time.Sleep(interval)
	}
}

// startLoop runs a loop until the test ends. synctest then checks that all its goroutines exit.
func startLoop(t *testing.T, serve func(*Loop, Request)) *fakeQueue {
	queue := &fakeQueue{requests: make(chan Request, 1)}
	var loop *Loop
	loop = New(Options{
		Queue: queue, Logger: slog.Default(), AllocateBuffer: func() []byte { return make([]byte, 1024) },
		Serve: func(request Request) { serve(loop, request) }, HasIdleCPU: queue.hasIdleCPU.Load,
	})
	var running sync.WaitGroup
	running.Go(loop.Run)
	t.Cleanup(func() {
		close(queue.requests)
		running.Wait()
		time.Sleep(2 * stallTimeout)
	})
	return queue
}

func TestBlockedHandlersKeepTheirRequestsAndLeaveAReader(t *testing.T) {
	const requestCount = 3 * maxIdleWorkerCount
	for _, threadCount := range []int{1, 5} {
		synctest.Test(t, func(t *testing.T) {
			release, served := make(chan struct{}), make(chan Request)
			queue := startLoop(t, func(_ *Loop, request Request) {
				<-release
				served <- bytes.Clone(request)
			})
			var expected, actual []Request
			for index := range requestCount {
				expected = append(expected, newRequest(uint32(1+index%threadCount), 64+2*index, byte(index)))
				queue.requests <- expected[index]
				time.Sleep(2 * stallTimeout)
				synctest.Wait()
				require.Empty(t, queue.requests)
			}
			close(release)
			for range requestCount {
				actual = append(actual, <-served)
			}
			require.ElementsMatch(t, expected, actual)
		})
	}
}

func TestHandlerThatCallsEnsureReaderDelaysNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := startLoop(t, func(loop *Loop, _ Request) {
			loop.EnsureReader()
			<-loop.Context().Done()
		})
		start := time.Now()
		queue.sendRequests(1, 3*minRunLength, 0)
		require.Zero(t, time.Since(start))
	})
}

func TestOnlyAFastSingleCallerIsPolled(t *testing.T) {
	const requestCount, shortInterval = backoffRequestCount / 2, pollTimeout / 2
	synctest.Test(t, func(t *testing.T) {
		queue := startLoop(t, func(*Loop, Request) {})
		for thread := range uint32(requestCount) {
			queue.sendRequests(1+thread%2, minRunLength-1, shortInterval)
		}
		require.Zero(t, queue.pollCount.Load(), "two callers")

		queue.sendRequests(3, requestCount, shortInterval)
		require.Greater(t, queue.pollCount.Load(), int64(requestCount), "one fast caller")

		queue.sendRequests(3, maxPenalty, 10*pollTimeout)
		queue.pollCount.Store(0)
		queue.sendRequests(3, requestCount, 10*pollTimeout)
		require.Zero(t, queue.pollCount.Load(), "one slow caller")

		queue.sendRequests(3, backoffRequestCount, shortInterval)
		require.NotZero(t, queue.pollCount.Load(), "after the backoff")
	})
}

func TestSlowSingleCallerIsPolledWhileACPUIsIdle(t *testing.T) {
	const requestCount, interval = backoffRequestCount / 4, idlePollTimeout / 2
	synctest.Test(t, func(t *testing.T) {
		queue := startLoop(t, func(*Loop, Request) {})
		countLaterPolls := func() int64 {
			queue.sendRequests(1, requestCount, interval)
			queue.pollCount.Store(0)
			queue.sendRequests(1, requestCount, interval)
			return queue.pollCount.Load()
		}
		queue.hasIdleCPU.Store(true)
		require.Greater(t, countLaterPolls(), int64(requestCount))
		queue.hasIdleCPU.Store(false)
		require.Zero(t, countLaterPolls())
	})
}

func TestBlockedHandlersOfConcurrentCallersLeaveSeveralReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := startLoop(t, func(loop *Loop, _ Request) {
			loop.EnsureReader()
			<-loop.Context().Done()
		})
		for thread := range uint32(2 * MaxReaderCount) {
			queue.sendRequests(1+thread, 1, stallTimeout)
		}
		require.EqualValues(t, minBlockingReaderCount, queue.waiterCount.Load())
	})
}
