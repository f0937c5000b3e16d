package openfile

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// The kernel splits a large append into several requests, between which another process can close the descriptor.
// A save at that point would let the bytes of another appender land inside one write. So would an append to a shared
// working copy through another kernel inode, which the kernel does not exclude.

// appendPartTimeout is how long a save waits for the next request of an append, whose call may have failed.
const appendPartTimeout = 10 * time.Second

// CallPart is the position of a request in its system call.
type CallPart uint8

const (
	// LastPart ends the call.
	LastPart CallPart = iota
	// InnerPart is followed by another request.
	InnerPart
	// UnknownPart may be either. Its call has ended once the kernel has released its lock of the inode.
	UnknownPart
)

// partialAppend is an append that may have further requests.
type partialAppend struct {
	thread procfs.ThreadID
	view   *View
	// length counts its unsaved bytes, which are the last of the working copy. File.mu guards it and lastPart.
	length   int64
	lastPart CallPart
	// done is closed when it no longer is workingCopy.partialAppend.
	// probe closes awaited, and waits for the inode lock.
	done, awaited chan struct{}
	probe         sync.Once
}

// recordAppendPartLocked updates w.partialAppend after the edit c through view has added growth bytes.
func (w *workingCopy) recordAppendPartLocked(c change, view *View, growth int64) {
	if c.isWriteback {
		return
	}
	if c.part == LastPart || growth <= 0 {
		w.endPartialAppendLocked()
		return
	}
	if w.partialAppend == nil {
		w.partialAppend = &partialAppend{
			thread: c.actor.Thread, view: view, done: make(chan struct{}), awaited: make(chan struct{}),
		}
	}
	w.partialAppend.length += growth
	w.partialAppend.lastPart = c.part
}

// countIncompleteBytesLocked returns how many final bytes of w belong to a call that is known not to have returned.
func (w *workingCopy) countIncompleteBytesLocked() int64 {
	if partial := w.partialAppend; partial != nil && partial.lastPart == InnerPart {
		return partial.length
	}
	return 0
}

func (w *workingCopy) endPartialAppendLocked() {
	if w.partialAppend != nil {
		close(w.partialAppend.done)
		w.partialAppend = nil
	}
}

// endPartialAppend spares saves the wait for an append to the copy of h, if hasEnded reports that its call has.
func (h *Handle) endPartialAppend(hasEnded func(*partialAppend) bool) {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	if w := h.copy; w != nil && w.partialAppend != nil && hasEnded(w.partialAppend) {
		w.endPartialAppendLocked()
	}
}

// isAppendingLocked reports whether thread is between two requests of an append to w.
func (w *workingCopy) isAppendingLocked(thread procfs.ThreadID) bool {
	return w.partialAppend != nil && w.partialAppend.thread == thread
}

// IsWithinAppend reports whether a call that appends through the view of h has sent only some of its requests.
func (h *Handle) IsWithinAppend() bool {
	return evaluate(h.file, func() bool {
		return h.copy != nil && h.copy.partialAppend != nil && h.copy.partialAppend.view == h.view
	})
}

// continuesAppend reports whether c is a further request of a partial append. It ends any other partial append of the
// same thread or view, neither of which can be in two calls.
func (h *Handle) continuesAppend(c change) (isContinued bool) {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	for _, w := range h.file.copies {
		switch partial := w.partialAppend; {
		case partial == nil:
		case c.isAppend && w == h.copy && partial.view == h.view && partial.thread == c.actor.Thread:
			isContinued = true
		case partial.view == h.view || partial.thread == c.actor.Thread && partial.thread != 0:
			w.endPartialAppendLocked()
		}
	}
	return isContinued
}

// lockAppends locks appendMu, so that no append can begin, and waits for the partial appends of all copies.
func (f *File) lockAppends(ctx context.Context) error {
	if err := f.appendMu.lock(ctx); err != nil {
		return err
	}
	for _, w := range f.listOtherCopies(nil, func(w *workingCopy) bool { return w.partialAppend != nil }) {
		if err := w.waitForRunningAppend(ctx); err != nil {
			f.appendMu.unlock()
			return err
		}
	}
	return nil
}

// waitForRunningAppend waits for the end of the present partial append, unless the request ctx may belong to it.
// It ends one whose thread has exited, or that makes no progress. The caller does not hold w.mu.
func (w *workingCopy) waitForRunningAppend(ctx context.Context) error {
	f := w.file
	partial := evaluate(f, func() *partialAppend { return w.partialAppend })
	if partial == nil || f.table.cache.MayHoldInodeLock(ctx, partial.view.ID) {
		return nil
	}
	endAppend := func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		if w.partialAppend == partial {
			w.endPartialAppendLocked()
		}
	}
	var idleTime time.Duration
	for previousLength := int64(0); ; idleTime += CloseDelay {
		f.mu.Lock()
		if partial.lastPart == UnknownPart {
			partial.probe.Do(func() {
				close(partial.awaited)
				go f.table.cache.WaitForInodeLock(partial.view.ID, endAppend)
			})
		}
		if partial.length != previousLength || partial.view.isAppending.Load() {
			previousLength, idleTime = partial.length, 0
		}
		f.mu.Unlock()
		if idleTime > appendPartTimeout || partial.thread != 0 && procfs.HasExited(partial.thread) {
			endAppend()
		}
		select {
		case <-partial.done:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(CloseDelay):
		}
	}
}

// saveCompletedCallsOfOthers runs saveCompletedCalls for the result of listOtherCopies. The writers' own calls report
// any failure.
func (f *File) saveCompletedCallsOfOthers(ctx context.Context, h *Handle, isSelectedLocked func(*workingCopy) bool) {
	copies := f.listOtherCopies(h, isSelectedLocked)
	f.mu.Lock()
	slices.SortFunc(copies, func(a, b *workingCopy) int { return a.dirtyTime.Compare(b.dirtyTime) })
	f.mu.Unlock()
	for _, w := range copies {
		_ = f.runDetached(ctx, nil, func(ctx context.Context) error {
			return w.saveCompletedCalls(ctx, func() bool { return isSelectedLocked(w) })
		})
	}
}

// saveCompletedCalls is save for the changes of all calls that began before it. It waits for the rest of a running
// append, and leaves a later one unsaved. It does nothing if w has ended, or if isNeededLocked reports false.
func (w *workingCopy) saveCompletedCalls(ctx context.Context, isNeededLocked func() bool) error {
	f := w.file
	awaited := evaluate(f, func() *partialAppend { return w.partialAppend })
	if awaited != nil {
		if err := w.waitForRunningAppend(ctx); err != nil {
			return err
		}
	}
	return w.runIfOpen(ctx, func() error {
		f.mu.Lock()
		partial, isNeeded, hasOnlyAppends := w.partialAppend, isNeededLocked(), w.hasOnlyAppendsLocked()
		growth := w.status.Size - w.status.Base.Size
		f.mu.Unlock()
		// partial.length changes only while w.mu is held.
		switch {
		case !isNeeded:
			return nil
		case partial == nil || partial == awaited || !hasOnlyAppends:
			return w.save(ctx)
		case partial.length < growth:
			return w.commit(ctx, filedata.SaveOptions{UnsavedTailBytes: partial.length})
		default:
			return nil
		}
	})
}
