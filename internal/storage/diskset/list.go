package diskset

import (
	"bytes"
	"iter"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/storage/blockstore"
)

// ListGroups returns the placement groups that have a block, in ascending order.
func (set *Set) ListGroups() ([]placement.Group, error) {
	groups, err := callEach(set.attached.Load(), func(disk *disk) ([]placement.Group, error) {
		return disk.store.ListGroups()
	})
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(groups...)))), err
}

// HasMark reports whether a disk has a block, good or corrupt, with the mark.
func (set *Set) HasMark(mark placement.Mark) (bool, error) {
	results, err := callEach(set.attached.Load(), func(disk *disk) (bool, error) { return disk.store.HasMark(mark) })
	if slices.Contains(results, true) {
		return true, nil
	}
	return false, err
}

// ListPages yields each block of the groups from firstGroup to lastGroup once, in hash order.
func (set *Set) ListPages(firstGroup, lastGroup placement.Group, pageSize int) iter.Seq2[[]blockstore.Info, error] {
	if !set.hasSeveralDisks() {
		return set.attached.Load()[0].store.ListPages(firstGroup, lastGroup, pageSize)
	}
	return func(yield func([]blockstore.Info, error) bool) {
		var page []blockstore.Info
		for copies, err := range set.listCopies(firstGroup, lastGroup, pageSize) {
			if err != nil {
				yield(nil, err)
				return
			}
			if page = append(page, mergeCopies(copies)); len(page) == pageSize {
				if !yield(page, nil) {
					return
				}
				page = nil
			}
		}
		if len(page) > 0 {
			yield(page, nil)
		}
	}
}

func mergeCopies(copies []storedCopy) blockstore.Info {
	merged := copies[0].Info
	for _, other := range copies[1:] {
		merged.Stamp, merged.Corrupt = max(merged.Stamp, other.Stamp), merged.Corrupt && other.Corrupt
	}
	return merged
}

// diskCursor is a position in the listing of one disk.
type diskCursor struct {
	disk  *disk
	pager *blockstore.Pager
	// blocks is the unread part of the current page.
	blocks []blockstore.Info
}

// listCopies yields the copies of each block, in hash order. The slice is reused.
func (set *Set) listCopies(firstGroup, lastGroup placement.Group, pageSize int) iter.Seq2[[]storedCopy, error] {
	return func(yield func([]storedCopy, error) bool) {
		var cursors []*diskCursor
		for _, disk := range set.attached.Load() {
			cursors = append(cursors, &diskCursor{
				disk: disk, pager: disk.store.NewPager(firstGroup, lastGroup, pageSize),
			})
		}
		var copies []storedCopy
		for {
			var err error
			if copies, err = appendLowestCopies(copies[:0], cursors); err != nil {
				yield(nil, err)
				return
			}
			if len(copies) == 0 || !yield(copies, nil) {
				return
			}
		}
	}
}

// appendLowestCopies advances the cursors that are at the lowest hash, and appends their blocks to copies.
func appendLowestCopies(copies []storedCopy, cursors []*diskCursor) ([]storedCopy, error) {
	var lowest *blockstore.Info
	for _, cursor := range cursors {
		if len(cursor.blocks) == 0 && !cursor.pager.IsFinished() {
			var err error
			cursor.blocks, err = callDisk(cursor.disk, func(*disk) ([]blockstore.Info, error) {
				return cursor.pager.ReadPage()
			})
			if err != nil {
				return nil, err
			}
		}
		if len(cursor.blocks) > 0 && (lowest == nil || bytes.Compare(cursor.blocks[0].Hash[:], lowest.Hash[:]) < 0) {
			lowest = &cursor.blocks[0]
		}
	}
	for _, cursor := range cursors {
		if len(cursor.blocks) > 0 && cursor.blocks[0].Hash == lowest.Hash {
			copies, cursor.blocks = append(copies, storedCopy{cursor.blocks[0], cursor.disk}), cursor.blocks[1:]
		}
	}
	return copies, nil
}
