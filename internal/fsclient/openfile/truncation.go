package openfile

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Truncate sets the size of the newest version, and frees the rest of the block that it cuts. It checks no
// permissions. For the client's writers of disjoint ranges it counts as a save of one of them (exception 3).
// requestView is the view whose pages the kernel blocks during the call, or nil.
func (f *File) Truncate(ctx context.Context, caller *namespacepb.Caller, size int64, requestView *View) error {
	f.saveCompletedCallsOfOthers(ctx, nil, (*workingCopy).hasSavableAppendsLocked)
	f.saveLogsBeforeTruncation(ctx, nil, size)
	defer f.synchronizeOtherViews(ctx, requestView)
	if !f.table.isGateway {
		defer f.catchUpOtherAppenders(ctx, nil)
		_, _, err := f.commitTruncation(ctx, caller, size)
		return err
	}
	copies, unlock, err := f.lockAndSaveSharedCopies(ctx)
	defer unlock()
	if err != nil {
		return err
	}
	previousID, truncated, err := f.commitTruncation(ctx, caller, size)
	if err != nil {
		return err
	}
	return f.rebaseSharedCopies(ctx, copies, previousID, truncated, requestView)
}

// commitTruncation returns the id of the version that it has truncated, and a state that differs from that version
// only by the truncation.
func (f *File) commitTruncation(
	ctx context.Context, caller *namespacepb.Caller, size int64,
) (previousID uint64, truncated metaclient.State, _ error) {
	if err := f.lockSaves(ctx); err != nil {
		return 0, truncated, err
	}
	defer f.saveMu.unlock()
	truncation, sequence := new(writeSet), f.editSequence.Add(1)
	truncation.addTruncation(size, sequence)
	result, err := f.table.client.Meta.Truncate(ctx, caller, f.number, uint64(size))
	if err != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.recordFailedSaveLocked(err, truncation)
		return 0, truncated, err
	}
	recordVersion := func(state metaclient.State, parentID uint64, changes *writeSet) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.observeLocked(state)
		f.order.appendsAndResizes.addVersion(state.Version.GetNumber(), parentID)
		f.order.resizedSize, f.order.lastResize = size, savedResize{state.Version.GetNumber(), sequence, size == 0}
		f.recordLocalSaveLocked(state.Version.GetNumber(), parentID, changes)
	}
	truncated = result.ToState()
	recordVersion(truncated, result.PreviousVersion, truncation)
	f.clearPendingModifyTimes()
	if trimmed, err := f.table.client.Files.TrimLastBlock(ctx, toVersion(truncated)); err != nil {
		f.table.logger.Warn("a truncated file keeps its whole last block", "inode", f.number, "error", err)
	} else if trimmed != nil {
		state := metaclient.State{InodeState: trimmed.State, Epoch: trimmed.Version.Epoch}
		recordVersion(state, trimmed.ParentID, new(writeSet))
		if trimmed.ParentID == truncated.Version.GetNumber() {
			truncated = state
		}
	}
	return result.PreviousVersion, truncated, nil
}

// Truncate shortens or zero-extends the working copy.
func (h *Handle) Truncate(ctx context.Context, actor Actor, size int64) error {
	f := h.file
	truncation := change{actor: actor, offset: size, blocksPages: true, isResize: true, isTruncation: true}
	return h.edit(ctx, truncation, func(w *workingCopy) error {
		if err := w.prepareResize(ctx, size); err != nil {
			return err
		}
		if err := w.prepareTruncationToZero(ctx, h, size); err != nil {
			return err
		}
		// The stores to a mapping cannot fail, so the call that makes room for them reserves their quota.
		previous, mayBeMapped := w.writer.GetStatus(), h.isReadable() && f.table.cache != nil
		if size > previous.Size && mayBeMapped {
			if err := w.writer.Reserve(ctx, previous.Size, size-previous.Size); err != nil {
				return err
			}
		}
		err := w.truncate(ctx, size)
		// The call changes no byte of w, but it removes what other writers have added.
		if err == nil && size == previous.Size && size < toVersion(f.GetState()).Size {
			w.writeSet.addTruncation(size, f.editSequence.Add(1))
		}
		return err
	})
}

// prepareResize gives w the bytes of other writers that a truncation to size must keep. The caller holds w.mu.
func (w *workingCopy) prepareResize(ctx context.Context, size int64) error {
	f := w.file
	if status := w.writer.GetStatus(); size == 0 || f.table.cache == nil || status.Base.ID != 0 || status.Dirty {
		return nil
	}
	// On the empty version of a new file every size is an extension, which would merge with a longer version.
	// A true extension stays there, so that its writes do not land on another writer's bytes.
	return f.retryDuringOutage(ctx, func() error {
		if err := f.Refresh(ctx); err != nil || uint64(size) >= f.GetState().Attributes.Size {
			return err
		}
		return w.rebaseOntoNewest(ctx, false)
	})
}

// prepareTruncationToZero precedes a truncation of w through h, and does nothing unless size is 0. If w is empty and
// the newest version is not, it makes h a rewriter, because a save without a change would merge. The caller holds w.mu.
func (w *workingCopy) prepareTruncationToZero(ctx context.Context, h *Handle, size int64) error {
	f, status := w.file, w.writer.GetStatus()
	isTruncator := status.IsTruncator && !evaluate(f, func() bool { return h.hasInheritedHistory })
	mayBeOutdated := status.Size == 0 && (f.table.isGateway || !h.sharesCopy && !isTruncator)
	if size > 0 || !mayBeOutdated {
		return nil
	}
	if status.Used || f.table.isGateway { // Any other copy has just followed the newest version.
		if err := f.retryDuringOutage(ctx, func() error { return f.Refresh(ctx) }); err != nil {
			return err
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.newest.Attributes.Size > 0 && f.getNewestIDLocked() > status.Base.ID {
		w.recordGatewayEditorLocked(h, true)
		w.dropInheritedHistoryLocked(h, true)
		w.writer.MarkRewriter()
	}
	return nil
}

// hasOnlySizedNewFile reports whether a mount's only change is to extend a new file by a hole. That conflicts with no
// writer on any client. The caller holds w.mu.
func (w *workingCopy) hasOnlySizedNewFile() bool {
	return w.file.table.cache != nil && w.writer.GetStatus().Base.ID == 0 &&
		len(w.writeSet.writeEnds)+len(w.writeSet.truncations) == 0 && len(w.writer.ListChangedRanges()) == 0
}
