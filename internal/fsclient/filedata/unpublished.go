package filedata

import (
	"cmp"
	"context"
	"time"
)

// SaveToHistory stores the working copy as a version that only history has. The changes remain unsaved.
func (w *Writer) SaveToHistory(ctx context.Context) error {
	w.operationMu.Lock()
	defer w.operationMu.Unlock()
	saveTime := time.Now()
	if err := w.flushBuffers(ctx); err != nil {
		return err
	}
	check, err := w.confirmEarlyUploads(ctx, saveTime)
	if err == nil {
		_, err = check()
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	defer w.store.session.pinLatestEpoch().Release() // It covers any intermediate draft.
	plan := w.planCommit(SaveOptions{})
	plan.isHistoryOnly = true
	_, err = plan.commitReplacement(ctx)
	return err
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
