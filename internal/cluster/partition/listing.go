package partition

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ErrListingTooLarge means that a directory has more entries than the caller wants to keep.
var ErrListingTooLarge = errors.New("the directory has too many entries for a copy")

// ErrChangesLost means that a leader no longer knows the changes that a directory had during its listing.
var ErrChangesLost error = fserr.New(fserr.Unavailable, "the changes of a directory during its listing were lost")

// Listing is an immutable copy of all entries of a directory, without their states.
type Listing struct {
	// Entries is sorted by name.
	Entries []*namespacepb.DirectoryEntry
	Parent  uint64
	// readEntries is Entries without the rollbacks. The changes since cursors apply to it.
	readEntries []*namespacepb.DirectoryEntry
	// cursors has an element for the directory and for each partition.
	cursors map[uint64]*namespacepb.ChangeCursor
}

// maxFullListings bounds how often one update lists a partition whose leader does not know the changes. The bound is
// for each partition, because during a fault the leaders of different ones change in succession.
const maxFullListings = 3

// UpdateListing returns a listing that has each name as it was at some instant during the call. It has each
// rename entirely or not at all. It reads only the changes since previous, which may be the zero value, and gives
// ErrChangesLost if those of one partition are unknown maxFullListings times.
func (r *Router) UpdateListing(
	ctx context.Context, directory uint64, previous Listing, maxEntries int,
) (Listing, error) {
	var previousRound []*namespacepb.ReadChangesResponse
	fullListingCounts := make(map[int]int)
	for highestCount := 0; highestCount < maxFullListings; {
		updated, round, err := r.readChangeRound(ctx, directory, previous, maxEntries)
		switch {
		case err != nil:
			return Listing{}, err
		case slices.ContainsFunc(round, (*namespacepb.ReadChangesResponse).GetNeedsListing):
			for index, response := range round {
				if response.NeedsListing {
					fullListingCounts[index]++
					highestCount = max(highestCount, fullListingCounts[index])
				}
			}
			round = nil
		case previousRound != nil:
			updated.Entries = mergeChanges(previous.readEntries, listRollbacks(previousRound, round))
			if len(updated.Entries) > maxEntries {
				return Listing{}, ErrListingTooLarge
			}
			return updated, nil
		case !slices.ContainsFunc(round, hasChanges):
			return updated, nil
		}
		previous, previousRound = updated, round
	}
	return Listing{}, ErrChangesLost
}

// AdvanceListing applies the changes since previous in one round of calls. The result may have a part of a rename, so
// it suits only as the argument of a later UpdateListing, which then has fewer changes to read.
func (r *Router) AdvanceListing(
	ctx context.Context, directory uint64, previous Listing, maxEntries int,
) (Listing, error) {
	advanced, _, err := r.readChangeRound(ctx, directory, previous, maxEntries)
	return advanced, err
}

func hasChanges(response *namespacepb.ReadChangesResponse) bool {
	return len(response.Changes) > 0
}

// readChangeRound applies one ReadChanges call for each partition to previous, and returns the responses too.
func (r *Router) readChangeRound(
	ctx context.Context, directory uint64, previous Listing, maxEntries int,
) (Listing, []*namespacepb.ReadChangesResponse, error) {
	var listedCount atomic.Int64
	readChanges := func(inode uint64, layout *namespacepb.PartitionLayout) (*namespacepb.ReadChangesResponse, error) {
		response, err := r.readChanges(ctx, inode, layout, previous.cursors[inode])
		for isComplete := !response.GetNeedsListing(); err == nil && !isComplete; {
			request := &namespacepb.ReadDirectoryRequest{Directory: inode, IsPartitionRead: layout.IsSplit()}
			if len(response.Changes) > 0 {
				request.AfterName = response.Changes[len(response.Changes)-1].Name
			}
			var page *namespacepb.ReadDirectoryResponse
			page, err = r.shards.ReadDirectory(ctx, request)
			response.Changes, isComplete = append(response.Changes, page.GetEntries()...), page.GetEnd()
			if listedCount.Add(int64(len(page.GetEntries()))) > int64(maxEntries) {
				err = ErrListingTooLarge
			}
		}
		return response, err
	}
	layout, responses, err := readPartitions(ctx, r, directory, readChanges)
	if err != nil {
		return Listing{}, nil, err
	}
	updated := previous.applyResponses(layout, responses)
	if len(updated.Entries) > maxEntries {
		return Listing{}, nil, ErrListingTooLarge
	}
	return updated, responses, nil
}

func (r *Router) readChanges(
	ctx context.Context, inode uint64, layout *namespacepb.PartitionLayout, cursor *namespacepb.ChangeCursor,
) (*namespacepb.ReadChangesResponse, error) {
	return r.shards.ReadChanges(ctx, &namespacepb.ReadChangesRequest{
		Directory: inode, Cursor: cursor, IsPartitionRead: layout.IsSplit(), IncludesHistory: true,
	})
}

// collectRound takes one response for each of layout.ListInodes.
func collectRound(
	layout *namespacepb.PartitionLayout, responses []*namespacepb.ReadChangesResponse,
) (changes []*namespacepb.DirectoryEntry, cursors map[uint64]*namespacepb.ChangeCursor) {
	cursors = make(map[uint64]*namespacepb.ChangeCursor)
	for index, inode := range layout.ListInodes() {
		cursors[inode] = responses[index].Cursor
		for _, change := range responses[index].Changes {
			// A name that was removed before the split may exist in its partition by now.
			if layout.LocateName(change.Name) == inode {
				changes = append(changes, change)
			}
		}
	}
	return changes, cursors
}

// applyResponses takes one response for each of layout.ListInodes. The changes of one
// with NeedsListing are all its entries.
func (l Listing) applyResponses(
	layout *namespacepb.PartitionLayout, responses []*namespacepb.ReadChangesResponse,
) Listing {
	changes, cursors := collectRound(layout, responses)
	isReplaced := make(map[uint64]bool)
	for index, inode := range layout.ListInodes() {
		if responses[index].NeedsListing {
			isReplaced[inode] = true
		}
	}
	kept := l.readEntries
	if len(isReplaced) > 0 {
		kept = slices.DeleteFunc(slices.Clone(kept), func(entry *namespacepb.DirectoryEntry) bool {
			return isReplaced[layout.LocateName(entry.Name)]
		})
	}
	entries := mergeChanges(kept, changes)
	return Listing{Entries: entries, readEntries: entries, Parent: responses[0].Parent, cursors: cursors}
}

// mergeChanges returns the sorted entries with changes applied. It does not modify entries.
func mergeChanges(entries, changes []*namespacepb.DirectoryEntry) []*namespacepb.DirectoryEntry {
	if len(changes) == 0 {
		return entries
	}
	slices.SortFunc(changes, compareNames)
	merged := make([]*namespacepb.DirectoryEntry, 0, len(entries)+len(changes))
	for _, change := range changes {
		index, isFound := slices.BinarySearchFunc(entries, change, compareNames)
		if merged, entries = append(merged, entries[:index]...), entries[index:]; isFound {
			entries = entries[1:]
		}
		if change.Entry != nil {
			merged = append(merged, change)
		}
	}
	return append(merged, entries...)
}
