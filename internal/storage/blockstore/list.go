package blockstore

import (
	"encoding/binary"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// ListGroups returns the placement groups that have a block, in ascending order.
func (store *Store) ListGroups() ([]placement.Group, error) {
	if err := store.acquire(); err != nil {
		return nil, err
	}
	defer store.release()
	iterator, err := store.index.db.NewIter(&pebble.IterOptions{UpperBound: []byte{blockKeyPrefix + 1}})
	if err != nil {
		return nil, err
	}
	var groups []placement.Group
	for next := placement.Group(0); next < placement.GroupCount && iterator.SeekGE(makeBlockKey(getFirstHash(next.FirstMark()))); next++ {
		next = placement.GetGroup(block.Hash(iterator.Key()[1:]))
		groups = append(groups, next)
	}
	return groups, iterator.Close()
}

// HasMark reports whether the store has a block, good or corrupt, with the mark.
func (store *Store) HasMark(mark placement.Mark) (bool, error) {
	blocks, err := store.list(getFirstHash(mark), mark.Group(), 1)
	return len(blocks) > 0 && placement.GetMark(blocks[0].Hash) == mark, err
}

func getFirstHash(mark placement.Mark) (hash block.Hash) {
	binary.BigEndian.PutUint64(hash[:], uint64(mark))
	return hash
}

// ListPages yields the blocks of the groups from firstGroup to lastGroup
// inclusive, in hash order and in pages of 1 to pageSize blocks. It
// includes every block that exists throughout the iteration. No lock is held
// while a page is processed. An error is the last value yielded.
func (store *Store) ListPages(firstGroup, lastGroup placement.Group, pageSize int) iter.Seq2[[]Info, error] {
	return func(yield func([]Info, error) bool) {
		first := getFirstHash(firstGroup.FirstMark())
		for {
			// One extra block is the start of the next page.
			blocks, err := store.list(first, lastGroup, pageSize+1)
			if err != nil {
				yield(nil, err)
				return
			}
			if len(blocks) == 0 {
				return
			}
			first = blocks[len(blocks)-1].Hash
			if !yield(blocks[:min(len(blocks), pageSize)], nil) || len(blocks) <= pageSize {
				return
			}
		}
	}
}

func (store *Store) list(first block.Hash, lastGroup placement.Group, limit int) ([]Info, error) {
	if err := store.acquire(); err != nil {
		return nil, err
	}
	defer store.release()
	var blocks []Info
	err := store.index.scan(first, func(hash block.Hash, existing entry) bool {
		if placement.GetGroup(hash) > lastGroup {
			return false
		}
		blocks = append(blocks, existing.toInfo(hash))
		return len(blocks) < limit
	})
	return blocks, err
}
