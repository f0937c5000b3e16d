package namespace

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/google/btree"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const lockTreeDegree = 16

// lockSet names the locks of one class and type on a file.
type lockSet struct {
	inode    ids.Inode
	class    namespacepb.LockClass
	lockType namespacepb.LockType
}

// lockHolder names the locks of one owner in a lockSet. Their ranges neither overlap nor adjoin.
type lockHolder struct {
	lockSet
	session, owner uint64
}

// lockedRange is one range of a row of tableLock. Its bounds are inclusive.
type lockedRange struct {
	lockHolder
	start, end uint64
	// lengthBits is the number of bits in end - start.
	lengthBits int
	pid        uint32
	// isInCombinedRow means that one row has all ranges of the holder, as in format 1.
	isInCombinedRow bool
}

// lockIndex is a copy of tableLock in memory, in which a call takes logarithmic time. Locks are
// short-lived, so a scan of the table would mostly skip tombstones.
type lockIndex struct {
	// The callers of the methods hold mutex. Load and Apply are the only writers, so they read without it.
	mutex    sync.RWMutex
	byHolder *btree.BTreeG[*lockedRange]
	// byPosition groups ranges by lengthBits, which bounds how far before a byte a range that covers it starts.
	byPosition  *btree.BTreeG[*lockedRange]
	rangeCounts map[lockHolder]int
}

func compareLockSets(a, b *lockedRange) int {
	return cmp.Or(cmp.Compare(a.inode, b.inode), cmp.Compare(a.class, b.class), cmp.Compare(a.lockType, b.lockType))
}

func compareLockOwners(a, b *lockedRange) int {
	return cmp.Or(cmp.Compare(a.session, b.session), cmp.Compare(a.owner, b.owner))
}

func (index *lockIndex) removeAll() {
	index.rangeCounts = make(map[lockHolder]int)
	index.byHolder = btree.NewG(lockTreeDegree, func(a, b *lockedRange) bool {
		return cmp.Or(compareLockSets(a, b), compareLockOwners(a, b), cmp.Compare(a.start, b.start)) < 0
	})
	index.byPosition = btree.NewG(lockTreeDegree, func(a, b *lockedRange) bool {
		return cmp.Or(compareLockSets(a, b), cmp.Compare(a.lengthBits, b.lengthBits),
			cmp.Compare(a.start, b.start), compareLockOwners(a, b)) < 0
	})
}

func (index *lockIndex) addRow(row key, stored *shardpb.LockRecord) {
	for _, locked := range decodeLockRow(row, stored) {
		index.byHolder.ReplaceOrInsert(locked)
		index.byPosition.ReplaceOrInsert(locked)
		index.rangeCounts[locked.lockHolder]++
	}
}

func (index *lockIndex) removeRanges(ranges []*lockedRange) {
	for _, locked := range ranges {
		index.byHolder.Delete(locked)
		index.byPosition.Delete(locked)
		if index.rangeCounts[locked.lockHolder]--; index.rangeCounts[locked.lockHolder] == 0 {
			delete(index.rangeCounts, locked.lockHolder)
		}
	}
}

// listHeldRanges returns the ranges of holder that overlap or adjoin [start, end], in ascending order.
func (index *lockIndex) listHeldRanges(holder lockHolder, start, end uint64) (held []*lockedRange) {
	last := &lockedRange{lockHolder: holder, start: min(end, math.MaxUint64-1) + 1}
	index.byHolder.DescendLessOrEqual(last, func(locked *lockedRange) bool {
		isTouching := locked.lockHolder == holder && locked.end >= max(start, 1)-1
		if isTouching {
			held = append(held, locked)
		}
		return isTouching
	})
	slices.Reverse(held)
	return held
}

func (index *lockIndex) hasCombinedRow(holder lockHolder) (isCombined bool) {
	index.byHolder.AscendGreaterOrEqual(&lockedRange{lockHolder: holder}, func(first *lockedRange) bool {
		isCombined = first.lockHolder == holder && first.isInCombinedRow
		return false
	})
	return isCombined
}

// findOverlap returns a range of another holder in the set of requester that overlaps requested, or nil.
func (index *lockIndex) findOverlap(requester lockHolder, requested *shardpb.LockRange) (found *lockedRange) {
	for lengthBits, hasMore := 0, true; hasMore; {
		hasMore = false
		maxDistance := uint64(1)<<lengthBits - 1
		first := &lockedRange{lengthBits: lengthBits, start: requested.Start - min(requested.Start, maxDistance)}
		first.lockSet = requester.lockSet
		index.byPosition.AscendGreaterOrEqual(first, func(locked *lockedRange) bool {
			switch {
			case locked.lockSet != requester.lockSet:
			case locked.lengthBits > lengthBits || locked.start > requested.End:
				lengthBits, hasMore = max(locked.lengthBits, lengthBits+1), true
			case locked.end >= requested.Start && locked.lockHolder != requester:
				found = locked
			default:
				return true
			}
			return false
		})
	}
	return found
}
