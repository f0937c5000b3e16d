package filedata

import (
	"context"
	"math"
	"slices"
)

// MarkUsed sets Status.Used.
func (w *Writer) MarkUsed() { w.isUsed.Store(true) }

// ListChangedRanges returns the ranges that a save would change. A truncation of
// the base changes everything from its size on.
func (w *Writer) ListChangedRanges() (changed RangeSet) {
	w.mu.RLock()
	defer w.mu.RUnlock()
	changed = w.content.listOverlayRanges()
	if w.content.keepSize < w.version.Size {
		changed.Add(w.content.keepSize, math.MaxInt64)
	}
	return changed
}

func (c *content) listOverlayRanges() (ranges RangeSet) {
	c.overlay.visitExtents(0, c.size, func(next extent) bool {
		ranges.Add(next.offset, next.end())
		return true
	})
	return ranges
}

// MergeOnto applies the unsaved changes to the first keptSize bytes of newer. foreign has the ranges that
// other writers changed between the old base and newer, which an unsaved truncation spares. The writer adds no hole
// beyond sizeLimit, to which the file was truncated after the writer's last change of size.
func (w *Writer) MergeOnto(
	ctx context.Context, newer Version, keptSize int64, foreign RangeSet, sizeLimit int64,
) error {
	return w.changeBase(ctx, newer, func(opened *openVersion) {
		c := &w.content
		for _, repacked := range w.changes.repackedRanges {
			c.overlay.removeRange(repacked.Start, repacked.End)
		}
		w.changes.repackedRanges = nil
		// If newer is a truncation, only the written bytes extend it.
		size, ownSize := keptSize, c.size
		for _, next := range c.overlay.listExtents(size, c.size) {
			size = max(size, next.end())
		}
		ownSize = min(ownSize, max(size, sizeLimit))
		switch {
		case c.keepSize < c.base.Size:
			size = max(ownSize, min(foreign.GetEnd(), keptSize))
			c.punchGaps(foreign, min(size, keptSize))
		case c.size > c.base.Size:
			size = max(size, ownSize)
		}
		// The old base's protection has the blocks that are already uploaded.
		opened.inodeHolder = c.base
		c.base, c.keepSize, c.size = opened, min(keptSize, size), size
		w.version, w.changes.overwritesBase = newer, true
		w.rebaseReservationLocked()
	})
}

// punchGaps zeroes the bytes of [keepSize, end) that are neither in the overlay nor in spared.
func (c *content) punchGaps(spared RangeSet, end int64) {
	occupied := slices.Clone(spared)
	for _, next := range c.overlay.listExtents(0, c.size) {
		occupied.Add(next.offset, next.end())
	}
	position := c.keepSize
	for _, next := range append(occupied, Range{end, end}) {
		if gapEnd := min(next.Start, end); position < gapEnd {
			c.overlay.insertExtent(extent{offset: position, length: gapEnd - position})
		}
		position = max(position, next.End)
	}
}

// ResetTo discards the unsaved changes, and makes the writer a clean copy of version.
func (w *Writer) ResetTo(ctx context.Context, version Version) error {
	return w.changeBase(ctx, version, func(opened *openVersion) {
		for _, buffer := range w.buffers {
			w.discardBufferLocked(buffer)
		}
		w.resetLocked(opened, false)
		w.history = newWriteHistory(version)
	})
}

// changeBase opens version and passes it to install, which runs with mu held and no live view.
func (w *Writer) changeBase(ctx context.Context, version Version, install func(*openVersion)) error {
	w.operationMu.Lock()
	defer w.operationMu.Unlock()
	opened, err := w.store.openVersionAtEpoch(ctx, version)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		opened.release()
		return w.err
	}
	w.detachLiveViewLocked()
	w.keepReplacedContentLocked()
	install(opened)
	return nil
}

// resetWithTailLocked is resetLocked that keeps the appended bytes from offset on as
// unsaved changes, at the end of version. It returns their extents.
func (w *Writer) resetWithTailLocked(version *openVersion, keepsBytes bool, offset int64) []extent {
	tail, changes := w.content.overlay.listExtents(offset, w.content.size), w.changes
	changes.repackedRanges = nil
	// The blocks of the tail must not look unused between the two overlays.
	for _, next := range tail {
		next.addReferences(1)
		defer next.addReferences(-1)
	}
	w.resetLocked(version, keepsBytes)
	for index := range tail {
		next := &tail[index]
		*next = next.clip(offset, next.end())
		next.offset += version.Size - offset
		w.content.overlay.insertExtent(*next)
		w.content.size, w.changes = next.end(), changes
	}
	w.rebaseReservationLocked()
	return tail
}

// protectTail moves the blocks of tail from the protection of the previous base, which the
// caller has retained, to that of the current one. The caller holds operationMu.
func (w *Writer) protectTail(ctx context.Context, tail []extent) {
	if len(tail) == 0 {
		return
	}
	sources := listSources(tail)
	pin, err := w.store.stampBlocks(ctx, sources, false)
	if err != nil {
		// The blocks keep their old stamps, so the shard's fence checks them at the next commit (G1).
		return
	}
	w.content.base.protection.addBlocks(pin, sources...)
}
