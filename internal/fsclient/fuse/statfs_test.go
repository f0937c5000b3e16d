package fuse

import (
	"math"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

func TestStatfsOfPetabytesFits32Bits(t *testing.T) {
	const capacityBytes, inodeCount = 3 << 50, 400_000_000
	out := fuse.StatfsOut{
		Blocks: capacityBytes >> 12, Bfree: capacityBytes >> 13, Bavail: capacityBytes >> 14, Bsize: 4096, Frsize: 4096,
		Files: inodeCount + 1<<40, Ffree: 1 << 40,
	}
	fitStatfsIn32Bits(&out)
	require.Less(t, max(out.Blocks, out.Files), uint64(math.MaxUint32))
	require.EqualValues(t, capacityBytes, out.Blocks*uint64(out.Frsize))
	require.EqualValues(t, capacityBytes/4, out.Bavail*uint64(out.Bsize))
	require.EqualValues(t, inodeCount, out.Files-out.Ffree)
}
