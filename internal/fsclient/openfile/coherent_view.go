package openfile

import (
	"cmp"
	"context"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/applications"
)

// The opens of a file in a shared directory, and those that package applications selects, use one CoherentView. All
// its handles, read-only ones too, are buffered and have one working copy, so the kernel orders them as on a local
// disk. The mount's claim of the file (claim.go) keeps other clients from saving it meanwhile.
//
// Without a claim, the view is outdated by another mount's save. Its handles keep their version, and later opens get a
// new view.

// sharingState holds the fields of a file for those rules. File.mu guards them.
type sharingState struct {
	// view is the latest CoherentView, or nil. mode is the sharing of its first handle.
	view *View
	mode applications.Sharing
	// isInSharedDirectory is set if all opens use that view.
	isInSharedDirectory bool
	// isVolatile is set once a LockRule with IsVolatile has matched.
	isVolatile bool
	// claimedEntry is the file's key in Table.claimedFiles, or nil.
	claimedEntry *directoryEntry
}

// ObserveDirectoryMark records whether a name of the file is in a shared directory, and reports whether all its opens
// must now use the CoherentView. That holds for any name until the view's last handle is closed.
func (f *File) ObserveDirectoryMark(isMarked bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	state := &f.sharing
	state.isInSharedDirectory = isMarked || state.isInSharedDirectory && f.hasCoherentHandlesLocked()
	return state.isInSharedDirectory && !f.table.isGateway
}

func (f *File) hasCoherentHandlesLocked() bool {
	return f.sharing.view != nil && len(f.sharing.view.handles) > 0
}

func (h *Handle) canMapForWriting() bool {
	return h.file.table.cache != nil && h.flags&syscall.O_ACCMODE == syscall.O_RDWR
}

// IsCoherent reports whether v is a CoherentView.
func (v *View) IsCoherent() bool { return evaluate(v.file, v.isCoherentLocked) }

func (v *View) isCoherentLocked() bool { return v.kind == CoherentView }

// acceptsCoherentOpensLocked reports whether a new handle of v would see the newest version, possibly after a rebase.
func (v *View) acceptsCoherentOpensLocked() bool {
	w := v.mapping.copy
	keepsVersion := func(h *Handle) bool { return h.sharing != applications.SharedAfterLock }
	return w == nil || w.isCurrentLocked() || w.local.Load() != nil ||
		w.checkSavableLocked() == nil && !w.status.Dirty && !slices.ContainsFunc(v.handles, keepsVersion)
}

// selectCoherentView is SelectView. It returns nil if request needs another kind of view.
func (f *File) selectCoherentView(request ViewRequest) *View {
	if request.Kind != CoherentView && request.Kind != UpdateView {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if request.Kind == UpdateView && !f.hasCoherentHandlesLocked() {
		return nil
	}
	if !f.hasCoherentHandlesLocked() {
		if mappable := f.findMappableViewLocked(); mappable != nil {
			mappable.makeCoherentLocked(applications.SharedWithoutClaim)
		}
	}
	v := f.sharing.view
	if v == nil || v.referenceCount == 0 || !v.acceptsCoherentOpensLocked() {
		v = f.addViewLocked(CoherentView, request.NewID)
		f.sharing.view = v
	}
	if len(v.handles) == 0 {
		v.content = f.getContentLocked()
	}
	v.referenceCount++
	return v
}

// makeCoherentLocked turns the buffered view of earlier opens into the file's CoherentView.
func (v *View) makeCoherentLocked(mode applications.Sharing) {
	hasOtherCopy := func(h *Handle) bool { return h.copy != v.mapping.copy }
	if v.kind == UpdateView && v.mapping.isBuffered && !slices.ContainsFunc(v.handles, hasOtherCopy) {
		v.kind, v.mapping.isShared = CoherentView, true
		v.file.sharing.view, v.file.sharing.mode = v, mode
	}
}

// openCoherently is Open for a CoherentView. The caller has made any claim for h.
func (h *Handle) openCoherently(ctx context.Context, request OpenRequest) error {
	f, v := h.file, h.view
	attach := func() error {
		if err := v.joinMu.lock(ctx); err != nil {
			return err
		}
		defer v.joinMu.unlock()
		return v.changeContent(ctx, func() error { return h.attachCoherentlyLocked(ctx, request) })
	}
	var err error
	if request.CanRepeat() {
		err = attach()
	} else {
		err = repeatWhileStale(ctx, attach) // The handles of an older version may already be closed.
	}
	if err != nil {
		return err
	}
	if h.sharing == applications.SharedAfterLock {
		err = h.useCopy(ctx, func(w *workingCopy) error { return w.rebase(ctx) })
		f.SynchronizeViews(ctx)
	}
	if err == nil {
		err = h.completeOpen(ctx, request)
	}
	if err != nil {
		_ = h.Discard(ctx) // The client repeats an unlock that fails.
	}
	return err
}

func (h *Handle) attachCoherentlyLocked(ctx context.Context, request OpenRequest) error {
	f, v := h.file, h.view
	if !v.acceptsCoherentOpensLocked() && (h.IsWritable() || !request.IsViewCurrent) {
		return syscall.ESTALE
	}
	if v.mapping.copy == nil {
		w, err := v.acquireCoherentCopyLocked(ctx, request)
		if err != nil {
			return err
		}
		if !f.hasCoherentHandlesLocked() || !f.sharing.view.acceptsCoherentOpensLocked() {
			f.sharing.view, f.sharing.mode = v, h.sharing
		}
		v.mapping = mapping{copy: w, isBuffered: true, isShared: true, acceptsOpens: true}
		v.invalidateAttributes()
	}
	w := v.mapping.copy.retainLocked()
	w.writer.MarkUsed()
	if f.lockingCopy == nil {
		f.lockingCopy = w
	}
	if h.claimsAtOpen() {
		w.lockSession = cmp.Or(w.lockSession, f.locks[mountOwner].session)
	}
	h.copy = w
	h.reportedSize.Store(w.status.Size)
	h.assignOpenIndexLocked()
	v.addHandleLocked(h)
	return nil
}

// acquireCoherentCopyLocked returns a reference to the working copy for the first handle of v.
func (v *View) acquireCoherentCopyLocked(ctx context.Context, request OpenRequest) (*workingCopy, error) {
	f := v.file
	if f.hasCoherentHandlesLocked() && f.sharing.view.mapping.copy.isCurrentLocked() {
		return f.sharing.view.mapping.copy.retainLocked(), nil
	}
	if w := f.lockingCopy; w != nil && w.isCurrentLocked() {
		return w.retainLocked(), nil
	}
	w, err := f.addCopyLocked(ctx, preparedOpen{OpenRequest: request, versions: &v.versions})
	if err == nil && (f.lockingCopy == nil || !f.lockingCopy.status.Dirty) {
		f.lockingCopy = w
	}
	return w, err
}

// joinCoherentCopy gives a new writer the working copy of the CoherentView, if no lookup could lead its open there.
func (h *Handle) joinCoherentCopy(ctx context.Context) error {
	if h.isReader || !h.file.table.NeedsCoherentView(h.sharing) || h.view.IsCoherent() {
		return nil
	}
	defer h.file.SynchronizeViews(ctx)
	return h.joinLockingCopy(ctx)
}

// checkCoherentMove precedes the move of h to the newest version after a grant. It fails with ESTALE if that would
// change the bytes of a reader that takes no locks.
func (h *Handle) checkCoherentMove(ctx context.Context) error {
	v := h.view
	isPlainReader := func(other *Handle) bool {
		return !other.IsWritable() && !other.hasRequestedLock.Load() && !other.isClosing.Load()
	}
	return repeatWhileStale(ctx, func() error {
		return evaluate(h.file, func() error {
			if v.isCoherentLocked() && h.copy != nil && !h.copy.isCurrentLocked() &&
				slices.ContainsFunc(v.handles, isPlainReader) {
				return syscall.ESTALE
			}
			return nil
		})
	})
}

// TruncateCoherently is a truncation by path of the CoherentView v.
func (v *View) TruncateCoherently(ctx context.Context, actor Actor, size int64) error {
	request := OpenRequest{Actor: actor, Flags: syscall.O_WRONLY, Route: AfterLookup, holdsInodeLock: true}
	request.Sharing = v.file.ChooseSharing(ctx, request)
	v.EndSizeReply()
	h, err := v.Open(ctx, request)
	if err != nil {
		return err
	}
	if err = h.Truncate(ctx, actor, size); err == nil {
		err = h.SyncWithLockedPages(ctx)
	}
	return cmp.Or(err, h.Close(context.WithoutCancel(ctx)))
}
