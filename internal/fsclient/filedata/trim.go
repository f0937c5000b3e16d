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
	// minUntrimmedBytes is the least that is written between two trims without a save.
	minUntrimmedBytes = 16 * chunkSize
	// trimTimeout bounds the delay that an unavailable block adds to a save.
	trimTimeout = 2 * time.Second
)

func isMostlyUnused(source *blockSource, usedBytes int64) bool {
	return int64(source.length)-usedBytes > max(usedBytes, minTrimmedBytes)
}

// recordWrittenBytes trims the overlay of a file that is overwritten without being
// saved, at a cost that is constant per written byte. The caller holds operationMu.
func (w *Writer) recordWrittenBytes(ctx context.Context, byteCount int) {
	if w.untrimmedBytes += int64(byteCount); w.untrimmedBytes < minUntrimmedBytes {
		return
	}
	w.mu.RLock()
	isDue := w.untrimmedBytes > 2*w.content.overlay.dataBytes
	w.mu.RUnlock()
	if isDue {
		w.trimOverlay(ctx)
	}
}

// trimOverlay rewrites the slices of the overlay's mostly unused blocks. It changes
// neither a byte nor the set of changed ranges, so a failure is harmless. The caller
// holds operationMu.
func (w *Writer) trimOverlay(ctx context.Context) {
	w.untrimmedBytes = 0
	var chunks [][]extent
	for extents := w.listTrimmableExtents(); len(extents) > 0; {
		count := 1
		for count < len(extents) && extents[count].end() <= getChunkStart(extents[0].offset)+chunkSize {
			count++
		}
		chunks, extents = append(chunks, extents[:count]), extents[count:]
	}
	err := runRewrites(chunks, func(extents []extent) error {
		return w.rewriteExtents(ctx, time.Now().Add(trimTimeout), extents)
	})
	if err != nil {
		w.logTrimFailure(err)
	}
}

func (w *Writer) listTrimmableExtents() []extent {
	w.mu.RLock()
	defer w.mu.RUnlock()
	extents := slices.DeleteFunc(w.content.overlay.listExtents(0, w.content.size), func(e extent) bool {
		return e.source == nil
	})
	// Each call of CopyRange has its own source for a block. A block in memory has no hash yet.
	getKey := func(source *blockSource) any {
		if source.data != nil {
			return source
		}
		return source.hash
	}
	usedBytes := make(map[any]int64)
	for _, next := range extents {
		usedBytes[getKey(next.source)] += next.length
	}
	return slices.DeleteFunc(extents, func(e extent) bool {
		return !isMostlyUnused(e.source, usedBytes[getKey(e.source)])
	})
}

// trimBase is like trimOverlay for the blocks of the base. It adds their slices to
// the changed ranges.
func (w *Writer) trimBase(ctx context.Context) {
	err := runRewrites(w.listCutChunks(), func(chunkStart int64) error {
		_, err := w.trimChunk(ctx, chunkStart)
		return err
	})
	if err != nil {
		w.logTrimFailure(err)
	}
}

func (w *Writer) logTrimFailure(err error) {
	w.store.options.Logger.Debug("kept mostly unused blocks", "inode", w.reservation.inode, "error", err)
}

// listCutChunks returns the starts of the chunks in which the changes may have left
// a block of the base mostly unused. It is empty for a new file, a rewrite and an
// append, and for small overwrites, which are left to compactChunks.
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
	deadline := time.Now().Add(trimTimeout)
	scanCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	// A block that was appended or shared can straddle two chunks.
	start, chunkEnd := max(chunkStart-chunkSize, 0), chunkStart+chunkSize
	var extents []extent
	usedBytes := make(map[block.Hash]int64)
	_, err = scanExtents(scanCtx, w, start, func(next extent) bool {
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
	return true, w.rewriteExtents(ctx, deadline, extents)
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
	w.recordChangeLocked(truncated.Size, truncated.Size, changeAppend)
	w.mu.Unlock()
	return w.Save(ctx, SaveOptions{Changes: &namespacepb.AttributeChanges{MtimeNow: true}})
}
