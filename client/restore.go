package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ErrDirectoryExists means that a restore would add names to an existing directory
// without RestoreOptions.Merge.
var ErrDirectoryExists = errors.New("the directory exists")

// RestoreOptions configures Restore. The zero value is valid.
type RestoreOptions struct {
	// Revision is an ID from History. The default is the newest revision that is
	// not current or, for a directory that exists and has lost entries, that directory.
	Revision string
	// At selects the state that the path had at an instant. It excludes Revision and Since.
	At time.Time
	// Destination defaults to the restored path.
	Destination string
	// Merge allows a destination that is an existing directory. It receives the names
	// that it lacks, and the others are left as they are.
	Merge bool
	// Since leaves out the entries of a tree that were deleted before it. It implies Merge.
	Since time.Time
	// DryRun changes nothing, and reports what would be restored.
	DryRun bool
	// ReportPath, if not nil, receives the destination of each file and directory, one call at a time.
	ReportPath func(path string)
}

// RestoreError lists what a restore had to leave out. The rest was restored.
type RestoreError struct {
	// Failures has one *fs.PathError per file, directory or quota.
	Failures []error
}

func (e *RestoreError) Error() string {
	return fmt.Sprintf("the restore is incomplete:\n%v", errors.Join(e.Failures...))
}

func (e *RestoreError) Unwrap() []error { return e.Failures }

// Restore brings back an earlier state of a file or tree, as a copy like that of Clone.
// It needs permission to read the source, and an administrator's credentials for quotas.
//
// A tree is restored as it was at one instant: by default, just before its last
// deletion began. Check CopyResult.OmittedDeletions for what it had lost by then.
// Missing ancestors of the destination are created with mode 0700. If
// a file is restored over an existing file, it becomes that file's new version. Each
// new file or tree appears when it is complete, or lacks only what a *RestoreError lists.
func (c *Client) Restore(ctx context.Context, path string, options RestoreOptions) (CopyResult, error) {
	restore := &treeRestore{treeCopy: treeCopy{treeWalk: c.newTreeWalk()}, options: options}
	source, err := restore.chooseSource(ctx, path)
	if err != nil {
		return CopyResult{}, wrapPathError("restore", path, err)
	}
	destination := cmp.Or(options.Destination, path)
	if err := restore.restorePath(ctx, source, destination); errors.Is(err, errNothingRestored) {
		return CopyResult{}, restore.getFailures()
	} else if err != nil {
		return CopyResult{}, wrapPathError("restore", destination, err)
	}
	restore.restoreQuotas(ctx)
	result := restore.getResult()
	if source.state.IsDirectory() {
		result.Instant, result.OmittedDeletions = time.Unix(0, restore.instant.TimeNs), restore.omittedDeletions
		for _, omitted := range result.OmittedDeletions {
			result.EarlierRemovalCount += int64(omitted.EntryCount)
		}
	}
	return result, restore.getFailures()
}

// chooseSource returns what to restore, and sets the instant if that is a directory.
func (t *treeRestore) chooseSource(ctx context.Context, path string) (treeNode, error) {
	if !t.options.At.IsZero() {
		return t.resolveChosenInstant(ctx, path)
	}
	revisions, err := t.client.listRevisions(ctx, path)
	if err != nil {
		return treeNode{}, err
	}
	id := t.options.Revision
	for _, revision := range slices.Backward(revisions) {
		switch {
		case id != "" && revision.ID != id:
		case revision.Mode.IsDir():
			if source, err := t.inferInstant(ctx, revision); !errors.Is(err, ErrNoRevision) {
				return source, err
			}
		case id != "" || revision.Status != RevisionCurrent:
			return revision.node, nil
		}
	}
	if id != "" {
		return treeNode{}, fmt.Errorf("%w: %q", ErrNoRevision, id)
	}
	return treeNode{}, ErrNoRevision
}

func (t *treeRestore) resolveChosenInstant(ctx context.Context, path string) (treeNode, error) {
	switch at := t.options.At; {
	case t.options.Revision != "" || !t.options.Since.IsZero():
		return treeNode{}, errors.New("the option At excludes Revision and Since")
	case at.After(time.Now()) || at.Before(time.Unix(0, 0)):
		return treeNode{}, fmt.Errorf("the time %s is not between 1970 and now", at.Format(time.RFC3339Nano))
	}
	t.instant = namespacepb.Instant{TimeNs: t.options.At.UnixNano()}
	source, err := t.client.resolvePastPath(ctx, path, t.instant)
	if err == nil && t.client.isMountCall {
		// resolvePastPath has checked only the directories below the client's root.
		top := treeNode{entry: entryName{directory: t.client.root.inode}, state: source.state}
		err = t.client.newPastAccessChecker().checkReachable(ctx, top, t.instant)
	}
	if err != nil || !source.state.IsDirectory() {
		return source, err
	}
	// No entry has the name ".", so this reads only the instants.
	history, err := t.client.readDirectoryHistory(ctx, entryName{source.state.GetInode(), "."})
	return source, cmp.Or(err, history.checkRecorded(t.instant), history.checkComplete(t.instant))
}

// inferInstant chooses the instant before a directory was renamed, or else before the last
// deletion in it began. It returns the directory as it was then.
func (t *treeRestore) inferInstant(ctx context.Context, revision Revision) (source treeNode, err error) {
	source, t.instant = revision.node, revision.end.GetPrevious()
	removals, err := t.listRemovals(ctx, source.state.GetInode())
	if err != nil {
		return treeNode{}, err
	}
	isCurrent, isRenamed := revision.Status == RevisionCurrent, revision.Status == RevisionRenamed
	removals = slices.DeleteFunc(removals, func(r removal) bool {
		return time.Unix(0, r.end.TimeNs).Before(t.options.Since) || isRenamed && t.instant.Before(r.end)
	})
	if !isRenamed && !t.rewindDeletion(removals, isCurrent) && isCurrent {
		return treeNode{}, ErrNoRevision
	}
	t.omittedDeletions = t.listOmittedDeletions(ctx, removals)
	if err := t.client.newPastAccessChecker().checkReachable(ctx, source, t.instant); err != nil {
		return treeNode{}, err
	}
	access := namespacepb.AccessRead | namespacepb.AccessExecute
	source.state, err = t.client.readPastState(ctx, source.state.Attributes.Inode, t.instant, access)
	return source, err
}

// rewindDeletion sets the instant before the last deletion, and reports whether there is one.
func (t *treeRestore) rewindDeletion(removals []removal, isCurrent bool) bool {
	removals = slices.DeleteFunc(slices.Clone(removals), func(r removal) bool {
		return r.isRename || isCurrent && r.isTransactionEnd()
	})
	if isCurrent && !slices.ContainsFunc(removals, func(r removal) bool { return !r.isReclaimed }) {
		return false
	}
	count := countDeletionRemovals(removals)
	if isCurrent && !t.options.Since.IsZero() {
		count = max(count, countUndoableRemovals(removals))
	}
	if count == 0 {
		return false
	}
	t.instant = removals[count-1].end.GetPrevious()
	return true
}
