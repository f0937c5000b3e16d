package fsck

import (
	"fmt"
	"math/bits"

	"github.com/vulcan-fs/vulcan/internal/base/fragment"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// redundancy is what the storage nodes have of one block.
type redundancy struct {
	holders []*placement.Node
	// sharedCount is the number of holders that do not count, because an earlier one is in their failure domain (B1).
	sharedCount int
	// fragmentMasks has one element for each node with a good fragment.
	fragmentMasks []uint32
}

func (r *redundancy) addCopy(clusterMap *placement.Map, holder *placement.Node) {
	r.holders = append(r.holders, holder)
	r.sharedCount = len(r.holders) - clusterMap.CountIndependentCopies(r.holders)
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
	return len(r.holders)-r.sharedCount >= placement.CopyCount || r.countSpreadIndexes() == fragment.Count
}

// getTolerance returns the number of further nodes that the block can lose, or -1 if it is lost.
func (r *redundancy) getTolerance() int {
	if r.countIndexes() < fragment.DataCount {
		return len(r.holders) - 1
	}
	return max(len(r.holders)-1, r.countSpreadIndexes()-fragment.DataCount, 0)
}

func (r *redundancy) describeParts() string {
	copies := fmt.Sprint(len(r.holders) - r.sharedCount)
	if r.sharedCount > 0 {
		copies += fmt.Sprintf(" in distinct failure domains, of %d", len(r.holders))
	}
	if len(r.fragmentMasks) == 0 {
		return copies
	}
	return fmt.Sprintf("%s, and %d of %d fragments, %d of them on distinct nodes",
		copies, r.countIndexes(), fragment.Count, r.countSpreadIndexes())
}
