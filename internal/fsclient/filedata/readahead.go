package filedata

import (
	"context"
	"sync"
)

const (
	// trackedStreamCount is the number of interleaved scans that one handle
	// can detect.
	trackedStreamCount = 8
	// A stream is sequential once it has read sequentialBytes in two or more reads.
	sequentialBytes = 512 << 10
	// The window is windowFactor times what the stream has read, up to maxWindowBytes.
	windowFactor   = 8
	maxWindowBytes = 64 << 20
	// maxReorderBytes is how far from a stream's position a read can be and
	// still belong to it. The kernel sends its own read-ahead out of order.
	maxReorderBytes = 8 << 20
	// A sequential stream outlives sequentialLifetime more unrelated reads than
	// another stream does.
	sequentialLifetime = 256
)

// readAhead detects sequential reads of a handle and prefetches for them.
// Random reads prefetch nothing. The zero value is ready.
type readAhead struct {
	mu        sync.Mutex
	streams   [trackedStreamCount]stream
	readCount int64
	// isCounted is set while the handle is part of Store.streamCount.
	isCounted bool
	isStopped bool
}

type stream struct {
	position  int64
	readBytes int64
	// prefetchedEnd is the end of what the stream has asked the cache for.
	prefetchedEnd int64
	// expiry is a value of readCount. The stream with the lowest is replaced.
	expiry int64
}

// prefetch notes a read of [offset, offset+length) and starts the fetches that
// should precede it. Errors are left to the reads that meet them.
func (r *readAhead) prefetch(ctx context.Context, store *Store, source Source, offset, length int64) {
	current, start, end := r.recordRead(store, offset, length)
	if start >= end {
		return
	}
	taken, err := source.takeLayout(layoutRequest{offset: start, length: end - start})
	if err != nil {
		return
	}
	defer taken.release()
	reached := taken.end
	_ = taken.visitExtents(ctx, func(next extent) bool {
		if next.isInMemory || store.options.Cache.Prefetch(next.getBlockRange()) {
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
	r.setCountedLocked(store, reached < taken.size && current.readBytes >= sequentialBytes)
}

// recordRead returns the stream of a read and the range to prefetch for it.
func (r *readAhead) recordRead(store *Store, offset, length int64) (current *stream, start, end int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.readCount++
	current, isContinued := r.findStreamLocked(offset)
	current.position = max(current.position, offset+length)
	current.readBytes += length
	current.expiry = r.readCount

	var window int64
	switch {
	case isContinued && current.readBytes >= sequentialBytes:
		current.expiry += sequentialLifetime
		// Prefetched blocks must not evict each other before they are read.
		fairShare := store.options.Cache.GetCapacityBytes() / 2 / max(store.streamCount.Load(), 1)
		window = min(windowFactor*current.readBytes, maxWindowBytes, fairShare)
	case offset != 0:
		return current, 0, 0
	}
	// Whole chunks, so that each block takes one get. A read at offset 0 thus
	// fetches a small file at once.
	start = max(current.prefetchedEnd, getChunkStart(offset))
	end = getChunkStart(current.position+window-1) + chunkSize
	current.prefetchedEnd = max(current.prefetchedEnd, end)
	return current, start, end
}

// findStreamLocked returns the stream that a read at offset continues, or
// replaces the least recently used one.
func (r *readAhead) findStreamLocked(offset int64) (found *stream, isContinued bool) {
	oldest := &r.streams[0]
	for index := range r.streams {
		candidate := &r.streams[index]
		distance := max(offset-candidate.position, candidate.position-offset)
		if candidate.readBytes > 0 && distance <= min(candidate.readBytes/2, maxReorderBytes) {
			return candidate, true
		}
		if candidate.expiry < oldest.expiry {
			oldest = candidate
		}
	}
	*oldest = stream{}
	return oldest, false
}

func (r *readAhead) setCountedLocked(store *Store, isCounted bool) {
	switch isCounted = isCounted && !r.isStopped; {
	case isCounted && !r.isCounted:
		store.streamCount.Add(1)
	case !isCounted && r.isCounted:
		store.streamCount.Add(-1)
	}
	r.isCounted = isCounted
}

// stop releases the handle's share of the cache.
func (r *readAhead) stop(store *Store) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isStopped = true
	r.setCountedLocked(store, false)
}
