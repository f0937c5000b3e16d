package filedata

import "context"

// A store to a mapping sends no request, and its writeback has no way to report a refusal. So
// the holes of a working copy reserve their quota when they enter the page cache.

// HasUnreservedHoles reports whether ReserveHoles would reserve anything. It waits for no save.
func (w *Writer) HasUnreservedHoles(ctx context.Context, offset, length int64) (bool, error) {
	holes, err := w.findUnreservedHoles(ctx, offset, length)
	return len(holes) > 0, err
}

// ReserveHoles calls Reserve for the holes in a range that no earlier call covers. It first
// requires the quota for marginBytes more, as far as the file is large enough to need them.
func (w *Writer) ReserveHoles(ctx context.Context, offset, length, marginBytes int64) error {
	w.operationMu.Lock()
	defer w.operationMu.Unlock()
	if marginBytes > 0 {
		byteCount := max(w.estimateAllocatedBytes(0, 0), w.reservation.getPreallocatedBytes()) + length + marginBytes
		if err := w.reservation.accept(ctx, min(byteCount, w.GetStatus().Size)); err != nil {
			return err
		}
	}
	return w.reserveHoles(ctx, offset, length)
}

// reserveHoles is ReserveHoles without a margin. The caller holds operationMu.
func (w *Writer) reserveHoles(ctx context.Context, offset, length int64) error {
	holes, err := w.findUnreservedHoles(ctx, offset, length)
	for _, hole := range holes {
		if err := w.reserveRange(ctx, hole.Start, hole.End-hole.Start); err != nil {
			return err
		}
	}
	return err
}

// findUnreservedHoles returns nothing for a file without a quota. Bytes past the end count as a hole.
func (w *Writer) findUnreservedHoles(ctx context.Context, offset, length int64) (holes RangeSet, _ error) {
	w.mu.RLock()
	end := min(offset+length, w.content.size)
	if w.version.isInProject {
		holes.Add(offset, offset+length)
		first, limit := w.reservedRanges.findTouching(offset, offset+length)
		for _, reserved := range w.reservedRanges[first:limit] {
			holes.Remove(reserved.Start, reserved.End)
		}
	}
	w.mu.RUnlock()
	if len(holes) == 0 {
		return nil, nil
	}
	if err := w.visitData(ctx, offset, end, func(data extent) { holes.Remove(data.offset, data.end()) }); err != nil {
		return nil, err
	}
	return holes, nil
}

// visitData visits the extents of the working copy that have data, clipped to [offset, end).
func (w *Writer) visitData(ctx context.Context, offset, end int64, visit func(extent)) error {
	for offset < end {
		taken, err := w.takeLayout(layoutRequest{offset: offset, length: end - offset})
		if err != nil {
			return err
		}
		err = taken.visitExtents(ctx, func(data extent) bool {
			visit(data)
			return true
		})
		taken.release()
		if err != nil {
			return err
		}
		offset, end = taken.end, min(end, taken.size)
	}
	return nil
}
