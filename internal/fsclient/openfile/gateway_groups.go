package openfile

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
)

// The handles of a gateway's working copy belong to unrelated SMB clients. Towards other machines, none of them may
// profit from the rewrite of a client that has finished, or get the bytes that another one's save has merged.

var errGroupConflict = fmt.Errorf("the handle has missed a write of another SMB client of this gateway; "+
	"open the file again: %w", filedata.ErrUndoesSave)

// checkGroupConflict returns errGroupConflict if w has missed a save of another group, which it may merge with but not
// replace, whatever its writes cover (W2). A truncation to 0 that follows that save removes it on a local disk too.
// The caller holds w.mu and File.saveMu.
func (w *workingCopy) checkGroupConflict() error {
	f := w.file
	if !f.table.isGateway ||
		evaluate(f, func() bool { return w.status.Base.ID >= f.localSavedID || w.isOnlyTruncated }) ||
		w.writer.ListChangedRanges().Contains(0, math.MaxInt64) ||
		w.writeSet.hasUnsavedTruncation && w.writer.GetStatus().Size == 0 { // An empty base has no changed range.
		return nil
	}
	return errGroupConflict
}

// recordGatewayEditorLocked precedes each change of w through h. The writes of a closed handle no longer make w a
// rewriter, whose saves replace those of other machines (F2). isRewrite is set for a truncation to 0.
func (w *workingCopy) recordGatewayEditorLocked(h *Handle, isRewrite bool) {
	if !w.file.table.isGateway {
		return
	}
	// The Close of a handle can arrive after the next client's write, but its Flush cannot.
	isClosed := func(other *Handle) bool { return other != h && (other.isFlushed.Load() || other.isClosing.Load()) }
	if isRewrite || slices.ContainsFunc(w.gatewayEditors, isClosed) {
		w.gatewayEditors = nil
		w.writer.ResetWriteHistory()
	}
	if !slices.Contains(w.gatewayEditors, h) {
		w.gatewayEditors = append(w.gatewayEditors, h)
	}
}

// listUnlockedSharersLocked returns the handles of a gateway that must keep their version if a save of w merges with
// those of other clients. Unless that save is of locked ranges, all writable handles stay with w: a write to the
// previous version could undo the save.
func (w *workingCopy) listUnlockedSharersLocked(hasLockedRanges bool) []*Handle {
	if !w.file.table.isGateway {
		return nil
	}
	var lockedHandles []*Handle
	for _, held := range w.file.locks {
		lockedHandles = append(lockedHandles, held.handles...)
	}
	return slices.DeleteFunc(slices.Clone(w.file.handles), func(h *Handle) bool {
		return h.copy != w || slices.Contains(lockedHandles, h) ||
			h.IsWritable() && (!hasLockedRanges || !w.hasLockLocked())
	})
}

// prepareGroupSplit precedes a save of w. finishLocked must follow recordSaveLocked or the failure. After a merge, it
// gives the handles of listUnlockedSharersLocked a working copy of the previous version. The caller holds w.mu.
func (w *workingCopy) prepareGroupSplit(
	ctx context.Context, hasLockedRanges bool,
) (finishLocked func(*filedata.SaveResult)) {
	f := w.file
	if !f.table.isGateway {
		return func(*filedata.SaveResult) {}
	}
	base, writer := evaluate(f, func() metaclient.State { return w.base }), w.writer.OpenBaseWriter(ctx)
	return func(saved *filedata.SaveResult) {
		if saved == nil || saved.ParentID == base.Version.GetNumber() {
			writer.Close()
			return
		}
		w.moveToBaseCopyLocked(w.listUnlockedSharersLocked(hasLockedRanges), writer, base)
	}
}

// borrowGroupBytes is borrowAt for a direct read. A merge changes the bytes of a gateway's working copy before the
// split moves h, so it repeats a read that was concurrent with those steps.
func (h *Handle) borrowGroupBytes(ctx context.Context, buffer []byte, offset int64) (filedata.BorrowedBytes, error) {
	f := h.file
	if !f.table.isGateway {
		return h.borrowAt(ctx, buffer, offset, false)
	}
	for {
		w := evaluate(f, func() *workingCopy { return h.copy })
		borrowed, err := h.borrowAt(ctx, buffer, offset, false)
		if err != nil {
			return borrowed, err
		}
		if evaluate(f, func() bool { return w.isCommitting && w.writer.GetStatus().Base.ID != w.status.Base.ID }) {
			err = w.runIfOpen(ctx, func() error { return nil })
		}
		if err == nil && evaluate(f, func() bool { return h.copy == w }) {
			return borrowed, nil
		}
		if borrowed.Release(); err != nil {
			return filedata.BorrowedBytes{}, err
		}
	}
}
