package fuse

import (
	"math/bits"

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
)

// requestLimits bounds the memory of the requests in progress. Further requests wait in
// the kernel, where their bytes remain in the memory of their callers.
type requestLimits struct {
	// requestBytes is the size of the largest READ or WRITE. Each WRITE occupies an input
	// buffer of this size, whatever its own size.
	requestBytes int
	// totalBytes bounds the input buffers. A request without data holds none.
	totalBytes int
	// backgroundCount bounds read-ahead, writeback and RELEASE. It thereby bounds the reply
	// buffers of cached reads, to a third of totalBytes.
	backgroundCount int
}

func chooseRequestLimits(budget memorybudget.Budget) requestLimits {
	totalBytes := int(max(budget.GetRequestBytes(), minRequestCount*minRequestBytes))
	requestBytes := min(max(totalBytes/minRequestCount, minRequestBytes), maxRequestBytes)
	requestBytes = 1 << (bits.Len(uint(requestBytes)) - 1)
	return requestLimits{requestBytes, totalBytes, min(totalBytes/requestBytes/3, maxBackgroundRequests)}
}
