package fsck

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStripeNeedsDistinctIndexesOnDistinctNodes(t *testing.T) {
	firstSeven := []uint32{1, 2, 4, 8, 16, 32, 64}
	for _, test := range []struct {
		otherMasks        []uint32
		expectedTolerance int
	}{
		{[]uint32{64, 64, 64, 64}, -1},
		{[]uint32{128}, 0},
		{[]uint32{128 | 256 | 512 | 1024, 1, 2, 4}, 0},
		{[]uint32{128, 256, 512, 512}, 2},
		{[]uint32{128 | 256, 128, 512, 1024}, 3},
	} {
		stripe := redundancy{fragmentMasks: append(test.otherMasks, firstSeven...)}
		require.Equal(t, test.expectedTolerance, stripe.getTolerance(), "%v", test.otherMasks)
		require.Equal(t, test.expectedTolerance == 3, stripe.isComplete(), "%v", test.otherMasks)
	}
}
