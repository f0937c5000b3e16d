package filedata

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// Only one save in compactionPeriod looks for small extents, because that
	// can cost a fetch of the block list.
	compactionPeriod = 8
	// compactionTimeout bounds the delay that the optional work adds to a save.
	compactionTimeout  = 500 * time.Millisecond
	maxCompactedChunks = 4

	// A tail extent is merged if it is at most mergeRatio times the bytes after
	// it, so that a byte is uploaded a logarithmic number of times.
	mergeRatio = 2
	// A tail extent of at most alwaysMergedBytes is cheap enough to merge anyway.
	alwaysMergedBytes = 16 << 10
	// maxMergingWriteBytes is the size from which new bytes are a good block alone.
	maxMergingWriteBytes = 1 << 20
	// maxUncontendedExtents is the longest tail that every appender merges.
	maxUncontendedExtents = 6 * compactionPeriod
	// maxChunkExtents is the fragmentation at which an overwritten chunk is rewritten.
	maxChunkExtents = 128
)

// compactChunks joins small stored extents and the dirty buffer of their
// chunk into one block that replaces them. It keeps logs (F4) and
// databases fast to read. It changes no byte, so a failure is harmless. The
// caller holds operationMu.
func (w *Writer) compactChunks(ctx context.Context, chunkStarts []int64) {
	if len(chunkStarts) == 0 {
		return
	}
	status, deadline := w.GetStatus(), time.Now().Add(compactionTimeout)
	err := runRewrites(chunkStarts, func(chunkStart int64) error {
		return w.compactChunk(ctx, deadline, chunkStart, status)
	})
	if err != nil {
		w.store.options.Logger.Debug("skipped the merging of small extents", "inode", status.Base.Inode, "error", err)
	}
}

// chooseCompactedChunksLocked returns the starts of the chunks that a save passes to compactChunks.
func (w *Writer) chooseCompactedChunksLocked() []int64 {
	if w.version.ID%compactionPeriod != compactionPeriod-1 {
		return nil
	}
	chunkStarts := slices.Collect(maps.Keys(w.buffers)) // In random order, so that each gets a turn.
	return chunkStarts[:min(len(chunkStarts), maxCompactedChunks)]
}

func (w *Writer) compactChunk(ctx context.Context, deadline time.Time, chunkStart int64, status Status) error {
	taken, err := w.takeLayout(layoutRequest{offset: chunkStart, length: chunkSize})
	if err != nil {
		return err
	}
	defer taken.release()
	var extents []extent
	scanCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err = taken.visitExtents(scanCtx, func(next extent) bool {
		extents = append(extents, next)
		return true
	})
	if len(extents) <= maxChunkExtents {
		if !status.ExtendsBase {
			return err
		}
		extents = selectMergeableTail(extents)
	}
	if err != nil || !slices.ContainsFunc(extents, func(e extent) bool { return !e.isInMemory }) {
		return err
	}
	if !status.HasPositionalChange && !isChosenCompactor(len(extents)) {
		return nil
	}
	return w.rewriteExtents(ctx, deadline, extents)
}

// isChosenCompactor draws whether an appender merges a tail of extentCount extents. Concurrent appenders see the same
// tail until the first merge is committed, so its length is about their number, and only one of them should read it.
func isChosenCompactor(extentCount int) bool {
	return extentCount <= maxUncontendedExtents || rand.N(extentCount) < compactionPeriod
}

// selectMergeableTail returns the suffix of a chunk's extents that is worth
// uploading as one block.
func selectMergeableTail(extents []extent) []extent {
	first := len(extents)
	var followingBytes int64
	for index, next := range slices.Backward(extents) {
		if next.isInMemory && next.length >= maxMergingWriteBytes {
			return nil
		}
		if next.length <= max(mergeRatio*followingBytes, alwaysMergedBytes) {
			first = index
		}
		followingBytes += next.length
	}
	return extents[first:]
}
