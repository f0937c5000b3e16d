package openfile

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// PageCache is the kernel's cache of the pages and the size of each view.
//
// Each call makes the kernel discard the attributes in every reply that is in flight for
// the view. A call that concerns pages waits for their reads and writes, which may queue
// behind the release of a handle. Its caller must hold no lock other than View.contentMu.
type PageCache interface {
	// InvalidateAttributes makes the kernel ask for the attributes again. It never blocks.
	InvalidateAttributes(viewID uint64)
	// InvalidatePages writes back and drops pages. A length of 0 means all from offset.
	InvalidatePages(viewID uint64, offset, length int64)
	// StorePages puts data into the pages, and raises the size to its end.
	StorePages(viewID uint64, offset int64, data []byte)
	// RaiseSize raises the size, which must be positive. It locks the last page, but changes no byte.
	RaiseSize(viewID uint64, size int64)
	// CanMapDirectIO reports whether a handle with direct I/O can have a shared mapping.
	CanMapDirectIO() bool
	// IsUnmapSynchronous reports whether munmap waits for the replies to its writeback.
	IsUnmapSynchronous() bool
	// GetReadAheadBytes returns the maximum size of a read-ahead window.
	GetReadAheadBytes() int64
}

// cacheState describes how the kernel's cache of a view differs from the view.
type cacheState struct {
	// hasContentPages is set once the kernel may have pages of View.content.
	hasContentPages bool
	// staleContentOffset, if not nil, is where those pages begin to differ from it.
	staleContentOffset *int64
	// isSizeUnknown is set if the kernel's size may differ from that of the content, or
	// of the version that the view's writer saves.
	isSizeUnknown bool

	// hasCopyPages is set once the kernel may have pages of the mapped working copy.
	hasCopyPages bool
	// staleCopyOffset, if not nil, is where the pages of the mapped working copy begin to
	// differ from it. Each change stores a new pointer.
	staleCopyOffset *int64
	// outdated describes those differences for writeback.go. A change replaces the slice.
	outdated []*outdatedBytes
	// hasMisplacedPages is set during an append that the kernel caches at an outdated size.
	hasMisplacedPages bool
	// grownCopy is a working copy of the view that has grown without a write, or nil.
	grownCopy *workingCopy
}

func (v *View) invalidateAttributes() {
	if cache := v.file.table.cache; cache != nil {
		cache.InvalidateAttributes(v.ID)
	}
}

// recordContentChangeLocked records which parts of the kernel's cache become stale when v.content changes to
// next. It must run before that change.
func (v *View) recordContentChangeLocked(next content) {
	v.cache.isSizeUnknown = true
	switch size := v.content.getSize(); {
	case v.mapping.copy != nil:
	case !next.extends(v.content):
		v.cache.staleContentOffset = new(int64(0))
	case v.cache.hasContentPages:
		// The kernel pads the last page with zeros, and after a short read also the pages beyond it.
		v.cache.staleContentOffset = &size
	}
}

// changeContent runs change with File.mu held, and then tells the kernel of any new content.
// sendfile, splice and copy_file_range stop at the kernel's size without asking for it.
func (v *View) changeContent(ctx context.Context, change func() error) error {
	f, cache := v.file, v.file.table.cache
	if err := v.contentMu.lock(ctx); err != nil {
		return err
	}
	defer v.contentMu.unlock()
	f.mu.Lock()
	err := change()
	state, size, hasWriters := v.cache, v.content.getSize(), v.writerCount > 0
	v.cache.staleContentOffset = nil
	var reader *filedata.Reader
	if cache != nil && state.isSizeUnknown && v.mapping.copy == nil && v.hasReadersLocked() {
		reader = v.handles[slices.IndexFunc(v.handles, func(h *Handle) bool { return h.isReader })].getReader()
	}
	f.mu.Unlock()
	if cache == nil || !state.isSizeUnknown {
		return err
	}
	if state.staleContentOffset != nil {
		cache.InvalidatePages(v.ID, *state.staleContentOffset, 0)
	}
	if reader != nil && v.sendSize(ctx, reader, size) && !hasWriters {
		f.mu.Lock()
		v.cache.isSizeUnknown = false
		f.mu.Unlock()
	}
	return err
}

// sendSize raises the kernel's size by storing the last byte. If that
// is unreadable it does nothing, so that the next reply with attributes carries the size.
func (v *View) sendSize(ctx context.Context, reader *filedata.Reader, size int64) (isSent bool) {
	if size > 0 {
		lastByte := make([]byte, 1)
		if count, _ := reader.ReadAt(ctx, lastByte, size-1); count == 0 {
			return false
		}
		v.file.table.cache.StorePages(v.ID, size-1, lastByte)
	}
	v.invalidateAttributes()
	return true
}

// canAdvanceLocked reports whether v has readers, and more bytes for them.
func (v *View) canAdvanceLocked() bool {
	if !v.hasReadersLocked() {
		return false
	}
	next := v.getCurrentContentLocked()
	return next.extends(v.content) && (!next.equals(v.content) || v.cache.isSizeUnknown && v.writerCount == 0)
}

// markPagesStaleLocked records that the bytes of w from offset on have changed, in the
// views that map it other than except.
func (w *workingCopy) markPagesStaleLocked(offset int64, except *View) {
	for _, v := range w.file.views {
		if v.mapping.copy != w || v == except || !v.cache.hasCopyPages {
			continue
		}
		if previous := v.cache.staleCopyOffset; previous != nil {
			v.cache.staleCopyOffset = new(min(offset, *previous))
		} else {
			v.cache.staleCopyOffset = new(offset)
		}
	}
}

// markReplacedLocked records that w has other bytes than the kernel has seen.
func (w *workingCopy) markReplacedLocked(previousSize int64) {
	w.markPagesStaleLocked(0, nil)
	for _, h := range w.file.handles {
		if h.copy != w {
			continue
		}
		h.view.cache.isSizeUnknown = true
		// A database asks for the size itself.
		needsSize := h.usesDirectIO || h.view.mapping.isAssumed
		if w.status.Size > previousSize && h.isReadable() && needsSize {
			h.view.cache.grownCopy = w
		}
	}
}

// listOutdatedViewsLocked returns the views for which synchronize has work.
func (f *File) listOutdatedViewsLocked() (views []*View) {
	if f.table.cache == nil {
		return nil
	}
	for _, v := range f.views {
		if v.cache.staleCopyOffset != nil || v.cache.grownCopy != nil ||
			v.canAdvanceLocked() || v.hasLargerWriterLocked() {
			views = append(views, v)
		}
	}
	return views
}

// SynchronizeViews tells the kernel about all changes of the file that it has not made itself.
func (f *File) SynchronizeViews(ctx context.Context) {
	for _, v := range evaluate(f, f.listOutdatedViewsLocked) {
		v.synchronize(ctx)
	}
}

// synchronizeOtherViews is SynchronizeViews for a request during which the kernel blocks pages of
// own. Two of those could wait for each other, so the second leaves its work to a goroutine.
func (f *File) synchronizeOtherViews(ctx context.Context, own *View) {
	for _, v := range evaluate(f, f.listOutdatedViewsLocked) {
		if v != own && f.pageHolderMu.TryLock() {
			v.synchronize(ctx)
			f.pageHolderMu.Unlock()
		} else {
			if v == own {
				go v.sendCopySize() // It must not wait behind the invalidation of a locked page.
			}
			v.startSynchronization(ctx)
		}
	}
}

// startSynchronization is SynchronizeViews for a request for which page I/O may be waiting.
func (f *File) startSynchronization(ctx context.Context) {
	for _, v := range evaluate(f, f.listOutdatedViewsLocked) {
		v.startSynchronization(ctx)
	}
}

// startSynchronization runs synchronize in the background, in at most one goroutine.
func (v *View) startSynchronization(ctx context.Context) {
	if v.synchronizationCount.Add(1) > 1 {
		return
	}
	go func() {
		for count := int32(1); count > 0; count = v.synchronizationCount.Add(-count) {
			v.synchronize(context.WithoutCancel(ctx))
		}
	}()
}

func (v *View) synchronize(ctx context.Context) {
	f, cache := v.file, v.file.table.cache
	f.mu.Lock()
	state, canAdvance := v.cache, v.canAdvanceLocked()
	contentSize, hasLargerWriter := v.content.getSize(), v.hasLargerWriterLocked()
	if state.staleCopyOffset != nil && *state.staleCopyOffset == 0 {
		v.cache.hasCopyPages = false
	}
	f.mu.Unlock()

	if canAdvance {
		// A reader that cannot advance now gets the error when it asks for the size.
		_ = v.changeContent(ctx, func() error { _, err := v.advanceLocked(ctx); return err })
	}
	if hasLargerWriter {
		cache.InvalidatePages(v.ID, contentSize, 0)
	}
	if state.staleCopyOffset != nil {
		cache.InvalidatePages(v.ID, *state.staleCopyOffset, 0)
		// The pages have stayed marked as stale until now, so that a concurrent caller does not return while
		// stale pages exist.
		f.mu.Lock()
		if v.cache.staleCopyOffset == state.staleCopyOffset {
			v.cache.staleCopyOffset = nil
		}
		v.dropOutdatedBytesLocked(state.outdated)
		f.mu.Unlock()
	}
	if state.grownCopy != nil {
		v.sendCopySize()
	}
}

// sendCopySize raises the kernel's size to that of a working copy that has grown. It must not store the last
// byte, which could replace a byte of a mapping, or of a cached write that the mount has not yet received.
func (v *View) sendCopySize() {
	f := v.file
	getUnsentSize := func() int64 {
		if v.cache.grownCopy == nil || v.hasReadersLocked() {
			return 0
		}
		return v.cache.grownCopy.status.Size
	}
	size := evaluate(f, getUnsentSize)
	if size > 0 {
		f.table.cache.RaiseSize(v.ID, size)
		v.invalidateAttributes()
	}
	// grownCopy has stayed set until now, so that a concurrent caller does not return early.
	f.mu.Lock()
	defer f.mu.Unlock()
	if getUnsentSize() <= size {
		v.cache.grownCopy = nil
	}
}
