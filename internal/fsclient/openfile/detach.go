package openfile

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// A save continues after its caller is killed: the bytes were accepted, may be those of other
// processes, and must be saved before the caller's locks end. But the job may be restarted once
// the caller has exited, and the orphaned save must not replace the new job's output. A commit
// that is in flight cannot be changed, so the first attempt of every save is conditional.

// orphanState records whether any process still waits for the save of a working copy.
type orphanState struct {
	// versionID is nil, or the newest version that was known when the last caller was killed.
	versionID atomic.Pointer[uint64]
	// overwriteMu is held during an unconditional commit, which a killed caller must wait for.
	overwriteMu sync.Mutex
}

// runDetached runs work, which saves copies, to its end. In a mount it returns as soon as ctx
// ends, which means that the caller was killed.
func (f *File) runDetached(ctx context.Context, copies []*workingCopy, work func(context.Context) error) error {
	if f.table.cache == nil || ctx.Done() == nil {
		return work(ctx)
	}
	for _, w := range copies {
		w.orphan.versionID.Store(nil)
	}
	result := make(chan error, 1)
	go func() { result <- work(context.WithoutCancel(ctx)) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	for _, w := range copies {
		w.orphan.overwriteMu.Lock()
		w.orphan.versionID.Store(new(evaluate(f, f.getNewestIDLocked)))
		w.orphan.overwriteMu.Unlock()
	}
	return ctx.Err()
}

// saveUnlessOrphaned is Writer.Save that fails with filedata.ErrConflict if the save has lost its
// caller and would replace a version that was unknown then. The caller holds w.mu.
func (w *workingCopy) saveUnlessOrphaned(
	ctx context.Context, options filedata.SaveOptions,
) (*filedata.SaveResult, error) {
	f := w.file
	if f.table.cache == nil || options.IsConditional || options.LockedRanges != nil {
		return w.writer.Save(ctx, options)
	}
	options.ExpectedID = new(evaluate(f, f.getNewestIDLocked))
	if versionID := w.orphan.versionID.Load(); versionID != nil {
		options.ExpectedID = new(max(*versionID, evaluate(f, func() uint64 { return w.savedID })))
	}
	saved, err := w.writer.Save(ctx, options)
	if !errors.Is(err, filedata.ErrConflict) {
		return saved, err
	}
	w.orphan.overwriteMu.Lock()
	defer w.orphan.overwriteMu.Unlock()
	if w.orphan.versionID.Load() != nil {
		f.table.discardedSaveCount.Inc()
		f.table.logger.Warn("the save of a killed process was not committed, because the file has a newer version",
			"inode", f.number, "expected_version", *options.ExpectedID)
		return nil, err
	}
	options.ExpectedID = nil
	return w.writer.Save(ctx, options)
}
