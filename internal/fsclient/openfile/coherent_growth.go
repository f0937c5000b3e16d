package openfile

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"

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
		// A request that holds the lock of the inode precedes the growth. The next poll repeats it.
		if f.table.cache.CanWaitForInodeLock(ctx, v.ID) {
			firstErr = cmp.Or(firstErr, v.followGrowth(ctx))
		}
	}
	return firstErr
}

func (v *View) findGrowingCopyLocked() *workingCopy {
	if w := v.mapping.copy; v.isCoherentLocked() && w != nil && w.canFollowGrowthLocked() {
		return w
	}
	return nil
}

// followGrowth moves the working copy of v to the newest version. A reader may hold the last page, so the new bytes
// replace its padding before any reply has the new size.
func (v *View) followGrowth(ctx context.Context) error {
	f := v.file
	if err := v.contentMu.lock(ctx); err != nil { // It keeps writers from joining.
		return err
	}
	defer v.contentMu.unlock()
	f.mu.Lock()
	w, newest := v.findGrowingCopyLocked().retainLocked(), f.newest
	f.mu.Unlock()
	if w == nil {
		return nil
	}
	defer w.release()
	rebase := sync.OnceValue(func() error {
		return w.runExclusively(ctx, func() error { return w.rebaseOnto(ctx, newest) })
	})
	size := w.writer.GetStatus().Size
	tail, err := f.readSavedBytes(ctx, newest, size, (pageBytes-size%pageBytes)%pageBytes)
	if err == nil && len(tail) > 0 {
		// The holder of the lock of the inode may be waiting for contentMu.
		writeCtx, cancel := context.WithTimeout(ctx, repairTimeout)
		defer cancel()
		err = f.table.cache.WritePage(writeCtx, v.ID, size, tail, func() { _ = rebase() })
	}
	if err != nil {
		return err
	}
	return rebase()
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
