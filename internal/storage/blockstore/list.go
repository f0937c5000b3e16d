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
	for next := placement.Group(0); next < placement.GroupCount &&
		iterator.SeekGE(makeBlockKey(getFirstHash(next.FirstMark()))); next++ {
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
		for pager := store.NewPager(firstGroup, lastGroup, pageSize); !pager.IsFinished(); {
			blocks, err := pager.ReadPage()
			if err == nil && len(blocks) == 0 || !yield(blocks, err) {
				return
			}
		}
	}
}

// Pager is ListPages for a caller that requests each page.
type Pager struct {
	store      *Store
	nextHash   block.Hash
	lastGroup  placement.Group
	pageSize   int
	isFinished bool
}

// NewPager returns a Pager at the start of firstGroup. It does no I/O.
func (store *Store) NewPager(firstGroup, lastGroup placement.Group, pageSize int) *Pager {
	return &Pager{
		store: store, nextHash: getFirstHash(firstGroup.FirstMark()), lastGroup: lastGroup, pageSize: pageSize,
	}
}

// IsFinished reports whether ReadPage has returned the last page or an error.
func (pager *Pager) IsFinished() bool { return pager.isFinished }

// ReadPage returns the next page. Only the last one can be empty.
func (pager *Pager) ReadPage() ([]Info, error) {
	// One extra block is the start of the next page.
	blocks, err := pager.store.list(pager.nextHash, pager.lastGroup, pager.pageSize+1)
	if pager.isFinished = err != nil || len(blocks) <= pager.pageSize; err != nil {
		return nil, err
	}
	if !pager.isFinished {
		pager.nextHash, blocks = blocks[pager.pageSize].Hash, blocks[:pager.pageSize]
	}
	return blocks, nil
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
