package fuse

import (
	"math/bits"

	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
)

const (
	minRequestBytes = 128 << 10
	maxRequestBytes = 1 << 20
	// Requests become smaller before their number falls below targetRequestCount. The kernel
	// has one queue for all files, so once that many are blocked, every other call waits.
	targetRequestCount = 1024
	minRequestCount    = 256
	// maxBackgroundRequests is the protocol's maximum.
	maxBackgroundRequests = 1<<16 - 1
)

// requestLimits bounds the memory of the requests in progress. Further requests wait in
// the kernel, where their bytes remain in the memory of their callers.
type requestLimits struct {
	// requestBytes is the size of the largest READ or WRITE. Each WRITE occupies an input
	// buffer of this size, whatever its own size.
	requestBytes int
	// totalBytes bounds the input buffers. go-fuse counts one for every request, so it
	// bounds the reply buffers too.
	totalBytes int
	// backgroundCount bounds read-ahead, writeback and RELEASE. It leaves an eighth of the
	// requests to the calls for which a program waits.
	backgroundCount int
}

func chooseRequestLimits(budget memorybudget.Budget) requestLimits {
	totalBytes := int(max(budget.GetRequestBytes(), minRequestCount*minRequestBytes))
	requestBytes := min(max(totalBytes/targetRequestCount, minRequestBytes), maxRequestBytes)
	requestBytes = 1 << (bits.Len(uint(requestBytes)) - 1)
	return requestLimits{requestBytes, totalBytes, min(totalBytes/requestBytes/8*7, maxBackgroundRequests)}
}
