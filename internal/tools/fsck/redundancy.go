package fsck

import (
	"fmt"
	"math/bits"

	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// redundancy is what the storage nodes have of one block.
type redundancy struct {
	copyCount int
	// fragmentMasks has one element for each node with a good fragment.
	fragmentMasks []uint32
}

func (r *redundancy) countIndexes() int {
	var all uint32
	for _, mask := range r.fragmentMasks {
		all |= mask
	}
	return bits.OnesCount32(all & (1<<fragment.Count - 1))
}

// countSpreadIndexes returns the largest number of distinct indexes on distinct nodes.
func (r *redundancy) countSpreadIndexes() (count int) {
	var assigned [fragment.Count]*uint32
	var visited uint32
	var assignNode func(mask *uint32) bool
	assignNode = func(mask *uint32) bool {
		for index := range assigned {
			if bit := uint32(1) << index; *mask&bit&^visited != 0 {
				if visited |= bit; assigned[index] == nil || assignNode(assigned[index]) {
					assigned[index] = mask
					return true
				}
			}
		}
		return false
	}
	for index := range r.fragmentMasks {
		if visited = 0; assignNode(&r.fragmentMasks[index]) {
			count++
		}
	}
	return count
}

func (r *redundancy) isComplete() bool {
	return r.copyCount >= placement.CopyCount || r.countSpreadIndexes() == fragment.Count
}

// getTolerance returns the number of further nodes that the block can lose, or -1 if it is lost.
func (r *redundancy) getTolerance() int {
	if r.countIndexes() < fragment.DataCount {
		return r.copyCount - 1
	}
	return max(r.copyCount-1, r.countSpreadIndexes()-fragment.DataCount, 0)
}

func (r *redundancy) describeParts() string {
	if len(r.fragmentMasks) == 0 {
		return fmt.Sprint(r.copyCount)
	}
	return fmt.Sprintf("%d, and %d of %d fragments, %d of them on distinct nodes",
		r.copyCount, r.countIndexes(), fragment.Count, r.countSpreadIndexes())
}
