package filedata

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRangeSetMatchesABitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var set RangeSet
	var bitmap uint64
	for range 10_000 {
		start := random.Int64N(56)
		end := start + 1 + random.Int64N(7)
		mask := uint64(1)<<end - uint64(1)<<start
		require.Equal(t, bitmap&mask == mask, set.Contains(start, end))
		require.Equal(t, bitmap&mask != 0, set.Overlaps(RangeSet{{start, end}}))
		if random.IntN(2) == 0 {
			set.Add(start, end)
			bitmap |= mask
		} else {
			set.Remove(start, end)
			bitmap &^= mask
		}
	}
}
