package blockstore

import (
	"encoding/binary"
	"iter"

	"github.com/vulcan-fs/vulcan/internal/block"
)

// ListPages yields the blocks whose hash prefix is between firstPrefix and
// lastPrefix inclusive, in hash order and in pages of 1 to pageSize blocks. It
// includes every block that exists throughout the iteration. No lock is held
// while a page is processed. An error is the last value yielded.
func (store *Store) ListPages(firstPrefix, lastPrefix uint64, pageSize int) iter.Seq2[[]Info, error] {
	return func(yield func([]Info, error) bool) {
		var first block.Hash
		binary.BigEndian.PutUint64(first[:], firstPrefix)
		for {
			// One extra block is the start of the next page.
			blocks, err := store.list(first, lastPrefix, pageSize+1)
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

func (store *Store) list(first block.Hash, lastPrefix uint64, limit int) ([]Info, error) {
	if err := store.acquire(); err != nil {
		return nil, err
	}
	defer store.release()
	var blocks []Info
	err := store.index.scan(first, func(hash block.Hash, existing entry) bool {
		if hash.Prefix() > lastPrefix {
			return false
		}
		blocks = append(blocks, existing.toInfo(hash))
		return len(blocks) < limit
	})
	return blocks, err
}
