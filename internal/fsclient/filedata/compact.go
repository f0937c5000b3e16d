package filedata

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/bufpool"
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
	// maxChunkExtents is the fragmentation at which an overwritten chunk is rewritten.
	maxChunkExtents = 128
)

// compactChunks copies small stored extents into the dirty buffers of their
// chunks, so that each chunk's next block replaces them. It keeps logs (F4) and
// databases fast to read. It changes no byte, so a failure is harmless. The
// caller holds operationMu.
func (w *Writer) compactChunks(ctx context.Context) {
	status := w.GetStatus()
	if status.Base.ID%compactionPeriod != compactionPeriod-1 {
		return
	}
	w.mu.RLock()
	chunkStarts := slices.Collect(maps.Keys(w.buffers)) // In random order, so that each gets a turn.
	w.mu.RUnlock()
	ctx, cancel := context.WithTimeout(ctx, compactionTimeout)
	defer cancel()
	for _, chunkStart := range chunkStarts[:min(len(chunkStarts), maxCompactedChunks)] {
		if err := w.compactChunk(ctx, chunkStart, status.ExtendsBase); err != nil {
			w.store.options.Logger.Debug("skipped the merging of small extents", "inode",
				status.Base.Inode, "offset", chunkStart, "error", err)
			return
		}
	}
}

func (w *Writer) compactChunk(ctx context.Context, chunkStart int64, extendsBase bool) error {
	taken, err := w.takeLayout(layoutRequest{offset: chunkStart, length: chunkSize})
	if err != nil {
		return err
	}
	defer taken.release()
	var extents []extent
	err = taken.visitExtents(ctx, func(next extent) bool {
		extents = append(extents, next)
		return true
	})
	if len(extents) <= maxChunkExtents {
		if !extendsBase {
			return err
		}
		extents = selectMergeableTail(extents)
	}
	extents = slices.DeleteFunc(extents, func(e extent) bool { return e.isInMemory })
	if err != nil || len(extents) == 0 {
		return err
	}
	return w.rewriteExtents(ctx, extents)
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

// rewriteExtents writes the current bytes of extents, which are in one chunk.
func (w *Writer) rewriteExtents(ctx context.Context, extents []extent) error {
	start := extents[0].offset
	data := bufpool.Get(int(extents[len(extents)-1].end() - start))
	defer bufpool.Put(data)
	if _, err := w.store.readRange(ctx, w, data, start); err != nil {
		return err
	}
	for _, next := range extents {
		if err := w.writeRange(ctx, data[next.offset-start:][:next.length], next.offset, changeNone); err != nil {
			return err
		}
		w.store.metrics.compactedBytes.Add(float64(next.length))
	}
	return nil
}
