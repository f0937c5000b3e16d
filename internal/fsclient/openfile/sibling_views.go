package openfile

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// Two views are siblings if they have one working copy, or if the copy of one can still replace that of the other. They
// result from opens that precede a mapping (admission.go). Two rules keep their mappings coherent:
//
//   - A page is cached in at most one sibling. So a view that needs another's stores sends a READ.
//   - A view without unsaved changes takes the working copy of a mapped sibling, at its next page fault or change.
//
// A read call does not, because it must not mix two versions.

// readPageLifetime is how long the pages of a read call stay cached beside a mapped sibling with another working copy.
const readPageLifetime = time.Millisecond

// PageReader describes the cause of a read of pages.
type PageReader struct {
	Thread procfs.ThreadID
	// IsReadCall reports whether that is known to be a call such as read or sendfile. It runs without locks.
	IsReadCall func() bool
}

// isMappingFault reports whether reader may be a page fault of a shared mapping. The caller holds no lock.
func (f *File) isMappingFault(reader PageReader) bool {
	if reader.IsReadCall() {
		return false
	}
	isMapped, isKnown := f.findWritableMapping(reader.Thread)
	return isMapped || !isKnown
}

// isCurrentLocked reports whether w can be saved, and has missed no version.
func (w *workingCopy) isCurrentLocked() bool {
	return w.checkSavableLocked() == nil && !w.isAbandonedLocked() && (w.hasNewestBaseLocked() || w.isCommitting)
}

// continuesLocked reports whether w is current, and derives from the version that the handles of other have seen.
func (w *workingCopy) continuesLocked(other *workingCopy) bool {
	seenID := other.status.Base.ID
	if other.handOff.isSuperseded || !other.writer.GetStatus().Used {
		seenID = w.status.Base.ID
	}
	return w.isCurrentLocked() && max(w.originID, other.originID) <= seenID && seenID <= w.status.Base.ID
}

// listSiblingsLocked returns the buffered siblings of the view of h. It omits those that locks order with it.
func (h *Handle) listSiblingsLocked() (siblings []*View) {
	if h.copy == nil || h.sharesCopy || !canJoinMapping(h.flags) {
		return nil
	}
	for _, v := range h.file.views {
		w := v.mapping.copy
		if v != h.view && v.mapping.acceptsOpens && (!v.hasLockUsersLocked() || !h.view.hasLockUsersLocked()) &&
			(w == h.copy || w.continuesLocked(h.copy) || h.copy.continuesLocked(w)) {
			siblings = append(siblings, v)
		}
	}
	return siblings
}

// isSiblingOfEqualSize reports whether v maps the working copy of other, and the kernel needs no larger size for v.
func (v *View) isSiblingOfEqualSize(other *View) bool {
	return evaluate(v.file, func() bool {
		return v.mapping.acceptsOpens && v.mapping.copy == other.mapping.copy && v.cache.grownCopy == nil
	})
}

func (v *View) hasLockUsersLocked() bool {
	return slices.ContainsFunc(v.handles, func(h *Handle) bool { return h.hasRequestedLock.Load() })
}

// listOtherSiblingsLocked is listSiblingsLocked for those whose working copy differs from that of h, and continues it.
func (h *Handle) listOtherSiblingsLocked() []*View {
	return slices.DeleteFunc(h.listSiblingsLocked(), func(v *View) bool {
		return v.mapping.copy == h.copy || !v.mapping.copy.continuesLocked(h.copy)
	})
}

// acquirePages evicts pages from all siblings before the view of h caches them. A READ waits only for those that have
// arrived later or are being answered, so READ requests alone cannot deadlock.
func (h *Handle) acquirePages(ctx context.Context, pages filedata.Range) error {
	f, v := h.file, h.view
	f.mu.Lock()
	v.pages.RecordMissing(pages)
	for {
		siblings := h.listSiblingsLocked()
		index := slices.IndexFunc(siblings, func(sibling *View) bool {
			return (!h.usesDirectIO || sibling.mapping.copy == h.copy) && len(sibling.pages.ListCached(pages)) > 0
		})
		if index < 0 {
			v.pages.RecordRead(pages)
			f.mu.Unlock()
			return nil
		}
		cached := siblings[index].pages.ListCached(pages)[0]
		f.mu.Unlock()
		select {
		case <-startTask(func() { siblings[index].releasePages(context.Background(), cached) }):
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(mappingSizeTimeout):
			return fmt.Errorf("another open of inode %d did not release the page at offset %d within %v; %s: %w",
				f.number, cached.Start, mappingSizeTimeout, sharedDirectoryAdvice, syscall.EIO)
		}
		f.mu.Lock()
	}
}

// writeBackSiblings gives the working copy of h the stores to pages in its other views, for a request that has locked
// no page.
func (h *Handle) writeBackSiblings(ctx context.Context, pages filedata.Range) {
	siblings := evaluate(h.file, func() []*View {
		return slices.DeleteFunc(h.listSiblingsLocked(), func(v *View) bool {
			return v.mapping.copy != h.copy || len(v.pages.ListCached(pages)) == 0
		})
	})
	for _, v := range siblings {
		for _, cached := range evaluate(h.file, func() filedata.RangeSet { return v.pages.ListCached(pages) }) {
			v.releasePages(ctx, cached)
		}
	}
}

// releasePages evicts pages for a sibling, and returns once their stores are in the working copy.
func (v *View) releasePages(ctx context.Context, pages filedata.Range) {
	f, cache := v.file, v.file.table.cache
	// Before Linux 6.16, an eviction does not wait for a writeback that has begun earlier.
	if !f.isUnmapAsynchronous() || !evaluate(f, func() bool { return v.mapping.isShared || v.mapping.lock != nil }) {
		v.evictPages(ctx, pages, false)
		return
	}
	finish := evaluate(f, func() func(bool) { return v.pages.BeginEviction(pages) })
	cache.DrainPages(ctx, v.ID, pages.Start, pages.End-pages.Start)
	f.mu.Lock()
	defer f.mu.Unlock()
	finish(false)
}

// joinSiblingForRead follows acquirePages. It fails if a mapping of h would miss the stores of a sibling.
func (h *Handle) joinSiblingForRead(ctx context.Context, pages filedata.Range, isMappingFault func() bool) error {
	f, v := h.file, h.view
	if h.usesDirectIO || len(evaluate(f, h.listSiblingsLocked)) == 0 {
		return nil
	}
	hasSibling := func(isSelected func(*View) bool) bool {
		return evaluate(f, func() bool { return slices.ContainsFunc(h.listOtherSiblingsLocked(), isSelected) })
	}
	if !evaluate(f, v.isMappedLocked) && !isMappingFault() {
		if hasSibling((*View).isMappedLocked) { // A later mapping must cause its own READ.
			time.AfterFunc(readPageLifetime, func() { v.evictPages(context.Background(), pages, false) })
		}
		return nil
	}
	f.mu.Lock()
	v.mapping.isShared = true
	f.mu.Unlock()
	if err := h.joinMappedSibling(ctx); err != nil {
		return err
	}
	if hasSibling(func(sibling *View) bool { return sibling.mapping.copy.hasStores }) {
		return fmt.Errorf("a mapping of inode %d would miss the stores of another, because its open has unsaved "+
			"writes or locks; %s: %w", f.number, sharedDirectoryAdvice, syscall.EIO)
	}
	return nil
}

// joinSiblingForEdit precedes the edit c. The caller holds no lock.
func (h *Handle) joinSiblingForEdit(ctx context.Context, c change) error {
	f := h.file
	if len(evaluate(f, h.listSiblingsLocked)) == 0 {
		return nil
	}
	undecided := evaluate(f, func() []*View {
		// /proc waits for a munmap, which waits for its writeback. It also does not show which view a process maps.
		if c.isWriteback || h.view.mapping.isShared || !h.canLeaveCopyLocked() {
			return nil
		}
		return h.listOtherSiblingsLocked()
	})
	f.detectMapping(ctx, undecided)
	err := h.joinMappedSibling(ctx)
	if err == nil && !c.isWriteback && !c.blocksPages {
		h.writeBackSiblings(ctx, toPages(c.offset, appendOffset))
	}
	return err
}

func (h *Handle) canLeaveCopyLocked() bool {
	w := h.copy
	return w != nil && !w.status.Dirty && w.failure == nil && w.lockSession == 0 && w != h.file.lockingCopy
}

// joinMappedSibling replaces the working copy of h with that of a mapped sibling, if that loses nothing.
func (h *Handle) joinMappedSibling(ctx context.Context) error {
	f := h.file
	findCopyLocked := func() *workingCopy {
		siblings := h.listOtherSiblingsLocked()
		if index := slices.IndexFunc(siblings, (*View).isMappedLocked); index >= 0 && h.canLeaveCopyLocked() {
			return siblings[index].mapping.copy
		}
		return nil
	}
	if evaluate(f, findCopyLocked) == nil {
		return nil
	}
	defer f.startSynchronization()
	return h.useCopy(ctx, func(w *workingCopy) error {
		f.mu.Lock()
		defer f.mu.Unlock()
		if next := findCopyLocked(); next != nil {
			w.replaceLocked(next, func(*Handle) bool { return true })
		}
		return nil
	})
}
