package partition

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ReadWholeListing is UpdateListing for a directory of any size, without a previous listing. It reads the changes
// after each page, so that the leaders' logs need not cover the whole call. If they still lack one, it gives
// ErrChangesLost.
func (r *Router) ReadWholeListing(ctx context.Context, directory uint64) (*PackedListing, error) {
	changes := changeReader{router: r, directory: directory, byName: make(map[string]*namespacepb.DirectoryEntry)}
	round, err := changes.readRound(ctx, false)
	if err != nil {
		return nil, err
	}
	var packer ListingPacker
	for request, isComplete := (&namespacepb.ReadDirectoryRequest{Directory: directory}), false; !isComplete; {
		page, err := r.ReadDirectory(ctx, request)
		if err != nil {
			return nil, err
		}
		if isComplete = page.End; !isComplete {
			request.AfterName = page.Entries[len(page.Entries)-1].Name
		}
		round, err = changes.readRound(ctx, true)
		if err := cmp.Or(err, packer.AddEntries(page.Entries)); err != nil {
			return nil, err
		}
	}
	if slices.ContainsFunc(round, hasChanges) {
		nextRound, err := changes.readRound(ctx, false)
		if err != nil {
			return nil, err
		}
		for _, rollback := range listRollbacks(round, nextRound) {
			changes.byName[string(rollback.Name)] = rollback
		}
	}
	if err := packer.flushPage(); err != nil {
		return nil, err
	}
	return packer.listing.applyChanges(slices.SortedFunc(maps.Values(changes.byName), compareNames))
}

// changeReader follows the change logs of a directory and its partitions.
type changeReader struct {
	router    *Router
	directory uint64
	// cursors is nil before the first round.
	cursors map[uint64]*namespacepb.ChangeCursor
	// byName has the last recorded change of each name.
	byName map[string]*namespacepb.DirectoryEntry
}

// readRound makes one ReadChanges call for each partition. recordsChanges adds the results to byName.
func (c *changeReader) readRound(ctx context.Context, recordsChanges bool) ([]*namespacepb.ReadChangesResponse, error) {
	layout, round, err := readPartitions(ctx, c.router, c.directory,
		func(inode uint64, layout *namespacepb.PartitionLayout) (*namespacepb.ReadChangesResponse, error) {
			return c.router.readChanges(ctx, inode, layout, c.cursors[inode])
		})
	if err != nil {
		return nil, err
	}
	if c.cursors != nil && slices.ContainsFunc(round, (*namespacepb.ReadChangesResponse).GetNeedsListing) {
		return nil, ErrChangesLost
	}
	var changes []*namespacepb.DirectoryEntry
	if changes, c.cursors = collectRound(layout, round); recordsChanges {
		for _, change := range changes {
			c.byName[string(change.Name)] = change
		}
	}
	return round, nil
}
