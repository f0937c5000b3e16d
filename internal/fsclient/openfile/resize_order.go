package openfile

import (
	"context"
	"slices"
)

// A resize is a truncation, an allocation or a hole punch. It may begin a rewrite, so another open's resize does not
// save it. Resizes only zero bytes and set the size, so they merge in any order if each save takes the size that
// their calls have produced together.

func (w *workingCopy) hasOnlyResizesLocked() bool {
	return w.status.Dirty && w.isUsableLocked() && !w.edits.hasWrite && !w.edits.hasAppend
}

// hasMissedOnlyResizesLocked reports whether w and the saves that it has missed are all resizes by this mount.
func (w *workingCopy) hasMissedOnlyResizesLocked() bool {
	f, baseID := w.file, w.status.Base.ID
	return f.table.cache != nil && w.hasOnlyResizesLocked() && !w.edits.wasWritten && f.order.lastAppendID <= baseID &&
		f.order.appendsAndResizes.leadsFrom(baseID, f.getNewestIDLocked())
}

// hasOrderedResizesLocked reports whether orderState.resizedSize includes unsaved changes of w.
func (w *workingCopy) hasOrderedResizesLocked() bool {
	return w.hasOnlyResizesLocked() && w.hasNewestBaseLocked() || w.hasMissedOnlyResizesLocked()
}

// hasOtherResizesLocked reports whether a copy other than w, which may be nil, has ordered resizes.
func (f *File) hasOtherResizesLocked(w *workingCopy) bool {
	return slices.ContainsFunc(f.copies, func(other *workingCopy) bool {
		return other != w && other.hasOrderedResizesLocked()
	})
}

// recordResizeLocked updates orderState.resizedSize after the successful resize c. It precedes recordEditLocked.
func (w *workingCopy) recordResizeLocked(c change) {
	switch f := w.file; {
	case c.isTruncation:
		if f.order.resizedSize = c.offset; c.offset <= w.status.Base.Size {
			w.edits.truncatedID = f.getNewestIDLocked()
		}
	case f.hasOtherResizesLocked(nil):
		f.order.resizedSize = max(f.order.resizedSize, c.end)
	default:
		f.order.resizedSize = max(w.status.Size, c.end)
	}
}

// catchUpResizes is catchUpAppends that also passes the mount's resizes, unless w has bytes of its own that they may
// have removed. The caller holds w.mu.
func (w *workingCopy) catchUpResizes(ctx context.Context) error {
	if err := w.catchUpIf(ctx, w.canFollowResizesLocked); err != nil {
		return err
	}
	return w.catchUpAppends(ctx)
}

func (w *workingCopy) canFollowResizesLocked() bool {
	f := w.file
	return !w.status.Dirty && w.isUsableLocked() && !w.edits.wasWritten &&
		f.order.appendsAndResizes.leadsFrom(w.status.Base.ID, f.getNewestIDLocked())
}

// mergeResizes moves w to the newest version if it has missed only resizes. The caller holds w.mu and File.saveMu.
func (w *workingCopy) mergeResizes(ctx context.Context) error {
	f := w.file
	f.mu.Lock()
	newest, size, isNeeded := f.newest, f.order.resizedSize, w.hasMissedOnlyResizesLocked()
	f.mu.Unlock()
	if !isNeeded {
		return nil
	}
	version := toVersion(newest)
	if err := w.writer.MergeOnto(ctx, version, version.Size, nil, size); err != nil {
		return err
	}
	err := w.writer.Truncate(ctx, size)
	f.mu.Lock()
	defer f.mu.Unlock()
	w.recordNewBaseLocked(newest)
	return err
}
