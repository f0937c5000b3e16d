package openfile

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
)

// advanceCoherentViews lets the coherent views that have only readers follow another mount's appends (F1).
func (f *File) advanceCoherentViews(ctx context.Context) (firstErr error) {
	views := evaluate(f, func() []*View {
		if f.sharing.view == nil {
			return nil
		}
		return slices.DeleteFunc(slices.Clone(f.views), func(v *View) bool { return v.findGrowingCopyLocked() == nil })
	})
	for _, v := range views {
		firstErr = cmp.Or(firstErr, v.followGrowth(ctx))
	}
	return firstErr
}

func (v *View) findGrowingCopyLocked() *workingCopy {
	if w := v.mapping.copy; v.isCoherentLocked() && w != nil && w.local.Load() == nil && w.canFollowGrowthLocked() {
		return w
	}
	return nil
}

// followGrowth moves the working copy of v to the newest version. As in last_page.go, no reply has the new size before
// the last page has left the cache, or has received the new bytes.
func (v *View) followGrowth(ctx context.Context) error {
	f := v.file
	targetID := evaluate(f, f.getNewestIDLocked)
	isDone := func() bool {
		w := v.findGrowingCopyLocked()
		return w == nil || w.status.Base.ID >= targetID
	}
	for {
		if err := v.growAfterEviction(ctx); err != nil || evaluate(f, isDone) {
			return err
		}
		if !f.table.cache.CanWaitForInodeLock(ctx, v.ID) {
			return nil // The write must follow this request. The next poll repeats it.
		}
		err := v.growAfterPageWrite(ctx)
		if evaluate(f, isDone) {
			return nil
		}
		isOverdue := evaluate(f, func() bool {
			v.growthDeadline = cmp.Or(v.growthDeadline, time.Now().Add(paddingTimeout))
			return time.Now().After(v.growthDeadline)
		})
		if err != nil && isOverdue {
			return err
		}
		if !ctxtime.Sleep(ctx, paddingRetryInterval) {
			return ctx.Err()
		}
	}
}

// growthStep moves the working copy of view from the version base to newest.
type growthStep struct {
	view   *View
	copy   *workingCopy
	base   filedata.Version
	newest metaclient.State
}

// runGrowthStep calls run unless v is current.
func (v *View) runGrowthStep(run func(growthStep) error) error {
	step := evaluate(v.file, func() growthStep {
		w := v.findGrowingCopyLocked().retainLocked()
		if w == nil {
			return growthStep{}
		}
		return growthStep{v, w, w.status.Base, v.file.newest}
	})
	if step.copy == nil {
		return nil
	}
	defer step.copy.release()
	return run(step)
}

// rebaseCopy does nothing if another step or a new writer has moved the copy, which may then have another last page.
func (s growthStep) rebaseCopy(ctx context.Context) error {
	// The kernel may have locked the last page for the caller, and that writer may wait for it.
	lockCtx, cancel := s.view.file.deadlocks.withTimeout(ctx)
	defer cancel()
	return s.copy.runExclusively(lockCtx, func() error {
		if s.copy.writer.GetStatus().Base.ID != s.base.ID {
			return nil
		}
		s.detachOtherViews(ctx)
		if err := s.copy.rebaseOnto(ctx, s.newest); err != nil {
			return err
		}
		s.view.file.mu.Lock()
		defer s.view.file.mu.Unlock()
		s.view.growthDeadline = time.Time{}
		return nil
	})
}

// detachOtherViews moves the other coherent views of s.copy to a working copy of its base. Their last pages still have
// the padding, so each needs a step of its own. The caller holds s.copy.mu.
func (s growthStep) detachOtherViews(ctx context.Context) {
	f, w := s.view.file, s.copy
	isInOtherView := func(h *Handle) bool { return h.view != s.view && h.view.findGrowingCopyLocked() == w }
	listHandles := func() []*Handle {
		return slices.DeleteFunc(slices.Clone(f.handles), func(h *Handle) bool { return !isInOtherView(h) })
	}
	if len(evaluate(f, listHandles)) == 0 {
		return
	}
	writer := w.writer.OpenBaseWriter(ctx)
	f.mu.Lock()
	defer f.mu.Unlock()
	previous := w.moveToBaseCopyLocked(listHandles(), writer, w.base)
	if f.lockingCopy == w && f.sharing.view != nil && f.sharing.view.mapping.copy == previous {
		f.lockingCopy = previous
	}
}

// growAfterEviction does nothing if the last page is in use. It needs neither the kernel's lock of the inode nor
// write access to the file. It must not hold contentMu, for which a READ of that page can wait.
func (v *View) growAfterEviction(ctx context.Context) error {
	if err := v.sendCopySize(ctx); err != nil { // The child cannot read a page beyond the kernel's size.
		return err
	}
	return v.runGrowthStep(func(step growthStep) error {
		rebase, offset := sync.OnceValue(func() error { return step.rebaseCopy(ctx) }), roundDownToPage(step.base.Size)
		if offset == step.base.Size {
			return rebase()
		}
		var isEvicted atomic.Bool
		v.file.table.cache.EvictPage(ctx, v.ID, offset, func() { isEvicted.Store(true); _ = rebase() })
		if !isEvicted.Load() {
			return nil
		}
		return rebase()
	})
}

// growAfterPageWrite waits for the kernel's lock of the inode. It must not hold contentMu meanwhile, for which a
// SEEK_END waits under that lock.
func (v *View) growAfterPageWrite(ctx context.Context) error {
	f := v.file
	if err := v.joinMu.lock(ctx); err != nil {
		return err
	}
	defer v.joinMu.unlock()
	return v.runGrowthStep(func(step growthStep) error {
		rebase, size := sync.OnceValue(func() error { return step.rebaseCopy(ctx) }), step.base.Size
		tail, err := f.readSavedBytes(ctx, step.newest, size, (pageBytes-size%pageBytes)%pageBytes)
		if err != nil {
			return err
		}
		if len(tail) > 0 {
			// A truncation by path waits for joinMu under that lock.
			writeCtx, cancel := context.WithTimeout(ctx, repairTimeout)
			defer cancel()
			if err := f.table.cache.WritePage(writeCtx, v.ID, size, tail, func() { _ = rebase() }); err != nil {
				return f.describeUnwritablePage(err)
			}
		}
		return rebase()
	})
}

// readSavedBytes returns up to length bytes at offset of the version in state.
func (f *File) readSavedBytes(ctx context.Context, state metaclient.State, offset, length int64) ([]byte, error) {
	reader, err := f.table.client.Files.OpenReader(ctx, toVersion(state))
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	data := make([]byte, length)
	count, err := reader.ReadAt(ctx, data, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return data[:count], err
}
