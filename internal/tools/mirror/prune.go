package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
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
}

// DeleteSnapshots deletes the snapshots with names, which may be empty, and then all unreferenced blocks.
// path may be "" if each name belongs to one directory.
func DeleteSnapshots(ctx context.Context, target Target, path string, names []string) (result DeleteResult, err error) {
	err = runLocked(ctx, target, exclusiveLockPrefix, func() error {
		roots, err := ListRoots(ctx, target)
		if err != nil {
			return err
		}
		isDeleted := make(map[string]bool)
		for _, name := range names {
			if name == "" {
				return errors.New("the name of a snapshot is empty")
			}
			selected, err := Selector{Path: path, Name: name}.selectRoots(roots)
			if err := errors.Join(err, checkSinglePath(selected)); err != nil {
				return err
			}
			for _, root := range selected {
				isDeleted[root.ID] = true
			}
		}
		for id := range isDeleted {
			for _, record := range []string{confirmationPrefix + id, id} {
				if err := target.DeleteRecord(ctx, record); err != nil {
					return err
				}
			}
		}
		result.SnapshotCount = len(isDeleted)
		roots = slices.DeleteFunc(roots, func(root Root) bool { return isDeleted[root.ID] })
		result.BlockCount, err = pruneBlocks(ctx, target, roots)
		return err
	})
	return result, err
}

// deleteExpiredRoots keeps the retainedCount newest snapshots of path.
func deleteExpiredRoots(ctx context.Context, target Target, path string, retainedCount int) (DeleteResult, error) {
	roots, err := ListRoots(ctx, target)
	var ids []string
	for _, root := range roots {
		if string(root.GetPath()) == path {
			ids = append(ids, root.ID)
		}
	}
	if err != nil || len(ids) <= retainedCount {
		return DeleteResult{}, err
	}
	return DeleteSnapshots(ctx, target, path, ids[:len(ids)-retainedCount])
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
	if err != nil {
		return 0, fmt.Errorf("no block is deleted until 'vulcan mirror push --repair' has repaired the damaged "+
			"snapshot, or it is deleted too: %w", err)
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
