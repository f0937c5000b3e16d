package openfile

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// On the writer's mount an append is readable as soon as it returns (F5). But only its save determines its offset,
// because another mount may append first, and a reader that had seen other bytes there could not follow the file.
// So a preview gives readers only the size of unsaved appends, and the first read of their bytes saves them.

func (w *workingCopy) hasOnlyAppendsLocked() bool {
	return w.status.Dirty && !w.status.HasPositionalChange && w.isUsableLocked()
}

func (f *File) hasReadersLocked() bool { return slices.ContainsFunc(f.views, (*View).hasReadersLocked) }

// hasHiddenAppendsLocked reports whether w has only appends, which the size that a new reader gets omits.
func (w *workingCopy) hasHiddenAppendsLocked() bool {
	if !w.hasOnlyAppendsLocked() || w.status.Size-w.status.Base.Size == w.countIncompleteBytesLocked() {
		return false
	}
	preview := w.file.getContentLocked().preview
	return preview == nil || preview.source != w
}

// revealAppends saves hidden appends, such as those that another mount's save has overtaken.
func (f *File) revealAppends(ctx context.Context) {
	f.saveCompletedCallsOfOthers(ctx, nil, (*workingCopy).hasHiddenAppendsLocked)
}

// getFixedSizeLocked returns the offset from which the reader of v may return unsaved appends.
func (v *View) getFixedSizeLocked() int64 {
	switch preview := v.content.preview; {
	case preview != nil && preview.discardedOffset != nil:
		return *preview.discardedOffset
	case preview != nil && !preview.source.status.HasPositionalChange:
		return preview.source.status.Base.Size
	default:
		return math.MaxInt64
	}
}

// discardPreviewedAppendsLocked makes the present readers of w's unsaved appends fail when they reach them.
func (w *workingCopy) discardPreviewedAppendsLocked() {
	if w.preview != nil && !w.status.HasPositionalChange {
		w.preview.discardedOffset = new(w.status.Base.Size)
	}
}

// readFixedBytes calls read, which reads the content of v and returns the end of its result. If that may include
// unsaved appends, it saves them and calls read again, while no append can begin.
func (v *View) readFixedBytes(ctx context.Context, read func() (end int64, _ error)) error {
	f := v.file
	f.mu.Lock()
	previous, fixedSize := v.content, v.getFixedSizeLocked()
	f.mu.Unlock()
	end, err := read()
	current := evaluate(f, func() content { return v.content })
	if err != nil || end <= fixedSize && (current.hasSourceOf(previous) || end <= previous.getSize()) {
		return err
	}
	return f.saveAppendsAndRead(ctx, read, func() bool {
		preview := current.preview
		return preview != nil && (preview.source.failure != nil || preview.discardedOffset != nil)
	})
}

// saveAppendsAndRead saves the mount's appends, and then calls read while no append can begin. hasFailedLocked reports
// whether the appends that read would return are lost.
func (f *File) saveAppendsAndRead(ctx context.Context, read func() (int64, error), hasFailedLocked func() bool) error {
	saveCtx, cancel := f.limitSavesAtOpen(ctx)
	defer cancel()
	if f.appendMu.lock(saveCtx) == nil {
		defer f.appendMu.unlock()
		f.saveOtherAppends(saveCtx, nil)
	}
	if err := saveCtx.Err(); errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("read of inode %d: its appends were not saved within client.timeout: %w",
			f.number, syscall.EIO)
	} else if err != nil {
		return err
	}
	if evaluate(f, hasFailedLocked) {
		return fmt.Errorf("read of inode %d: the save of its appends has failed: %w", f.number, syscall.EIO)
	}
	_, err := read()
	return err
}

// isGatewayReader reports whether h is read-only, but has the working copy of a gateway's appenders.
func (h *Handle) isGatewayReader() bool { return h.file.table.isGateway && h.isSharedReader() }

// getFixedCopySizeLocked returns the offset from which the working copy of h may have unsaved appends, now or later.
func (h *Handle) getFixedCopySizeLocked() int64 {
	switch w := h.copy; {
	case w == nil:
		return 0
	case w.status.HasPositionalChange:
		return w.status.Size
	default:
		return w.status.Base.Size
	}
}

// readFixedCopyBytes is readFixedBytes for a gateway's reader.
func (h *Handle) readFixedCopyBytes(ctx context.Context, read func() (end int64, _ error)) error {
	fixedSize := evaluate(h.file, h.getFixedCopySizeLocked)
	if end, err := read(); err != nil || end <= fixedSize {
		return err
	}
	return h.file.saveAppendsAndRead(ctx, read, func() bool { return h.copy != nil && h.copy.failure != nil })
}

// limitCopyLength shortens a CopyRange from offset of h, so that it omits unsaved appends that h must not see.
func (h *Handle) limitCopyLength(offset, length int64) (int64, error) {
	if !h.isGatewayReader() {
		return length, nil
	}
	fixedBytes := max(0, evaluate(h.file, h.getFixedCopySizeLocked)-offset)
	if fixedBytes < length && offset+fixedBytes < h.GetSize() {
		return 0, syscall.EOPNOTSUPP // The kernel then copies through the page cache.
	}
	return min(length, fixedBytes), nil
}

// borrowFixedBytes is readFixedBytes for a read at offset through h. A writable handle reads its own appends unsaved.
func (h *Handle) borrowFixedBytes(
	ctx context.Context, offset int64, borrow func() (filedata.BorrowedBytes, error),
) (borrowed filedata.BorrowedBytes, _ error) {
	readFixedBytes := h.view.readFixedBytes
	if h.isGatewayReader() {
		readFixedBytes = h.readFixedCopyBytes
	} else if !h.isReader {
		return borrow()
	}
	err := readFixedBytes(ctx, func() (_ int64, err error) {
		borrowed.Release()
		borrowed, err = borrow()
		return offset + int64(len(borrowed.Data)), err
	})
	if err != nil {
		borrowed.Release()
		return filedata.BorrowedBytes{}, err
	}
	return borrowed, nil
}
