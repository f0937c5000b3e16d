package fuse

import (
	"math"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// maxStatfsCount is the largest count that gives a 32-bit program no EOVERFLOW. One
// more means "unknown".
const maxStatfsCount = math.MaxUint32 - 1

// fitStatfsIn32Bits enlarges the block size until the block counts fit, and lowers
// the number of free inodes until their total does.
func fitStatfsIn32Bits(out *fuse.StatfsOut) {
	for max(out.Blocks, out.Bfree, out.Bavail) > maxStatfsCount {
		out.Blocks, out.Bfree, out.Bavail = out.Blocks/2, out.Bfree/2, out.Bavail/2
		out.Bsize, out.Frsize = out.Bsize*2, out.Frsize*2
	}
	if out.Files > maxStatfsCount {
		usedCount := min(out.Files-out.Ffree, maxStatfsCount/2)
		out.Files, out.Ffree = maxStatfsCount, min(out.Ffree, maxStatfsCount-usedCount)
	}
}
