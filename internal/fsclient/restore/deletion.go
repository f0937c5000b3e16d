package restore

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/history"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A file system sees single removals, not "rm -r". This file infers which of them formed
// the last deletion in a tree; journal/history.md compares the alternatives.

const (
	// Removals at most shortDeletionPause apart suggest one deletion.
	shortDeletionPause = time.Second
	// Removals more than maxDeletionPause apart never belong to one.
	maxDeletionPause = time.Minute
)

// removal is an unlink, an rmdir or, with isRename, a move out of the tree.
type removal struct {
	directory ids.Inode
	// path is relative to the tree.
	path       *treeclient.Path
	start, end namespacepb.Instant
	process    processID
	// listedNs is when the remover's session listed the entry, or 0 if it did not.
	listedNs              int64
	isDirectory, isRename bool
	// isTemporary is set if the file's creator removed it without a listing, as a database does its journal.
	isTemporary bool
	// isReclaimed marks the last record of a directory that is no longer retained. Only end is known.
	isReclaimed bool
}

type processID struct {
	session uint64
	number  uint32
}

func newRemoval(directory ids.Inode, entryPath *treeclient.Path, span *namespacepb.NameSpan) removal {
	remover := span.Remover
	result := removal{
		directory: directory, path: entryPath, isRename: span.Cause == namespacepb.EndCause_END_CAUSE_RENAMED,
		start: span.GetStart(), end: span.GetEnd(), isDirectory: span.Entry.IsDirectory(),
		process: processID{remover.GetSession(), remover.GetProcessId()},
	}
	listedNs := remover.GetListedNs()
	if ageNs := remover.GetListingAgeNs(); listedNs == 0 && ageNs > 0 {
		listedNs = span.EndNs - ageNs // Format 2 has only this estimate, which is late by the removal's latency.
	}
	if listedNs > span.StartNs {
		result.listedNs = listedNs
	}
	result.isTemporary = remover.GetIsCreator() && result.listedNs == 0
	return result
}

// listRemovals returns the retained removals in a tree, newest first.
func listRemovals(ctx context.Context, w *treeclient.Walk, root ids.Inode) ([]removal, error) {
	var removals []removal
	// lastNames has each inode's last name in the tree. A rename from any other stayed within the tree.
	lastNames := make(map[uint64]removal)
	err := history.VisitHistories(
		ctx,
		w,
		root,
		func(directory ids.Inode, directoryPath *treeclient.Path, history history.Directory) {
			if sinceNs := history.CompleteSinceNs; sinceNs != 0 {
				end := namespacepb.Instant{TimeNs: sinceNs, IsBeforeUpgrade: sinceNs <= history.UpgradedNs}
				removals = append(removals, removal{end: end, isReclaimed: true})
			}
			for _, span := range history.ListSpans() {
				added := newRemoval(directory, directoryPath.JoinName(string(span.Name)), span)
				if last, exists := lastNames[span.Entry.Inode]; !exists || last.start.Before(added.start) {
					lastNames[span.Entry.Inode] = added
				}
				if span.EndNs != 0 && !added.isRename && span.Cause != namespacepb.EndCause_END_CAUSE_REPLACED {
					removals = append(removals, added)
				}
			}
		},
	)
	for _, last := range lastNames {
		if last.isRename {
			removals = append(removals, last)
		}
	}
	slices.SortFunc(removals, func(a, b removal) int { return b.end.Compare(a.end) })
	return removals, err
}

// deletion is a set of removals that grows backward in time.
type deletion struct {
	// start is the earliest removal, and latestLink the latest creation of a removed entry.
	start, latestLink namespacepb.Instant
	processes         map[processID]bool
	// firstListingNs is the earliest listing on which a removal followed.
	firstListingNs int64
	// hasFile is false while the deletion has only directories.
	hasFile bool
	// isRecursive is set if the last file was removed after a listing.
	isRecursive bool
}

// countDeletionRemovals returns how many of removals, which are sorted newest first, lie
// at or after the start of the last deletion.
func countDeletionRemovals(removals []removal) int {
	last := deletion{
		latestLink: namespacepb.Instant{IsBeforeUpgrade: true}, firstListingNs: math.MaxInt64,
		processes: make(map[processID]bool),
	}
	count := 0
	for index, candidate := range removals {
		if last.hasFile && !last.isExtendedBy(candidate) {
			continue
		}
		// The removals in between are those of concurrent processes.
		for ; count <= index; count++ {
			last.addRemoval(removals[count])
		}
	}
	return count
}

func (d *deletion) addRemoval(added removal) {
	d.start = added.end
	if !d.hasFile && !added.isDirectory {
		d.hasFile, d.isRecursive = true, added.listedNs != 0
	}
	if added.isReclaimed || d.isRecursive && added.listedNs == 0 {
		return
	}
	d.processes[added.process] = true
	d.firstListingNs = min(d.firstListingNs, cmp.Or(added.listedNs, math.MaxInt64))
	if d.latestLink.Before(added.start) {
		d.latestLink = added.start
	}
}

// isExtendedBy reports whether an earlier removal belongs to the deletion.
func (d *deletion) isExtendedBy(earlier removal) bool {
	pause := time.Duration(d.start.TimeNs - earlier.end.TimeNs).Abs()
	isPauseShort, followsListing := pause <= shortDeletionPause, earlier.end.TimeNs >= d.firstListingNs
	switch {
	case pause > maxDeletionPause:
		return false
	case earlier.isReclaimed:
		return isPauseShort || followsListing
	case d.isRecursive && earlier.listedNs == 0:
		// The remover knew the name without a listing, as a database knows its journal.
		return false
	case followsListing:
		return isPauseShort || d.processes[earlier.process]
	default:
		// Some programs list a large directory again after each batch of removals.
		return isPauseShort && d.processes[earlier.process] && d.latestLink.Before(earlier.end)
	}
}

// countUndoableRemovals returns how many of removals, which are sorted newest first,
// removed entries that all existed at one instant.
func countUndoableRemovals(removals []removal) int {
	latestLink := namespacepb.Instant{IsBeforeUpgrade: true}
	for index, candidate := range removals {
		if !latestLink.Before(candidate.end) {
			return index
		}
		if !candidate.isReclaimed && latestLink.Before(candidate.start) {
			latestLink = candidate.start
		}
	}
	return len(removals)
}
