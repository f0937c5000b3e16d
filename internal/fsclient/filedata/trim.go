package filedata

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A block stays on the storage nodes as a whole while any slice of it is in a file.
// So a save that leaves less than half of a block in use, by a truncation, a hole
// or an overwrite, uploads the remaining slices again. That at most doubles both
// the bytes that are uploaded and the space that a file occupies.

const (
	// minTrimmedBytes is the least space whose recovery is worth a get and a put.
	minTrimmedBytes = 64 << 10
	// trimTimeout bounds the delay that an unavailable block adds to a save.
	trimTimeout = 2 * time.Second
)

func isMostlyUnused(source *blockSource, usedBytes int64) bool {
	return int64(source.length)-usedBytes > max(usedBytes, minTrimmedBytes)
}

// trimBlocks rewrites the slices of the blocks that the unsaved changes leave
// mostly unused. It changes no byte, so a failure is harmless. The caller holds
// operationMu.
func (w *Writer) trimBlocks(ctx context.Context) {
	chunkStarts := w.listCutChunks()
	if len(chunkStarts) == 0 {
		return
	}
	// trimChunk considers only stored blocks.
	_, err := w.uploadingBytes.WaitUntil(ctx, func(count int64) bool { return count == 0 })
	for ; err == nil && len(chunkStarts) > 0; chunkStarts = chunkStarts[1:] {
		_, err = w.trimChunk(ctx, chunkStarts[0])
	}
	if err != nil {
		w.store.options.Logger.Debug("kept mostly unused blocks", "inode", w.reservation.inode, "error", err)
	}
}

// listCutChunks returns the starts of the chunks in which the changes may have left
// a block mostly unused. It is empty for a new file, a rewrite and an append, and
// for small overwrites, which are left to compactChunks.
func (w *Writer) listCutChunks() []int64 {
	w.mu.RLock()
	defer w.mu.RUnlock()
	keepSize, chunkStarts := w.content.keepSize, make(map[int64]bool)
	// addCut notes that the bytes of the base in [start, end) are no longer used.
	addCut := func(start, end int64) {
		if min(end, w.version.Size)-start <= minTrimmedBytes {
			return
		}
		if start > 0 && start <= keepSize {
			chunkStarts[getChunkStart(start-1)] = true
		}
		if end < keepSize {
			chunkStarts[getChunkStart(end)] = true
		}
	}
	var runStart, runEnd int64
	w.content.overlay.visitExtents(0, w.content.size, func(next extent) bool {
		if next.offset != runEnd {
			addCut(runStart, runEnd)
			runStart = next.offset
		}
		runEnd = next.end()
		if next.source != nil && isMostlyUnused(next.source, next.length) {
			chunkStarts[getChunkStart(next.offset)] = true
		}
		return true
	})
	addCut(runStart, runEnd)
	if keepSize > 0 && keepSize < w.version.Size {
		chunkStarts[getChunkStart(keepSize-1)] = true
	}
	return slices.Sorted(maps.Keys(chunkStarts))
}

// trimChunk rewrites the slices of mostly unused blocks in one chunk, and reports
// whether there were any.
func (w *Writer) trimChunk(ctx context.Context, chunkStart int64) (isTrimmed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, trimTimeout)
	defer cancel()
	// A block that was appended or shared can straddle two chunks.
	start, chunkEnd := max(chunkStart-chunkSize, 0), chunkStart+chunkSize
	var extents []extent
	usedBytes := make(map[block.Hash]int64)
	_, err = scanExtents(ctx, w, start, func(next extent) bool {
		if !next.isInMemory {
			usedBytes[next.source.hash] += next.length
			if next.offset < chunkEnd && next.end() > chunkStart {
				extents = append(extents, next.clip(chunkStart, chunkEnd))
			}
		}
		return next.end() < chunkEnd+chunkSize
	})
	extents = slices.DeleteFunc(extents, func(e extent) bool {
		return !isMostlyUnused(e.source, usedBytes[e.source.hash])
	})
	if err != nil || len(extents) == 0 {
		return false, err
	}
	return true, w.rewriteExtents(ctx, extents)
}

// TrimLastBlock frees the rest of the block that a truncation without a working
// copy has cut. It returns nil, nil if that is not worthwhile. Otherwise it appends
// nothing to the newest version, and replaces the block if that version still has it.
func (s *Store) TrimLastBlock(ctx context.Context, truncated Version) (*SaveResult, error) {
	if truncated.allocatedBytes == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*trimTimeout)
	defer cancel()
	w, err := s.OpenWriter(ctx, truncated)
	if err != nil {
		return nil, err
	}
	defer w.Close()
	if isTrimmed, err := w.trimChunk(ctx, getChunkStart(truncated.Size-1)); err != nil || !isTrimmed {
		return nil, err
	}
	w.mu.Lock()
	w.recordChangeLocked(truncated.Size, changeAppend)
	w.mu.Unlock()
	return w.Save(ctx, SaveOptions{Changes: &namespacepb.AttributeChanges{MtimeNow: true}})
}
