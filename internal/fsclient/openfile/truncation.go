package openfile

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The truncations and appends of one mount take effect in the order of their calls, whichever is closed first.

// Truncate sets the size of the newest version, and frees the rest of the block that it cuts. It checks no
// permissions. For the client's writers of disjoint ranges it counts as a save of one of them (exception 3).
func (f *File) Truncate(ctx context.Context, caller *namespacepb.Caller, size int64) error {
	f.saveAppendsBeforeTruncation(ctx, nil)
	if err := f.lockSaves(ctx); err != nil {
		return err
	}
	defer f.saveMu.unlock()
	truncation := new(footprint)
	truncation.addTruncation(size, f.editSequence.Add(1))
	result, err := f.table.client.Meta.Truncate(ctx, caller, f.number, uint64(size))
	if err != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.recordFailedSaveLocked(err, 0, truncation)
		return err
	}
	recordVersion := func(state metaclient.State, parentID uint64, changes *footprint) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.observeLocked(state)
		f.recordLocalSaveLocked(state.Version.GetNumber(), parentID, changes)
	}
	recordVersion(result.ToState(), result.PreviousVersion, truncation)
	if trimmed, err := f.table.client.Files.TrimLastBlock(ctx, toVersion(result.ToState())); err != nil {
		f.table.logger.Warn("a truncated file keeps its whole last block", "inode", f.number, "error", err)
	} else if trimmed != nil {
		state := metaclient.State{InodeState: trimmed.State, Epoch: trimmed.Version.Epoch}
		recordVersion(state, trimmed.ParentID, new(footprint))
	}
	return nil
}

// saveAppendsBeforeTruncation saves the appends of the mount's writers other than h, which may be nil. Readers may
// have seen those bytes, which a later save would add again after the truncation.
func (f *File) saveAppendsBeforeTruncation(ctx context.Context, h *Handle) {
	for _, w := range f.listOtherCopies(h, (*workingCopy).hasOnlyAppendsLocked) {
		// The appender's own calls report a failure.
		_ = f.runDetached(ctx, nil, func(ctx context.Context) error {
			return w.saveCompletedCalls(ctx, w.hasOnlyAppendsLocked)
		})
	}
}

// saveTruncationsBeforeAppend saves the mount's other working copies that are truncated to 0 bytes. The save of
// the append would otherwise make an O_TRUNC obsolete, or be undone by an earlier ftruncate.
func (h *Handle) saveTruncationsBeforeAppend(ctx context.Context) {
	isEmptiedLocked := func(w *workingCopy) bool {
		return w.status.Size == 0 && w.status.Dirty && w.failure == nil &&
			(!w.isOnlyTruncated || w.hasNewestBaseLocked())
	}
	h.file.saveSelected(ctx, h.file.listOtherCopies(h, isEmptiedLocked), isEmptiedLocked)
}

// listOtherCopies returns the working copies of a mount that isSelectedLocked accepts, except that of h, which may
// be nil. It adds no references.
func (f *File) listOtherCopies(h *Handle, isSelectedLocked func(*workingCopy) bool) []*workingCopy {
	if f.table.cache == nil {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(f.copies), func(w *workingCopy) bool {
		return h != nil && w == h.copy || !isSelectedLocked(w)
	})
}
