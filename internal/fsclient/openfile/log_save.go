package openfile

import (
	"bytes"
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// Exception 6 of the package comment. A working copy that has only extended its file, by text, is saved periodically,
// so that other machines can follow a job's log. That save never replaces another writer's version.

const (
	logSaveInterval = 30 * time.Second
	// maxLogSaveBytes is the growth per interval of a bulk output, whose blocks must not depend on timing. It is also
	// the number of final bytes that must be text.
	maxLogSaveBytes = 1 << 20
)

// isLog reports whether the changes of status have the shape of a log. isExtension says that the mount's own readers
// already see them, or that they follow a SEEK_END. previousSize is the size one interval ago, or 0.
func isLog(status filedata.Status, isExtension bool, previousSize int64) bool {
	isSlow := status.Size-max(status.Base.Size, previousSize) < maxLogSaveBytes
	return status.Size > status.Base.Size && (!status.HasPositionalChange || isExtension && isSlow)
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

func (w *workingCopy) isLogLocked(previousSize int64) bool {
	return w.failure == nil && isLog(w.status, w.isSavableLogLocked(), previousSize)
}

func (f *File) startLogSavesLocked(ctx context.Context, now time.Time) {
	for _, w := range f.copies {
		if !w.status.Dirty || now.Sub(w.dirtyTime) < logSaveInterval {
			continue
		}
		previousSize := w.examinedSize
		if w.dirtyTime, w.examinedSize = now, w.status.Size; !w.isLogLocked(previousSize) {
			continue
		}
		w.retainLocked()
		go func() {
			defer w.release()
			// The writer's next call reports a failure, and its close resolves a conflict.
			_ = w.waitForRunningAppend(ctx)
			_ = w.runExclusively(ctx, func() error { return w.saveLog(ctx, previousSize) })
			f.SynchronizeViews(ctx)
		}()
	}
}

// saveLog saves w if it still is a log. The caller holds w.mu.
func (w *workingCopy) saveLog(ctx context.Context, previousSize int64) error {
	if !evaluate(w.file, func() bool { return w.isLogLocked(previousSize) }) {
		return nil
	}
	status := w.writer.GetStatus()
	end := status.Size
	if partial := evaluate(w.file, func() *partialAppend { return w.partialAppend }); partial != nil {
		if status.HasPositionalChange {
			return nil
		}
		end -= partial.length
	}
	start := max(status.Base.Size, end-maxLogSaveBytes)
	tail := make([]byte, end-start)
	if _, err := w.writer.ReadAt(ctx, tail, start); err != nil {
		return err
	}
	count := countLogBytes(tail, !status.HasPositionalChange)
	if count == 0 {
		return nil
	}
	unsavedBytes := status.Size - start - int64(count)
	return w.commit(ctx, filedata.SaveOptions{IsConditional: true, UnsavedTailBytes: unsavedBytes})
}
