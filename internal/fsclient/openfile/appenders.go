package openfile

import (
	"context"
	"slices"
	"time"
)

// On the writer's mount an append is readable as soon as it returns (F5), but a preview shows only
// one working copy, and only on top of the newest version. So if a file that is being read has other
// unsaved appends, those are saved. A file without readers causes no such saves.
//
// Another mount's append displaces a preview: it takes the offset of bytes that readers have seen, so they cannot
// follow the file. A mount that has met such an appender therefore saves its appends instead of previewing them.

// displacedReaderDelay lets the reader of a displaced preview reach its end without an error, unless it is a follower.
const displacedReaderDelay = time.Second

// detectRemoteAppendLocked runs when an appender finds that the version newestID extends its base.
func (f *File) detectRemoteAppendLocked(baseID, newestID uint64) {
	f.hasRemoteAppends = f.hasRemoteAppends || newestID > max(baseID, f.savedID)
}

// isDisplacedLocked reports whether the content of v is a preview that was displaced displacedReaderDelay ago.
func (v *View) isDisplacedLocked() bool {
	f, p := v.file, v.content.preview
	if p == nil || !p.isAppend || p.savedID != 0 {
		return false
	}
	// The preview's own save may be known before its result is recorded.
	baseID := v.content.state.Version.GetNumber()
	if p.displaceTime.IsZero() && !p.source.isCommitting && f.getNewestIDLocked() > baseID &&
		f.newest.Version.Extends(baseID) && !v.getCurrentContentLocked().extends(v.content) {
		p.displaceTime = f.replaceTime
	}
	return !p.displaceTime.IsZero() && time.Since(p.displaceTime) >= displacedReaderDelay
}

// IsDisplaced reports whether h is a reader whose reads at its end must fail with ESTALE, because the file has
// more bytes, which it will never see.
func (h *Handle) IsDisplaced() bool { return h.isReader && evaluate(h.file, h.view.isDisplacedLocked) }

// RecordDisplacedRead records a read of a displaced reader, and reports whether it must fail. A reader that still had
// bytes to read may be no follower, so its first read at the end succeeds.
func (h *Handle) RecordDisplacedRead(isAtEnd bool) (isStale bool) {
	if !isAtEnd {
		h.hadUnreadBytes.Store(true)
		return false
	}
	return h.hasReadAtEnd.Swap(true) || !h.hadUnreadBytes.Load()
}

func (w *workingCopy) hasOnlyAppendsLocked() bool {
	return w.status.Dirty && !w.status.HasPositionalChange && w.failure == nil
}

// hasOnlyWholeAppendsLocked reports whether all unsaved changes are complete appends.
func (w *workingCopy) hasOnlyWholeAppendsLocked() bool {
	return w.hasOnlyAppendsLocked() && w.partialAppend == nil
}

func (f *File) hasReadersLocked() bool { return slices.ContainsFunc(f.views, (*View).hasReadersLocked) }

// listAppendersLocked returns the copies with only appends, the previewed one first, and whether
// any of their bytes are invisible.
func (f *File) listAppendersLocked() (appenders []*workingCopy, hasHiddenBytes bool) {
	if f.table.cache == nil || len(f.copies) == 0 {
		return nil, false
	}
	preview := f.getContentLocked().preview
	for _, w := range f.copies {
		switch {
		case !w.hasOnlyWholeAppendsLocked():
		case preview != nil && preview.source == w:
			appenders = slices.Insert(appenders, 0, w)
		default:
			appenders, hasHiddenBytes = append(appenders, w), true
		}
	}
	// An append that began before the first reader's open can have replaced the preview that this reader sees.
	if index := slices.IndexFunc(appenders, (*workingCopy).hasPreviewReadersLocked); index > 0 {
		appenders[0], appenders[index] = appenders[index], appenders[0]
	}
	return appenders, hasHiddenBytes
}

func (w *workingCopy) hasPreviewReadersLocked() bool {
	return w.preview != nil && slices.ContainsFunc(w.file.views, func(v *View) bool {
		return v.content.preview == w.preview && v.hasReadersLocked()
	})
}

// revealAppendsToReaders is revealAppends after a reader's open, or after a direct append. Whichever is later finds
// the bytes that the other could not.
func (f *File) revealAppendsToReaders(ctx context.Context) {
	isNeeded := evaluate(f, func() (hasHiddenBytes bool) {
		if f.hasReadersLocked() {
			_, hasHiddenBytes = f.listAppendersLocked()
		}
		return hasHiddenBytes
	})
	if !isNeeded || f.appendMu.lock(ctx) != nil {
		return
	}
	defer f.appendMu.unlock()
	f.revealAppends(ctx)
	f.SynchronizeViews(ctx)
}

// revealAppends saves the appends that readers cannot see yet. It runs before the lookup for a reader or for
// stat.
func (f *File) revealAppends(ctx context.Context) {
	f.mu.Lock()
	appenders, hasHiddenBytes := f.listAppendersLocked()
	f.mu.Unlock()
	if hasHiddenBytes {
		f.saveSelected(ctx, appenders, (*workingCopy).hasOnlyWholeAppendsLocked)
	}
}

// runVisibleAppend runs write, an append through h, so that the file's readers see its bytes.
func (h *Handle) runVisibleAppend(ctx context.Context, write func() error) error {
	f := h.file
	if f.table.cache == nil || !h.usesDirectIO || !evaluate(f, f.hasReadersLocked) {
		return write()
	}
	if err := f.appendMu.lock(ctx); err != nil {
		return err
	}
	defer f.appendMu.unlock()
	f.mu.Lock()
	appenders, hasHiddenBytes := f.listAppendersLocked()
	needsSaves := hasHiddenBytes || len(appenders) > 0 && appenders[0] != h.copy
	f.mu.Unlock()
	if needsSaves {
		f.saveSelected(ctx, appenders, (*workingCopy).hasOnlyWholeAppendsLocked)
	}
	catchUp := func(w *workingCopy) error {
		f.mu.Lock()
		isExtended := toVersion(f.newest).Extends(w.status.Base)
		if isExtended && !slices.ContainsFunc(f.copies, func(other *workingCopy) bool { return other.isCommitting }) {
			f.detectRemoteAppendLocked(w.status.Base.ID, f.getNewestIDLocked())
		}
		f.mu.Unlock()
		if !isExtended && h.isReadable() {
			return nil
		}
		return w.rebase(ctx)
	}
	if err := f.retryOnNewest(ctx, func() error { return h.useCopy(ctx, false, catchUp) }); err != nil {
		return err
	}
	return write()
}

// GetPartialAppendBytes returns the length of the earlier parts of the append in progress, or 0.
func (h *Handle) GetPartialAppendBytes() int64 { return h.partialAppendBytes.Load() }

// AppendPart is Append for the next part of a system call that writes callLength bytes, or for its
// last part if callLength is 0. The kernel's inode lock serializes the system calls of one handle.
// kernelOffset is the kernel's size, which may be outdated.
func (h *Handle) AppendPart(
	ctx context.Context, actor Actor, data []byte, kernelOffset, callLength int64,
) (expectsMoreParts bool, err error) {
	appendedBytes := h.partialAppendBytes.Load() + int64(len(data))
	if expectsMoreParts = appendedBytes < callLength; expectsMoreParts {
		h.partialAppendBytes.Store(appendedBytes)
	}
	if err = h.appendBytes(ctx, actor, data, expectsMoreParts); err == nil && !h.usesDirectIO {
		h.recordCachedAppend(kernelOffset, h.GetSize()-int64(len(data)), !expectsMoreParts)
	}
	if err == nil && expectsMoreParts {
		return true, nil
	}
	// runVisibleAppend has skipped a cached append, because the holder of appendMu may wait for its page.
	if f := h.file; h.partialAppendBytes.Swap(0) != 0 || !h.usesDirectIO {
		if evaluate(f, f.hasReadersLocked) {
			f.revealAppends(ctx)
		}
		f.synchronizeOtherViews(ctx, h.view)
		h.waitForStalePages()
	} else {
		f.revealAppendsToReaders(ctx)
	}
	return false, err
}
