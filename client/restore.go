package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ErrDirectoryExists means that a restore would add names to an existing directory
// without RestoreOptions.Merge.
var ErrDirectoryExists = errors.New("the directory exists")

// RestoreOptions configures Restore. The zero value is valid.
type RestoreOptions struct {
	// Revision is an ID from History. The default is the previous one that the path
	// had or, for a directory that exists and has lost entries, that directory.
	Revision string
	// At selects the state that the path had at an instant. It excludes Revision and Since.
	At time.Time
	// Destination defaults to the restored path.
	Destination string
	// Merge allows a destination that is an existing directory. It receives the names
	// that it lacks, and the others are left as they are. Any other existing destination gives EEXIST.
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
// a file is restored over an existing file, it becomes that file's new version, and
// users who could not read it lose their access to that file. Each
// new file or tree appears when it is complete, or lacks only what a *RestoreError lists.
func (c *Client) Restore(ctx context.Context, path string, options RestoreOptions) (CopyResult, error) {
	restore := &treeRestore{treeCopy: c.newTreeCopy(), checker: c.newPastAccessChecker(), options: options}
	source, err := restore.chooseSource(ctx, path)
	if err != nil {
		return CopyResult{}, wrapPathError("restore", path, err)
	}
	restore.checker.listTreeInodes = sync.OnceValues(func() (map[ids.Inode]bool, error) {
		return c.newTreeWalk().listLastNames(ctx, source.state.GetInode())
	})
	restore.checker.listReachableInodes = sync.OnceValues(func() (map[ids.Inode]struct{}, error) {
		return c.newTreeWalk().listReachableInodes(ctx, source.state.GetInode())
	})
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

// chooseSource returns what to restore, and sets instant and sourceEntry.
func (t *treeRestore) chooseSource(ctx context.Context, path string) (treeNode, error) {
	if !t.options.At.IsZero() {
		return t.resolveChosenInstant(ctx, path)
	}
	revisions, err := t.checker.listRevisions(ctx, path)
	if err != nil {
		return treeNode{}, err
	}
	slices.SortStableFunc(revisions, func(a, b Revision) int { return cmp.Compare(a.origin, b.origin) })
	id, isNewerHidden := t.options.Revision, false
	for index, revision := range slices.Backward(revisions) {
		isCurrentFile := revision.Status == RevisionCurrent && !revision.Mode.IsDir()
		switch {
		case id != "" && revision.ID != id, id == "" && (isCurrentFile || revision.origin == originOtherName):
		case t.isExcludedBySince(revision), id == "" && revision.Status == RevisionUnpublished:
		case revision.isHidden:
			isNewerHidden = true
		case isNewerHidden:
			return treeNode{}, fmt.Errorf("%w for the previous revision; select an older one by its id", syscall.EACCES)
		case revision.Mode.IsDir():
			if source, err := t.inferInstant(ctx, revision, revisions[:index]); !errors.Is(err, ErrNoRevision) {
				return source, cmp.Or(err, t.checkOrigin(revision))
			}
		case isCurrentFile:
			return revision.node, nil
		default:
			t.sourceEntry, t.instant = revision.entry, revision.end.GetPrevious()
			err := t.checker.loadRevision(ctx, &revision, getCopyAccess(revision.entry.span.Entry))
			return revision.node, cmp.Or(err, t.checkOrigin(revision))
		}
	}
	if id != "" {
		return treeNode{}, fmt.Errorf("%w: %q", ErrNoRevision, id)
	}
	return treeNode{}, ErrNoRevision
}

// isExcludedBySince reports whether revision is a file that has not lost its name since options.Since.
func (t *treeRestore) isExcludedBySince(revision Revision) bool {
	return !t.options.Since.IsZero() && !revision.entry.span.GetEntry().IsDirectory() &&
		(revision.Status == RevisionOverwritten || revision.EndTime.Before(t.options.Since))
}

// checkOrigin refuses a state that revision had under another path, unless options.Revision selects it.
// options.Since selects the removals from a directory under all of its paths.
func (t *treeRestore) checkOrigin(revision Revision) error {
	origin := revision.origin
	// A path that ends in "." has no entries.
	if revision.Status == RevisionCurrent && t.options.Since.IsZero() && len(revision.pathEntries) > 0 {
		origin = getBestOrigin(revision.pathEntries, t.instant)
	}
	if origin == originPath || t.options.Revision != "" {
		return nil
	}
	return fmt.Errorf("%w under this path; for the state before a directory in the path was renamed, "+
		"select the revision %s", ErrNoRevision, revision.ID)
}

func (t *treeRestore) resolveChosenInstant(ctx context.Context, path string) (treeNode, error) {
	switch at := t.options.At; {
	case path == "":
		return treeNode{}, syscall.ENOENT
	case t.options.Revision != "" || !t.options.Since.IsZero():
		return treeNode{}, errors.New("the option At excludes Revision and Since")
	case at.After(time.Now()) || at.Before(time.Unix(0, 0)):
		return treeNode{}, fmt.Errorf("the time %s is not between 1970 and now", at.Format(time.RFC3339Nano))
	}
	// This machine's wall clock may be ahead, and the state at a future instant is not final.
	t.instant = namespacepb.Instant{TimeNs: min(t.options.At.UnixNano(), t.client.core.Clock.Now())}
	source, entry, err := t.checker.resolvePastPath(ctx, path, t.instant)
	if t.sourceEntry = entry; err != nil || !source.state.IsDirectory() {
		return source, err
	}
	// No entry has the name ".", so this reads only the instants.
	history, err := t.client.readDirectoryHistoryAt(ctx, entryName{source.state.GetInode(), "."}, t.instant)
	return source, cmp.Or(err, history.checkRecorded(t.instant), history.checkComplete(t.instant))
}

// inferInstant chooses the instant before a directory was renamed, or else before the last
// deletion in it began. It returns the directory as it was then.
func (t *treeRestore) inferInstant(
	ctx context.Context, revision Revision, earlierRevisions []Revision,
) (source treeNode, err error) {
	isCurrent, isRenamed := revision.Status == RevisionCurrent, revision.Status == RevisionRenamed
	if !isCurrent && revision.EndTime.Before(t.options.Since) {
		return treeNode{}, ErrNoRevision
	}
	source, t.sourceEntry, t.instant = revision.node, revision.entry, revision.end.GetPrevious()
	removals, err := t.listRevisionRemovals(ctx, revision)
	if err != nil {
		return treeNode{}, err
	}
	if !isRenamed && !t.rewindDeletionAtPath(removals, revision, earlierRevisions) && isCurrent {
		return treeNode{}, ErrNoRevision
	}
	if t.options.Revision == "" && (isCurrent || !t.options.Since.IsZero()) {
		earlier, err := t.listPredecessorRemovals(ctx, source.state.GetInode(), earlierRevisions)
		if err != nil {
			return treeNode{}, err
		}
		removals = append(removals, earlier...)
		slices.SortStableFunc(removals, func(a, b removal) int { return b.end.Compare(a.end) })
	}
	access := getCopyAccess(revision.entry.span.Entry)
	if source.state, err = t.checker.readPastState(ctx, revision.entry, t.instant, 0, access); err == nil {
		t.omittedDeletions = t.listOmittedDeletions(ctx, removals)
	}
	return source, err
}

// listRevisionRemovals is listRemovals from options.Since until the directory of revision was renamed.
func (t *treeRestore) listRevisionRemovals(ctx context.Context, revision Revision) ([]removal, error) {
	removals, err := t.listRemovals(ctx, revision.entry.getInode())
	return slices.DeleteFunc(removals, func(r removal) bool {
		return time.Unix(0, r.end.TimeNs).Before(t.options.Since) ||
			revision.Status == RevisionRenamed && !r.end.Before(revision.end)
	}), err
}

// rewindDeletionAtPath is rewindDeletion that prefers the removals from when the directory of revision had its path.
// The others count if the current revision was selected by its id, or the path has had no other revision.
func (t *treeRestore) rewindDeletionAtPath(removals []removal, revision Revision, earlier []Revision) bool {
	isCurrent := revision.Status == RevisionCurrent
	isOnlyRevision := !slices.ContainsFunc(earlier, func(r Revision) bool { return r.origin == originPath })
	if t.options.Revision != "" && isCurrent || isOnlyRevision && !t.options.Since.IsZero() ||
		revision.origin != originPath {
		return t.rewindDeletion(removals, isCurrent)
	}
	atPath := slices.DeleteFunc(slices.Clone(removals), func(r removal) bool {
		return getBestOrigin(revision.pathEntries, r.end.GetPrevious()) != originPath
	})
	return t.rewindDeletion(atPath, isCurrent) || isCurrent && isOnlyRevision && t.rewindDeletion(removals, isCurrent)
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
