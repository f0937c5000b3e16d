package openfile

import (
	"context"
	"errors"

	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A commit that fails because its context or timeout ended may have taken effect. The client's other writers would
// take that version for another client's, and discard each other's saves with it (exception 3). So the file's next
// save first learns the outcome.

// abandonedSave is a commit of changes whose outcome is not known yet.
type abandonedSave struct {
	mutation *metaclient.AbandonedMutationError
	// changes is ignored for an append.
	changes *writeSet
}

// recordFailedSaveLocked records a commit that failed with err, if it may have taken effect. The caller holds saveMu.
func (f *File) recordFailedSaveLocked(err error, changes *writeSet) {
	mutation, isAbandoned := errors.AsType[*metaclient.AbandonedMutationError](err)
	if isAbandoned && mutation.Request.GetCommit() != nil && !mutation.Request.GetCommit().Draft {
		f.abandonedSave = &abandonedSave{mutation, changes.takeSnapshot()}
	}
}

// lockSaves locks saveMu, and adds an abandoned save that has taken effect to the history.
func (f *File) lockSaves(ctx context.Context) error {
	if err := f.saveMu.lock(ctx); err != nil {
		return err
	}
	abandoned := evaluate(f, func() *abandonedSave { return f.abandonedSave })
	if abandoned == nil {
		return nil
	}
	result, isKnown, err := abandoned.mutation.WaitForOutcome(ctx)
	if err != nil {
		f.saveMu.unlock()
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.abandonedSave = nil
	if !isKnown {
		f.unknownSaveID = f.getNewestIDLocked() + 1
	}
	if result.MutateResponse == nil {
		return nil
	}
	state, parentID, changes := result.ToState(), result.PreviousVersion, abandoned.changes
	switch commit := abandoned.mutation.Request.GetCommit(); {
	case commit.Mode == namespacepb.CommitMode_COMMIT_MODE_APPEND:
		changes = f.newAppendWriteSet(int64(state.Attributes.Size), int64(commit.Size))
	case commit.Mode == namespacepb.CommitMode_COMMIT_MODE_REPLACE && !result.IsMerged:
		parentID = commit.Save.GetBaseVersion()
	}
	f.observeLocked(state)
	f.recordLocalSaveLocked(state.Version.GetNumber(), parentID, changes)
	return nil
}

// mayHaveUnknownSaveLocked reports whether a working copy of the version baseID has missed a confirmed save of this
// client, and a version that may be its save with an unknown outcome.
func (f *File) mayHaveUnknownSaveLocked(baseID uint64) bool {
	if len(f.saves) == 0 || baseID >= f.unknownSaveID {
		return false
	}
	latestID := f.saves[len(f.saves)-1].id
	return baseID < latestID && (latestID != f.getNewestIDLocked() || f.saves[0].parentID > baseID)
}
