package diskset

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

// A disk that returns has blocks that repair has meanwhile restored on the others. Rarely,
// concurrent puts of one block select different disks, which the periodic pass corrects.
const (
	deduplicationInterval = 24 * time.Hour
	deduplicationPageSize = 256
)

func (set *Set) runDeduplication(ctx context.Context) {
	for set.hasSeveralDisks() && ctx.Err() == nil {
		disksChanged := set.WatchDisks()
		if err := set.removeDuplicates(ctx); err != nil && ctx.Err() == nil {
			set.options.Store.Logger.Warn("removing duplicate copies failed", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-disksChanged:
		case <-time.After(deduplicationInterval):
		}
	}
}

func (set *Set) removeDuplicates(ctx context.Context) error {
	for copies, err := range set.listCopies(0, placement.GroupCount-1, deduplicationPageSize) {
		if len(copies) > 1 {
			err = set.removeDuplicate(copies)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// removeDuplicate retains one of copies that it has verified and given the highest stamp,
// preferably on the emptiest disk, and deletes the others.
func (set *Set) removeDuplicate(copies []storedCopy) error {
	set.deletionMutex.Lock()
	defer set.deletionMutex.Unlock()
	merged := mergeCopies(copies)
	slices.SortFunc(copies, func(left, right storedCopy) int {
		return cmp.Compare(right.disk.lastUsage.Load().AvailableBytes, left.disk.lastUsage.Load().AvailableBytes)
	})
	retainedIndex := slices.IndexFunc(copies, func(candidate storedCopy) bool {
		stamped, err := callDisk(candidate.disk, func(disk *disk) ([]bool, error) {
			if _, err := disk.store.Verify(merged.Hash); err != nil {
				return nil, err
			}
			return disk.store.RaiseStamps([]blockstore.Info{merged})
		})
		return err == nil && stamped[0]
	})
	for index, duplicate := range copies {
		if retainedIndex < 0 || index == retainedIndex {
			continue
		}
		_, err := callDisk(duplicate.disk, func(disk *disk) ([]blockstore.Info, error) {
			isCovered := func(current blockstore.Info) bool { return current.Stamp <= merged.Stamp }
			return disk.store.Delete([]block.Hash{merged.Hash}, isCovered)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
