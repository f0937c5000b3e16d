package restore

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clone"
	"github.com/vulcan-fs/vulcan/internal/fsclient/history"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Nothing tells the first command of a mistaken deletion from a deliberate one before
// it. So a restore undoes only the last deletion, and reports all the others.

const (
	maxOmittedDeletionCount = 10
	// Every old tree has reclaimed history, which is reported only up to this long before the instant.
	maxReclaimedRemovalAge = time.Hour
)

// isOmittedAt reports whether a user could miss the removed entry in the tree of instant.
func (r removal) isOmittedAt(instant namespacepb.Instant) bool {
	isEarlier := !instant.Before(r.end)
	if r.isReclaimed {
		return isEarlier && time.Duration(instant.TimeNs-r.end.TimeNs).Abs() <= maxReclaimedRemovalAge
	}
	return !r.isTemporary && (isEarlier || instant.Before(r.start))
}

// listOmittedDeletions groups the removals, which are sorted newest first, that the restore does not undo.
func (t *treeRestore) listOmittedDeletions(ctx context.Context, removals []removal) (deletions []clone.Deletion) {
	removals = slices.DeleteFunc(removals, func(r removal) bool { return !r.isOmittedAt(t.instant) })
	for len(removals) > 0 {
		count := len(removals)
		if len(deletions) < maxOmittedDeletionCount-1 {
			count = countDeletionRemovals(removals)
		}
		deletions, removals = append(deletions, t.describeDeletion(ctx, removals[:count])), removals[count:]
	}
	return deletions
}

func (t *treeRestore) describeDeletion(ctx context.Context, removals []removal) clone.Deletion {
	var result clone.Deletion
	first := removals[0]
	for _, candidate := range removals {
		if !candidate.isReclaimed {
			first = candidate
			result.EntryCount++
		}
	}
	instant := first.end.GetPrevious()
	result.Instant = time.Unix(0, instant.TimeNs)
	if first.isReclaimed {
		return result
	}
	_, err := t.checker.ReadPastState(ctx, history.NewDotEntry(first.directory), instant, 0, namespacepb.AccessRead)
	if err == nil {
		result.ExamplePath = first.path.String()
	}
	return result
}

// listPredecessorRemovals returns what the earlier directories in revisions lost, and the tree at root,
// which has since taken their path, has neither now nor at the instant.
func (t *treeRestore) listPredecessorRemovals(
	ctx context.Context, root ids.Inode, revisions []history.Record,
) (removals []removal, _ error) {
	for _, revision := range revisions {
		if !revision.Mode.IsDir() || revision.Origin != history.OriginPath || revision.EndTime.Before(t.options.Since) {
			continue
		}
		lost, err := t.listLostEntries(ctx, revision)
		if err != nil && !errors.Is(err, syscall.EACCES) && !errors.Is(err, history.ErrHistoryIncomplete) {
			return nil, err
		}
		removals = append(removals, lost...)
	}
	if len(removals) == 0 {
		return nil, nil
	}
	isPresent := make(map[[sha256.Size]byte]bool)
	hashPath := func(entryPath *treeclient.Path) [sha256.Size]byte { return sha256.Sum256([]byte(entryPath.String())) }
	err := history.VisitHistories(
		ctx,
		t.Walk,
		root,
		func(_ ids.Inode, directoryPath *treeclient.Path, history history.Directory) {
			for _, span := range slices.Concat(history.ListSpansAt(t.instant), history.OpenSpans) {
				isPresent[hashPath(directoryPath.JoinName(string(span.Name)))] = true
			}
		},
	)
	return slices.DeleteFunc(removals, func(r removal) bool { return isPresent[hashPath(r.path)] }), err
}

// listLostEntries returns the removals in a former directory, and the entries that left with its rename.
func (t *treeRestore) listLostEntries(ctx context.Context, revision history.Record) ([]removal, error) {
	removals, err := t.listRevisionRemovals(ctx, revision)
	if err != nil || revision.Status != history.RevisionRenamed {
		return removals, err
	}
	directory := revision.Entry.GetInode()
	history, err := history.ReadDirectory(ctx, t.Client, treeclient.EntryName{Directory: directory})
	for _, span := range history.ListSpansAt(revision.End.GetPrevious()) {
		removals = append(removals, removal{
			directory: directory, path: treeclient.NewPath(string(span.Name)),
			start: span.GetStart(), end: revision.End, isRename: true,
		})
	}
	return removals, err
}
