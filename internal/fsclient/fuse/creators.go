package fuse

import (
	"sync/atomic"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// creatorSlotCount is prime, because shards allocate inode numbers in aligned ranges.
const creatorSlotCount = 65521

// creatorTable is a direct-mapped cache of the threads that created recent files. It outlasts an
// inode, which the kernel can forget between the close and the unlink of a temporary file.
// A slot has the rest of the inode number in its upper half, and the thread in its lower half.
type creatorTable [creatorSlotCount]atomic.Uint64

func (t *creatorTable) recordCreator(number ids.Inode, thread threadID) {
	t[number%creatorSlotCount].Store(uint64(number/creatorSlotCount)<<32 | uint64(thread))
}

// findCreator returns 0 if the thread is unknown.
func (t *creatorTable) findCreator(number ids.Inode) threadID {
	if slot := t[number%creatorSlotCount].Load(); uint32(slot>>32) == uint32(number/creatorSlotCount) {
		return threadID(uint32(slot))
	}
	return 0
}
