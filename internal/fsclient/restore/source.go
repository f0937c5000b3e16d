// Package restore brings back an earlier state of a file or tree, as a copy.
package restore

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
	"github.com/vulcan-fs/vulcan/internal/cluster/clustertime"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clone"
	"github.com/vulcan-fs/vulcan/internal/fsclient/history"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ErrDirectoryExists means that a restore would add names to an existing directory
// without Options.Merge.
var ErrDirectoryExists = errors.New("the directory exists")

// Options configures Restore. The zero value is valid.
type Options struct {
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
	// AtAge and SinceAge, unless 0, replace At and Since with the instant that long before the cluster time.
	AtAge, SinceAge time.Duration
	// DryRun changes nothing, and reports what would be restored.
	DryRun bool
	// ReportPath, if not nil, receives the destination of each file and directory, one call at a time.
	ReportPath func(path string)
}

// Error lists what a restore had to leave out. The rest was restored.
type Error struct {
	// Failures has one *fs.PathError per file, directory or quota.
	Failures []error
}

func (e *Error) Error() string {
	return fmt.Sprintf("the restore is incomplete:\n%v", errors.Join(e.Failures...))
}

func (e *Error) Unwrap() []error { return e.Failures }

// Restore implements the method of that name in package client.
func Restore(ctx context.Context, c *treeclient.Client, path string, options Options) (clone.CopyResult, error) {
	now := c.Core.Clock.GetTime()
	if options.AtAge != 0 {
		options.At = now.Add(-options.AtAge)
	}
	if options.SinceAge != 0 {
		options.Since = now.Add(-options.SinceAge)
	}
	restore := &treeRestore{Copier: clone.NewCopier(c), checker: history.NewAccessChecker(c), options: options}
	source, err := restore.chooseSource(ctx, path)
	if err != nil {
		return clone.CopyResult{}, treeclient.WrapPathError("restore", path, err)
	}
	restore.checker.ListTreeInodes = sync.OnceValues(func() (map[ids.Inode]bool, error) {
		return history.ListLastNames(ctx, c.NewWalk(), source.State.GetInode())
	})
	restore.checker.ListReachableInodes = sync.OnceValues(func() (map[ids.Inode]struct{}, error) {
		return history.ListReachableInodes(ctx, c.NewWalk(), source.State.GetInode())
	})
	destination := cmp.Or(options.Destination, path)
	if err := restore.restorePath(ctx, source, destination); errors.Is(err, errNothingRestored) {
		return clone.CopyResult{}, restore.getFailures()
	} else if err != nil {
		return clone.CopyResult{}, treeclient.WrapPathError("restore", destination, err)
	}
	restore.restoreQuotas(ctx)
	result := restore.GetResult()
	if source.State.IsDirectory() {
		result.Instant, result.OmittedDeletions = time.Unix(0, restore.instant.TimeNs), restore.omittedDeletions
		for _, omitted := range result.OmittedDeletions {
			result.EarlierRemovalCount += int64(omitted.EntryCount)
		}
	}
	return result, restore.getFailures()
}

// chooseSource returns what to restore, and sets instant and sourceEntry.
func (t *treeRestore) chooseSource(ctx context.Context, path string) (treeclient.Node, error) {
	if !t.options.At.IsZero() {
		return t.resolveChosenInstant(ctx, path)
	}
	revisions, err := t.checker.ListRevisions(ctx, path)
	if err != nil {
		return treeclient.Node{}, err
	}
	slices.SortStableFunc(revisions, func(a, b history.Record) int { return cmp.Compare(a.Origin, b.Origin) })
	id, isNewerHidden := t.options.Revision, false
	for index, revision := range slices.Backward(revisions) {
		isCurrentFile := revision.Status == history.RevisionCurrent && !revision.Mode.IsDir()
		switch {
		case id != "" && revision.ID != id, id == "" && (isCurrentFile || revision.Origin == history.OriginOtherName):
		case t.isExcludedBySince(revision), id == "" && revision.Status == history.RevisionUnpublished:
		case revision.IsHidden:
			isNewerHidden = true
		case isNewerHidden:
			return treeclient.Node{}, fmt.Errorf(
				"%w for the previous revision; select an older one by its id", syscall.EACCES,
			)
		case revision.Mode.IsDir():
			if source, err := t.inferInstant(ctx, revision, revisions[:index]); !errors.Is(err, history.ErrNoRevision) {
				return source, cmp.Or(err, t.checkOrigin(revision))
			}
		case isCurrentFile:
			return revision.Node, nil
		default:
			t.sourceEntry, t.instant = revision.Entry, revision.End.GetPrevious()
			err := t.checker.LoadRevision(ctx, &revision, history.GetCopyAccess(revision.Entry.Span.Entry))
			return revision.Node, cmp.Or(err, t.checkOrigin(revision))
		}
	}
	if id != "" {
		return treeclient.Node{}, fmt.Errorf("%w: %q", history.ErrNoRevision, id)
	}
	return treeclient.Node{}, history.ErrNoRevision
}

// isExcludedBySince reports whether revision is a file that has not lost its name since options.Since.
func (t *treeRestore) isExcludedBySince(revision history.Record) bool {
	return !t.options.Since.IsZero() && !revision.Entry.Span.GetEntry().IsDirectory() &&
		(revision.Status == history.RevisionOverwritten || revision.EndTime.Before(t.options.Since))
}

// checkOrigin refuses a state that revision had under another path, unless options.Revision selects it.
// options.Since selects the removals from a directory under all of its paths.
func (t *treeRestore) checkOrigin(revision history.Record) error {
	origin := revision.Origin
	// A path that ends in "." has no entries.
	if revision.Status == history.RevisionCurrent && t.options.Since.IsZero() && len(revision.PathEntries) > 0 {
		origin = history.GetBestOrigin(revision.PathEntries, t.instant)
	}
	if origin == history.OriginPath || t.options.Revision != "" {
		return nil
	}
	return fmt.Errorf("%w under this path; for the state before a directory in the path was renamed, "+
		"select the revision %s", history.ErrNoRevision, revision.ID)
}

func (t *treeRestore) resolveChosenInstant(ctx context.Context, path string) (treeclient.Node, error) {
	switch at := t.options.At; {
	case path == "":
		return treeclient.Node{}, syscall.ENOENT
	case t.options.Revision != "" || !t.options.Since.IsZero():
		return treeclient.Node{}, errors.New("the option At excludes Revision and Since")
	case at.After(t.Client.Core.Clock.GetTime().Add(clustertime.Tolerance)) || at.Before(time.Unix(0, 0)):
		return treeclient.Node{}, fmt.Errorf("the time %s is not between 1970 and now", at.Format(time.RFC3339Nano))
	}
	// The caller's clock may be slightly ahead, and the state at a future instant is not final.
	t.instant = namespacepb.Instant{TimeNs: min(t.options.At.UnixNano(), t.Client.Core.Clock.Now())}
	source, entry, err := t.checker.ResolvePastPath(ctx, path, t.instant)
	if t.sourceEntry = entry; err != nil || !source.State.IsDirectory() {
		return source, err
	}
	// No entry has the name ".", so this reads only the instants.
	history, err := history.ReadDirectoryAt(
		ctx, t.Client, treeclient.EntryName{Directory: source.State.GetInode(), Name: "."}, t.instant,
	)
	return source, cmp.Or(err, history.CheckRecorded(t.instant), history.CheckComplete(t.instant))
}

// inferInstant chooses the instant before a directory was renamed, or else before the last
// deletion in it began. It returns the directory as it was then.
func (t *treeRestore) inferInstant(
	ctx context.Context, revision history.Record, earlierRevisions []history.Record,
) (source treeclient.Node, err error) {
	isCurrent, isRenamed := revision.Status == history.RevisionCurrent, revision.Status == history.RevisionRenamed
	if !isCurrent && revision.EndTime.Before(t.options.Since) {
		return treeclient.Node{}, history.ErrNoRevision
	}
	source, t.sourceEntry, t.instant = revision.Node, revision.Entry, revision.End.GetPrevious()
	removals, err := t.listRevisionRemovals(ctx, revision)
	if err != nil {
		return treeclient.Node{}, err
	}
	if !isRenamed && !t.rewindDeletionAtPath(removals, revision, earlierRevisions) && isCurrent {
		return treeclient.Node{}, history.ErrNoRevision
	}
	if t.options.Revision == "" && (isCurrent || !t.options.Since.IsZero()) {
		earlier, err := t.listPredecessorRemovals(ctx, source.State.GetInode(), earlierRevisions)
		if err != nil {
			return treeclient.Node{}, err
		}
		removals = append(removals, earlier...)
		slices.SortStableFunc(removals, func(a, b removal) int { return b.end.Compare(a.end) })
	}
	access := history.GetCopyAccess(revision.Entry.Span.Entry)
	if source.State, err = t.checker.ReadPastState(ctx, revision.Entry, t.instant, 0, access); err == nil {
		t.omittedDeletions = t.listOmittedDeletions(ctx, removals)
	}
	return source, err
}

// listRevisionRemovals is listRemovals from options.Since until the directory of revision was renamed.
func (t *treeRestore) listRevisionRemovals(ctx context.Context, revision history.Record) ([]removal, error) {
	removals, err := listRemovals(ctx, t.Walk, revision.Entry.GetInode())
	return slices.DeleteFunc(removals, func(r removal) bool {
		return time.Unix(0, r.end.TimeNs).Before(t.options.Since) ||
			revision.Status == history.RevisionRenamed && !r.end.Before(revision.End)
	}), err
}

// rewindDeletionAtPath is rewindDeletion that prefers the removals from when the directory of revision had its path.
// The others count if the current revision was selected by its id, or the path has had no other revision.
func (t *treeRestore) rewindDeletionAtPath(removals []removal, revision history.Record, earlier []history.Record) bool {
	isCurrent := revision.Status == history.RevisionCurrent
	isOnlyRevision := !slices.ContainsFunc(
		earlier, func(r history.Record) bool { return r.Origin == history.OriginPath },
	)
	if t.options.Revision != "" && isCurrent || isOnlyRevision && !t.options.Since.IsZero() ||
		revision.Origin != history.OriginPath {
		return t.rewindDeletion(removals, isCurrent)
	}
	atPath := slices.DeleteFunc(slices.Clone(removals), func(r removal) bool {
		return history.GetBestOrigin(revision.PathEntries, r.end.GetPrevious()) != history.OriginPath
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
