package fuse

import (
	"slices"
	"sync"
	"sync/atomic"
)

// Jobs that read one cold file together all wait for the same page. The kernel unlocks the pages of a reply one at
// a time, and waking the jobs takes longer than copying a page, so they then wait for every page. The mount therefore
// has the kernel request a batch of pages that no job waits for yet (page_loader.go). The jobs read those without a
// request, and their next READ starts the next batch. One job gains too, because its own read-ahead has only two
// requests in flight. journal/read-ahead.md has the measurements.
const (
	// minSharingHandleCount is the number of handles whose requests make a scan shared.
	minSharingHandleCount = 4
	// A batch is as long as the scan so far, within these bounds.
	minBatchBytes = 2 << 20
	maxBatchBytes = 16 << 20
	// minUnsharedScanBytes is the length from which any scan gets batches.
	minUnsharedScanBytes = maxBatchBytes
	// A READ continues a scan within maxReorderBytes of its end, or within maxReorderCount times its own length.
	maxReorderBytes = 512 << 10
	maxReorderCount = 4
	// A new scan replaces the current one after maxUnrelatedReadCount consecutive requests elsewhere.
	maxUnrelatedReadCount = 64
)

// sharedScan detects that handles read a node's pages sequentially. The zero value is ready.
type sharedScan struct {
	// userID is the user whose READ has started the last batch.
	userID atomic.Uint32

	mu sync.Mutex
	// The scan's requests and batches cover [start, end). The last batch ends at batchEnd.
	start, end, batchEnd int64
	handleIDs            []uint64
	// credit is the number of unrelated requests that the scan outlasts.
	credit int
}

// recordRead notes a READ of pages, and returns the batch that should follow it, or a batchLength of 0.
func (s *sharedScan) recordRead(handleID uint64, offset, length int64) (batchOffset, batchLength int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if max(offset-s.end, s.end-(offset+length)) > max(maxReorderBytes, maxReorderCount*length) {
		if s.credit--; s.credit >= 0 {
			return 0, 0
		}
		s.start, s.end, s.batchEnd, s.handleIDs = offset, offset, 0, nil
	}
	s.end, s.credit = max(s.end, offset+length), min(s.credit+1, maxUnrelatedReadCount)
	if len(s.handleIDs) < minSharingHandleCount && !slices.Contains(s.handleIDs, handleID) {
		s.handleIDs = append(s.handleIDs, handleID)
	}
	minScanBytes := int64(minBatchBytes)
	if len(s.handleIDs) < minSharingHandleCount {
		minScanBytes = minUnsharedScanBytes
	}
	if s.end-s.start < minScanBytes || offset < s.batchEnd {
		return 0, 0
	}
	batchOffset, batchLength = s.end, min(s.end-s.start, maxBatchBytes)
	s.end += batchLength
	s.batchEnd = s.end
	return batchOffset, batchLength
}
