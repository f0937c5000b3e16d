package filedata

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockcache"
)

// The policy: a scan prefetches less than it has read, so that it fetches at most twice its
// bytes wherever it stops, and never more than its share of the cache. It starts with more
// only on evidence of its length: it begins at offset 0, or the previous scans were all
// long. journal/read-ahead.md has the measurements.
const (
	// maxScanCount is the number of interleaved scans that can be detected in one file.
	maxScanCount = 128
	// A scan is sequential once it has read sequentialBytes in two or more reads.
	sequentialBytes = 512 << 10
	maxWindowBytes  = 64 << 20
	// A scan of up to maxSignatureBytes from offset 0 may only detect the file's format.
	maxSignatureBytes    = 32 << 10
	signatureWindowBytes = 2 * block.GroupSize
	// A scan from offset 0 that passes maxHeaderBytes probably reads the whole file. Its
	// window is then wholeFileFactor times what it has read.
	maxHeaderBytes  = chunkSize / 2
	wholeFileFactor = 8
	// A read continues a scan if its distance from the scan's end is at most 1/gapDivisor
	// of the bytes read, and at most maxGapBytes. The kernel skips the pages that it has,
	// and its requests arrive out of order.
	gapDivisor  = 8
	maxGapBytes = 8 << 20
	// A scan counts as finished once other scans have read scanLifetimeBytes of its file.
	scanLifetimeBytes = 64 << 20
	// A scan is expected to be as long as the shortest of the historyLength scans before it.
	historyLength = 4
)

// readAhead detects the sequential scans of one file and prefetches for them.
// Random reads prefetch nothing. The zero value is ready.
type readAhead struct {
	mu sync.Mutex
	// scans is in the order of their first reads.
	scans     []*scan
	readBytes int64
}

// scan is a series of reads that cover [start, end), apart from small gaps.
type scan struct {
	start, end int64
	readBytes  int64
	// expectedBytes is the length that the earlier scans predict, or 0.
	expectedBytes int64
	isContinued   bool
	// prefetchedEnd is the end of what the scan has asked the cache for, or 0.
	prefetchedEnd int64
	// lastUse is the value of readAhead.readBytes after the last read.
	lastUse int64
	stream  blockcache.Stream
}

// prefetch notes a read of [offset, offset+length) and starts the fetches that
// should precede it. Errors are left to the reads that meet them.
func (r *readAhead) prefetch(ctx context.Context, cache *blockcache.Cache, source Source, offset, length int64) {
	current, start, end := r.recordRead(cache, offset, length)
	if start >= end {
		return
	}
	taken, err := source.takeLayout(layoutRequest{offset: start, length: end - start})
	if err != nil {
		return
	}
	defer taken.release()
	reached := taken.end
	current.stream.SetUser(fairqueue.GetUser(ctx))
	_ = taken.visitExtents(ctx, func(next extent) bool {
		if next.isInMemory || cache.Prefetch(&current.stream, next.getBlockRange()) {
			return true
		}
		reached = next.offset
		return false
	})

	r.mu.Lock()
	defer r.mu.Unlock()
	if current.prefetchedEnd == end && reached < min(end, taken.size) {
		current.prefetchedEnd = reached
	}
}

// recordRead returns the scan of a read and the range to prefetch for it.
func (r *readAhead) recordRead(cache *blockcache.Cache, offset, length int64) (current *scan, start, end int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.removeFinishedScansLocked(cache)
	r.readBytes += length
	isContinued := func(s *scan) bool { return s.isContinuedBy(offset, offset+length) }
	if index := slices.IndexFunc(r.scans, isContinued); index >= 0 {
		current = r.scans[index]
		current.extend(offset+length, length)
		r.mergeOvertakingReadsLocked(cache, current)
	} else {
		current = r.addScanLocked(cache, offset, length)
	}
	current.lastUse = r.readBytes
	start, end = max(current.prefetchedEnd, offset), current.choosePrefetchEnd(cache.GetStreamShareBytes())
	current.prefetchedEnd = max(current.prefetchedEnd, end)
	return current, start, end
}

func (s *scan) isContinuedBy(start, end int64) bool {
	return start >= s.start && max(start-s.end, s.end-end) <= min(s.readBytes/gapDivisor, maxGapBytes)
}

func (s *scan) extend(end, byteCount int64) {
	s.end, s.isContinued = max(s.end, end), true
	s.readBytes = min(s.readBytes+byteCount, s.end-s.start)
}

func (s *scan) isSequential() bool { return s.isContinued && s.readBytes >= sequentialBytes }

// getExpiry returns the rank of s for replacement. The lowest is replaced first.
func (s *scan) getExpiry() int64 {
	if s.isSequential() {
		return s.lastUse + scanLifetimeBytes
	}
	return s.lastUse
}

// choosePrefetchEnd returns the offset up to which s should have prefetched, or 0.
func (s *scan) choosePrefetchEnd(shareBytes int64) int64 {
	var end int64
	switch {
	case s.start == 0 && s.readBytes <= maxSignatureBytes:
		end = min(signatureWindowBytes, shareBytes)
	case s.start == 0:
		// The first chunk is one get, and thus a file of medium size.
		windowBytes := int64(chunkSize)
		if s.readBytes > maxHeaderBytes {
			windowBytes = min(wholeFileFactor*s.readBytes, maxWindowBytes)
		}
		end = alignPrefetchEnd(s.end+min(windowBytes, shareBytes), shareBytes)
	case s.isSequential():
		windowBytes := min(s.readBytes-sequentialBytes, maxWindowBytes, shareBytes)
		end = alignPrefetchEnd(s.end+windowBytes, windowBytes)
	}
	if end = max(end, s.start+min(s.expectedBytes, shareBytes)); end <= s.end {
		return 0
	}
	return end
}

// alignPrefetchEnd rounds end down to a multiple of the size of a get. That is a whole block
// where it can be, but small enough that the next get starts before the window is empty.
func alignPrefetchEnd(end, windowBytes int64) int64 {
	getBytes := roundDownToPowerOfTwo(min(max(windowBytes/4*3, block.GroupSize), chunkSize))
	return end - end%getBytes
}

func roundDownToPowerOfTwo(value int64) int64 { return 1 << (bits.Len64(uint64(value)) - 1) }

// mergeOvertakingReadsLocked extends current by the reads that arrived before their
// predecessor, and so were taken for new scans.
func (r *readAhead) mergeOvertakingReadsLocked(cache *blockcache.Cache, current *scan) {
	isOvertaking := func(s *scan) bool {
		return s.end > current.end && current.isContinuedBy(s.start, s.end) && r.readBytes-s.lastUse <= maxGapBytes
	}
	for index := slices.IndexFunc(r.scans, isOvertaking); index >= 0; index = slices.IndexFunc(r.scans, isOvertaking) {
		current.extend(r.scans[index].end, r.scans[index].readBytes)
		r.removeScanLocked(cache, index)
	}
}

func (r *readAhead) addScanLocked(cache *blockcache.Cache, offset, length int64) *scan {
	added := &scan{start: offset, end: offset + length, readBytes: length, expectedBytes: r.predictScanBytesLocked()}
	if len(r.scans) == maxScanCount {
		// The newer half is exempt, so that finished scans cannot keep new ones from becoming sequential.
		compareExpiry := func(a, b *scan) int { return cmp.Compare(a.getExpiry(), b.getExpiry()) }
		r.removeScanLocked(cache, slices.Index(r.scans, slices.MinFunc(r.scans[:maxScanCount/2], compareExpiry)))
	}
	r.scans = append(r.scans, added)
	return added
}

// predictScanBytesLocked returns the expected length of a new scan, at most one chunk. It
// saves a series of region reads the round trips in which each would prove sequential.
func (r *readAhead) predictScanBytesLocked() int64 {
	if len(r.scans) < historyLength {
		return 0
	}
	expectedBytes := int64(chunkSize)
	for _, earlier := range r.scans[len(r.scans)-historyLength:] {
		if !earlier.isSequential() {
			return 0
		}
		expectedBytes = min(expectedBytes, earlier.readBytes)
	}
	return expectedBytes
}

func (r *readAhead) removeFinishedScansLocked(cache *blockcache.Cache) {
	for index, s := range slices.Backward(r.scans) {
		if r.readBytes-s.lastUse > scanLifetimeBytes || s.stream.IsExpired() {
			r.removeScanLocked(cache, index)
		}
	}
}

func (r *readAhead) removeScanLocked(cache *blockcache.Cache, index int) {
	if removed := r.scans[index]; removed.prefetchedEnd != 0 {
		cache.EndStream(&removed.stream)
	}
	r.scans = slices.Delete(r.scans, index, index+1)
}

// endScans releases the scans' shares of the cache.
func (r *readAhead) endScans(cache *blockcache.Cache) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.scans) > 0 {
		r.removeScanLocked(cache, len(r.scans)-1)
	}
}
