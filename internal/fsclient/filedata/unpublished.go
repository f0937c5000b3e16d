package filedata

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"
)

// SaveToHistory stores the unsaved changes, even of a failed writer, as a version that only history has, and reports
// whether it has added one. The changes remain unsaved. If the base was reclaimed, that version has holes in its place.
func (w *Writer) SaveToHistory(ctx context.Context) (isAdded bool, _ error) {
	w.operationMu.Lock()
	defer w.operationMu.Unlock()
	if !w.changes.isDirty || w.changes.isInHistory {
		return false, nil
	}
	ctx, saveTime := w.recordUser(ctx), time.Now()
	if err := w.waitForUploads(ctx); err != nil {
		return false, err
	}
	plan := w.planCommit(SaveOptions{})
	for _, source := range listSources(plan.extents) {
		if source.err != nil {
			return false, source.err
		}
	}
	check, err := w.confirmEarlyUploads(ctx, saveTime)
	if err == nil {
		_, err = check()
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return false, err
	}
	plan.pin.epochPin = w.store.session.pinLatestEpoch()
	defer func() { plan.pin.Release() }()
	plan.isHistoryOnly = true
	_, err = plan.commitReplacement(ctx)
	if errors.Is(err, syscall.ESTALE) && plan.keepSize > 0 {
		w.store.options.Logger.Warn("an unpublished revision lacks the unchanged bytes, whose version was reclaimed",
			"inode", plan.parent.Inode, "base_version", plan.parent.ID)
		plan.keepSize = 0
		_, err = plan.commitReplacement(ctx)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.changes.isInHistory = err == nil
	return err == nil, err
}

// KeepAppends makes the writer a copy of base, and appends the bytes that it had in kept.
func (w *Writer) KeepAppends(ctx context.Context, base Version, kept RangeSet) error {
	const chunkBytes = 1 << 20
	previous, chunk := w.OpenReader(), make([]byte, chunkBytes)
	defer previous.Close()
	if err := w.ResetTo(ctx, base); err != nil {
		return err
	}
	for _, next := range kept {
		for offset := next.Start; offset < next.End; offset += chunkBytes {
			data := chunk[:min(chunkBytes, next.End-offset)]
			if _, err := previous.ReadAt(ctx, data, offset); err != nil {
				return err
			}
			if err := w.Append(ctx, data); err != nil {
				return err
			}
		}
	}
	return nil
}
