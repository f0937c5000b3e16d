package openfile

import (
	"context"
	"slices"
)

// On the writer's mount an append is readable as soon as it returns (F5), but a preview shows only
// one working copy, and only on top of the newest version. So if a file that is being read has other
// unsaved appends, those are saved. A file without readers causes no such saves.

func (w *workingCopy) hasOnlyAppendsLocked() bool {
	return w.status.Dirty && !w.status.HasPositionalChange && w.failure == nil
}

// listAppendersLocked returns the copies with only appends, the previewed one first, and whether
// any of their bytes are invisible.
func (f *File) listAppendersLocked() (appenders []*workingCopy, hasHiddenBytes bool) {
	if f.table.cache == nil || len(f.copies) == 0 {
		return nil, false
	}
	preview := f.getContentLocked().preview
	for _, w := range f.copies {
		switch {
		case !w.hasOnlyAppendsLocked():
		case preview != nil && preview.source == w:
			appenders = slices.Insert(appenders, 0, w)
		default:
			appenders, hasHiddenBytes = append(appenders, w), true
		}
	}
	return appenders, hasHiddenBytes
}

// revealAppends precedes the lookup for a reader or for stat.
func (f *File) revealAppends(ctx context.Context) {
	f.mu.Lock()
	appenders, hasHiddenBytes := f.listAppendersLocked()
	f.mu.Unlock()
	if hasHiddenBytes {
		f.saveSelected(ctx, appenders, (*workingCopy).hasOnlyAppendsLocked)
	}
}

// runVisibleAppend runs write, an append through h, so that the file's readers see its bytes.
func (h *Handle) runVisibleAppend(ctx context.Context, write func() error) error {
	f := h.file
	isRead := func() bool { return slices.ContainsFunc(f.views, (*View).hasReadersLocked) }
	if f.table.cache == nil || !h.usesDirectIO || !evaluate(f, isRead) {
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
		f.saveSelected(ctx, appenders, (*workingCopy).hasOnlyAppendsLocked)
	}
	err := h.useCopy(ctx, false, func(w *workingCopy) error {
		if status := w.writer.GetStatus(); !toVersion(f.GetState()).Extends(status.Base) && h.isReadable() {
			return nil
		}
		return w.rebase(ctx)
	})
	if err != nil {
		return err
	}
	return write()
}
