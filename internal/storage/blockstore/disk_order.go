package blockstore

import (
	"cmp"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/block"
)

// maxRoundBlockCount bounds the memory of a round: a run of segments whose live blocks
// one scan of the index lists.
const maxRoundBlockCount = 200_000

// liveBlock is an index entry with its key.
type liveBlock struct {
	hash block.Hash
	entry
}

// splitRounds yields consecutive parts of selected that have at most maxRoundBlockCount
// live blocks, or one segment.
func splitRounds(selected []segmentID, states map[segmentID]segmentState) iter.Seq[[]segmentID] {
	return func(yield func([]segmentID) bool) {
		for remaining := selected; len(remaining) > 0; {
			roundSize, blockCount := 1, states[remaining[0]].liveCount
			for ; roundSize < len(remaining); roundSize++ {
				if blockCount += states[remaining[roundSize]].liveCount; blockCount > maxRoundBlockCount {
					break
				}
			}
			if !yield(remaining[:roundSize]) {
				return
			}
			remaining = remaining[roundSize:]
		}
	}
}

// listLiveBlocks returns the live blocks of each of segments in file order. It asks the
// index, so a damaged record header loses nothing.
func (index *index) listLiveBlocks(segments []segmentID) (map[segmentID][]liveBlock, error) {
	liveBlocks := make(map[segmentID][]liveBlock, len(segments))
	for _, id := range segments {
		if index.getSegment(id).liveCount > 0 {
			liveBlocks[id] = nil
		}
	}
	err := index.scan(block.Hash{}, func(hash block.Hash, existing entry) bool {
		if blocks, isSelected := liveBlocks[existing.segment]; isSelected {
			liveBlocks[existing.segment] = append(blocks, liveBlock{hash, existing})
		}
		return len(liveBlocks) > 0
	})
	for _, blocks := range liveBlocks {
		slices.SortFunc(blocks, func(left, right liveBlock) int { return cmp.Compare(left.offset, right.offset) })
	}
	return liveBlocks, err
}

// ListInDiskOrder yields the blocks by segment and offset. It starts at a random segment and
// wraps around, so that interrupted listings favour none. It may omit blocks that are written
// or relocated meanwhile. No lock is held between values. An error is the last value yielded.
func (store *Store) ListInDiskOrder() iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		if err := store.acquire(); err != nil {
			yield(Info{}, err)
			return
		}
		states := store.index.copySegments()
		store.release()
		segments := slices.Sorted(maps.Keys(states))
		startIndex := rand.N(max(len(segments), 1))
		for round := range splitRounds(slices.Concat(segments[startIndex:], segments[:startIndex]), states) {
			liveBlocks, err := store.listRound(round)
			if err != nil {
				yield(Info{}, err)
				return
			}
			for _, id := range round {
				for _, live := range liveBlocks[id] {
					if !yield(live.toInfo(live.hash), nil) {
						return
					}
				}
			}
		}
	}
}

func (store *Store) listRound(segments []segmentID) (map[segmentID][]liveBlock, error) {
	if err := store.acquire(); err != nil {
		return nil, err
	}
	defer store.release()
	return store.index.listLiveBlocks(segments)
}
