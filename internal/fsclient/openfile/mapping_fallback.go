package openfile

import (
	"bytes"
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// Exception 2 before Linux 6.6, where a handle with direct I/O cannot have a shared mapping, and the
// page reads of a cached handle do not reveal one.
//
// The first read-write open of a version is cached, so it can be mapped. A second one shares its
// view if there is evidence of a mapping: the file's name, its first bytes, or the address space
// of the first opener. Otherwise it gets direct I/O, so that its mmap fails with ENODEV instead of
// losing stores. Of the opens with O_APPEND, which never share a view, the first is cached too.

// formatHeaderBytes covers the magic numbers of isMappedFormat.
const formatHeaderBytes = 20

// isMappedFormat reports whether header begins a NumPy array, or an SQLite or LMDB database.
func isMappedFormat(header []byte) bool {
	const lmdbMagicOffset = 16
	return bytes.HasPrefix(header, []byte("\x93NUMPY")) || bytes.HasPrefix(header, []byte(sqliteHeader)) ||
		bytes.HasPrefix(header[min(len(header), lmdbMagicOffset):], []byte(lmdbMagic))
}

func (f *File) needsMappingFallback() bool {
	return f.table.cache != nil && !f.table.cache.CanMapDirectIO()
}

// findAssumedMappingLocked returns the update view that may be mapped at the newest version, or nil.
func (f *File) findAssumedMappingLocked() *View {
	for _, v := range slices.Backward(f.views) {
		if v.kind == UpdateView && v.mapping.isAssumed && v.mapping.copy.status.Base.ID == f.getNewestIDLocked() {
			return v
		}
	}
	return nil
}

// assumeMappingLocked makes the first handle of a view use the page cache, if it could be mapped
// and no other view of its version can.
func (h *Handle) assumeMappingLocked() {
	f, v := h.file, h.view
	var isAssumed bool
	switch {
	case !f.needsMappingFallback() || !h.isReadable():
	case h.flags&syscall.O_APPEND != 0:
		isAssumed = !slices.ContainsFunc(f.handles, (*Handle).isOpenCachedAppender)
	case f.role != roleNone:
		v.setMappedCopyLocked(h.copy)
	default:
		isAssumed = h.flags&syscall.O_TRUNC != 0 || f.findAssumedMappingLocked() == nil
	}
	if isAssumed {
		v.mapping.copy, v.mapping.firstID, v.mapping.isAssumed = h.copy.retainLocked(), h.copy.status.Base.ID, true
	}
}

func (h *Handle) isOpenCachedAppender() bool {
	return h.flags&syscall.O_APPEND != 0 && !h.isReader && !h.usesDirectIO && !h.isFlushed.Load()
}

// recordCachedAppend marks the pages as stale if the kernel has cached a part of an append at kernelOffset,
// although its bytes go to offset. It does so only at the last part, so that no invalidation begins after
// the call has returned. That would keep a short read from lowering the kernel's size.
func (h *Handle) recordCachedAppend(kernelOffset, offset int64, isLastPart bool) {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	cache := &h.view.cache
	cache.hasMisplacedPages = cache.hasMisplacedPages || kernelOffset != offset
	if cache.hasMisplacedPages && isLastPart {
		cache.hasMisplacedPages, cache.hasCopyPages = false, true
		h.copy.markReplacedLocked(kernelOffset)
	}
}

// waitForStalePages gives the background invalidation of the view time to end before a cached write
// returns. It cannot end if the write holds a page's lock. But that page is the last one, and Linux
// keeps it locked only if it is not up to date, so all stale pages are then gone too.
func (h *Handle) waitForStalePages() {
	v := h.view
	hasStalePages := func() bool { return v.mapping.isAssumed && v.cache.staleCopyOffset != nil }
	for deadline := time.Now().Add(CloseDelay); evaluate(h.file, hasStalePages) && time.Now().Before(deadline); {
		time.Sleep(releasePollInterval)
	}
}

// prepareFirstCachedRead fixes the version that the empty page cache of an assumed mapping will show.
func (h *Handle) prepareFirstCachedRead(ctx context.Context, offset int64) error {
	f, v := h.file, h.view
	return h.useCopy(ctx, true, func(w *workingCopy) (err error) {
		if !evaluate(f, func() bool { return v.cache.hasCopyPages }) {
			err = f.retryDuringOutage(ctx, func() error { return w.adoptRecipientVersion(ctx, offset == 0) })
		}
		w.writer.MarkUsed()
		w.writer.MarkMapped()
		f.mu.Lock()
		defer f.mu.Unlock()
		v.cache.hasCopyPages = true
		return err
	})
}

// confirmAssumedMapping lets new opens share a cached view if there is evidence that it is mapped.
func (f *File) confirmAssumedMapping(ctx context.Context) {
	if !f.needsMappingFallback() {
		return
	}
	f.mu.Lock()
	v := f.findAssumedMappingLocked()
	if v == nil {
		f.mu.Unlock()
		return
	}
	w, opener := v.mapping.copy, v.handles[0].opener
	reader := w.writer.OpenReader()
	f.mu.Unlock()
	header := make([]byte, formatHeaderBytes)
	count, _ := reader.ReadAt(ctx, header, 0) // An unreadable header is no evidence.
	reader.Close()
	if !isMappedFormat(header[:count]) && !procfs.HasSharedMapping(opener, uint64(f.number)) {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if v.mapping.copy == w {
		w.writer.MarkUsed()
		v.mapping.isAssumed = false
	}
}

// waitForAssumedMappings keeps a descriptor that is already closed from denying the next its mapping.
func (f *File) waitForAssumedMappings() {
	mayBeClosed := func() bool {
		v := f.findAssumedMappingLocked()
		return v != nil && v.handles[0].isFlushed.Load()
	}
	for deadline := time.Now().Add(CloseDelay); f.needsMappingFallback() && time.Now().Before(deadline); {
		if !evaluate(f, mayBeClosed) {
			return
		}
		time.Sleep(releasePollInterval)
	}
}
