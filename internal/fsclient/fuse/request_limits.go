package fuse

import (
	"context"
	"math/bits"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
)

const (
	minRequestBytes = 32 << 10
	maxRequestBytes = 1 << 20
	// Requests become smaller, so that their number never falls below minRequestCount. The kernel
	// has one queue for all files, so once that many writes are blocked, every other call waits.
	minRequestCount = 3072
	// maxBackgroundRequests is the protocol's maximum.
	maxBackgroundRequests = 1<<16 - 1
	// waitingRequestBytes estimates the goroutines of a waiting READ and of its fetch.
	waitingRequestBytes = 32 << 10
)

// requestLimits bounds the memory of the requests in progress. Further requests wait in
// the kernel, where their bytes remain in the memory of their callers.
type requestLimits struct {
	// requestBytes is the size of the largest READ or WRITE. Each WRITE occupies an input
	// buffer of this size, whatever its own size.
	requestBytes int
	// totalBytes bounds the input buffers. A request without data holds none.
	totalBytes int
	// backgroundCount bounds read-ahead, writeback and RELEASE. readAheadLimiter bounds the reply
	// buffers of read-ahead, to a third of totalBytes.
	backgroundCount int
}

func chooseRequestLimits(budget memorybudget.Budget) requestLimits {
	totalBytes := int(max(budget.GetRequestBytes(), minRequestCount*minRequestBytes))
	requestBytes := min(max(totalBytes/minRequestCount, minRequestBytes), maxRequestBytes)
	requestBytes = 1 << (bits.Len(uint(requestBytes)) - 1)
	return requestLimits{requestBytes, totalBytes, min(totalBytes/waitingRequestBytes, maxBackgroundRequests)}
}

func (l requestLimits) getReadAheadBytes() int { return l.totalBytes / 3 }

// followBudget applies changes of the memory limit to the buffers of requests, until ctx ends. The size of a
// request cannot change, so fewer of them fit a limit that was lowered.
func (d *dispatcher) followBudget(ctx context.Context, readBudget func() (memorybudget.Budget, error)) {
	for ctxtime.SleepUntilTick(ctx, time.Second) {
		if budget, err := readBudget(); err == nil {
			limits := chooseRequestLimits(budget)
			d.fs.gate.currentBytes.Store(int64(limits.totalBytes))
			resizeCtx, cancel := context.WithTimeout(ctx, time.Second) // Admitted reads may wait out an outage.
			d.readAhead.freeBytes.SetSize(resizeCtx, int64(limits.getReadAheadBytes()))
			cancel()
		}
	}
}
