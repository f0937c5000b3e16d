package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

// DeleteResult counts what was deleted at a target.
type DeleteResult struct {
	SnapshotCount int `json:"snapshot_count"`
	BlockCount    int `json:"block_count"`
	// Outdated has the series that have lost their newest snapshot at the target.
	Outdated []OutdatedSeries `json:"-"`
}

// OutdatedSeries is a series of which its cluster records a newer snapshot than the target has.
type OutdatedSeries struct {
	ClusterID string
	Directory uint64
	// NewestTimeNs is the time of the newest remaining snapshot, or 0.
	NewestTimeNs int64
}

// listOutdatedSeries takes roots in the order of their IDs.
func listOutdatedSeries(roots []Root, isDeleted map[string]bool) (outdated []OutdatedSeries) {
	remainingTimes, isOutdated := make(map[OutdatedSeries]int64), make(map[OutdatedSeries]bool)
	for _, root := range roots {
		series := OutdatedSeries{ClusterID: root.GetClusterId(), Directory: root.GetSeries()}
		if isOutdated[series] = isDeleted[root.ID] && root.Err == nil; !isDeleted[root.ID] {
			remainingTimes[series] = root.GetSnapshot().GetTimeNs()
		}
	}
	for series, isSelected := range isOutdated {
		if series.NewestTimeNs = remainingTimes[series]; isSelected {
			outdated = append(outdated, series)
		}
	}
	return outdated
}

// DeleteSnapshots deletes the snapshots with names, which may be empty, and then all unreferenced blocks.
// Each name must select one snapshot, of path unless that is "".
func DeleteSnapshots(ctx context.Context, target Target, path string, names []string) (result DeleteResult, err error) {
	err = runLocked(ctx, target, exclusiveLockPrefix, func(target Target) error {
		roots, err := ListRoots(ctx, target)
		if err != nil {
			return err
		}
		var deleted []Root
		for _, name := range names {
			if name == "" {
				return errors.New("the name of a snapshot is empty")
			}
			selected, err := Selector{Path: path, Name: name}.selectRoots(roots)
			if err != nil {
				return err
			} else if len(selected) > 1 {
				return fmt.Errorf("the target has %d snapshots called %q; select one with --path or by its ID:%s",
					len(selected), name, formatRoots(selected))
			}
			deleted = append(deleted, selected[0])
		}
		result, err = deleteRoots(ctx, target, roots, deleted)
		return err
	})
	return result, err
}

// deleteRoots deletes some of roots, and then all unreferenced blocks. The caller holds the exclusive lock.
func deleteRoots(ctx context.Context, target Target, roots, deleted []Root) (result DeleteResult, err error) {
	isDeleted := make(map[string]bool)
	for _, root := range deleted {
		isDeleted[root.ID] = true
		for _, record := range []string{confirmationPrefix + root.ID, root.ID} {
			if err := target.DeleteRecord(ctx, record); err != nil {
				return result, err
			}
		}
	}
	result.SnapshotCount, result.Outdated = len(isDeleted), listOutdatedSeries(roots, isDeleted)
	roots = slices.DeleteFunc(slices.Clone(roots), func(root Root) bool { return isDeleted[root.ID] })
	result.BlockCount, err = pruneBlocks(ctx, target, roots)
	return result, err
}

// checkNoOtherRoots lists the records again, because one incomplete listing or false 404 must not cost a snapshot.
func checkNoOtherRoots(ctx context.Context, target Target, roots []Root) error {
	names, err := listRecords(ctx, target, rootPrefix)
	for _, name := range names {
		if _, isKnown := slices.BinarySearchFunc(roots, name, func(root Root, id string) int {
			return strings.Compare(root.ID, id)
		}); !isKnown {
			return fmt.Errorf("no block is deleted, because the target's listings disagree about the record %s", name)
		}
	}
	return err
}

// pruneBlocks deletes the blocks that roots do not reference. It takes 8 bytes of memory per referenced block.
func pruneBlocks(ctx context.Context, target Target, roots []Root) (deletedCount int, _ error) {
	var mu sync.Mutex
	var marks []placement.Mark
	err := VisitBlocks(ctx, target, roots, func(_ context.Context, reference *snapshotpb.BlockReference) error {
		hash, err := block.HashFromBytes(reference.Hash)
		mu.Lock()
		defer mu.Unlock()
		marks = append(marks, placement.GetMark(hash))
		return err
	})
	if isDamage(err) && !isUnreadable(err) {
		return 0, fmt.Errorf("no block is deleted until 'vulcan mirror push --repair' has repaired the damaged "+
			"snapshot, or it is deleted too: %w", err)
	}
	if err == nil {
		err = checkNoOtherRoots(ctx, target, roots)
	}
	if err != nil {
		return 0, err
	}
	slices.Sort(marks)
	err = forkjoin.NewPool(transferParallelism).Run(ctx, func(ctx context.Context, group *forkjoin.Group) error {
		for hash, err := range target.ListBlocks(ctx) {
			if err != nil {
				return err
			}
			if _, isReferenced := slices.BinarySearch(marks, placement.GetMark(hash)); isReferenced {
				continue
			}
			deletedCount++
			group.Go(func() error { return target.DeleteBlock(ctx, hash) })
		}
		return target.DeleteTemporaryFiles(ctx)
	})
	return deletedCount, err
}
