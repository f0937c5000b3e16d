package openfile

import (
	"bytes"
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// Exception 6 of the package comment. A working copy that has only extended its file, by a little text, is
// saved periodically, so that other machines can follow a job's log. That save never replaces another
// writer's version.

const (
	logSaveInterval = 30 * time.Second
	// maxLogSaveBytes excludes bulk outputs, whose blocks must not depend on timing.
	maxLogSaveBytes = 1 << 20
)

// isLog reports whether the changes of status have the shape of a log. isExtension says that
// the mount's own readers already see them, or that they follow a SEEK_END.
func isLog(status filedata.Status, isExtension bool) bool {
	growth := status.Size - status.Base.Size
	return (isExtension || !status.HasPositionalChange) && 0 < growth && growth < maxLogSaveBytes
}

// countLogBytes returns how many of the unsaved bytes of a log to save. An append ends at a
// newline, because another appender's bytes may follow it.
func countLogBytes(unsaved []byte, isAppend bool) int {
	switch {
	case bytes.IndexByte(unsaved, 0) >= 0:
		return 0
	case isAppend:
		return bytes.LastIndexByte(unsaved, '\n') + 1
	default:
		return len(unsaved)
	}
}

func (w *workingCopy) isLogLocked() bool {
	return w.failure == nil && isLog(w.status, w.isPreviewedLocked() || w.extendsAfterSeekLocked())
}

func (f *File) startLogSavesLocked(ctx context.Context, now time.Time) {
	for _, w := range f.copies {
		if now.Sub(w.dirtyTime) < logSaveInterval || !w.isLogLocked() {
			continue
		}
		w.dirtyTime = now
		w.retainLocked()
		go func() {
			defer w.release()
			// The writer's next call reports a failure, and its close resolves a conflict.
			_ = w.runExclusively(ctx, func() error { return w.saveLog(ctx) })
			f.SynchronizeViews(ctx)
		}()
	}
}

// saveLog saves w if it still is a log. The caller holds w.mu.
func (w *workingCopy) saveLog(ctx context.Context) error {
	if !evaluate(w.file, w.isLogLocked) {
		return nil
	}
	status := w.writer.GetStatus()
	unsaved := make([]byte, status.Size-status.Base.Size)
	if _, err := w.writer.ReadAt(ctx, unsaved, status.Base.Size); err != nil {
		return err
	}
	completed := unsaved
	if partial := evaluate(w.file, func() *partialAppend { return w.partialAppend }); partial != nil {
		if status.HasPositionalChange {
			return nil
		}
		completed = unsaved[:int64(len(unsaved))-partial.length]
	}
	count := countLogBytes(completed, !status.HasPositionalChange)
	if count == 0 {
		return nil
	}
	return w.commit(ctx, filedata.SaveOptions{IsConditional: true, UnsavedTailBytes: int64(len(unsaved) - count)})
}
