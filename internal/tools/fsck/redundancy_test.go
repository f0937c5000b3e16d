package fsck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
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

func TestCopiesInOneFailureDomainCountOnce(t *testing.T) {
	record := placementtest.NewRecord("a:1", "b:1", "c:1", "d:1")
	for _, node := range record.StorageNodes[:2] {
		node.FailureDomain, node.Weights[0].FailureDomain = "rack", "rack"
	}
	clusterMap, copies := placementtest.NewMap(t, record), new(redundancy)
	for _, node := range clusterMap.GetStorageNodes()[:3] {
		copies.addCopy(clusterMap, node)
	}
	require.False(t, copies.isComplete())
	require.Equal(t, "2 in distinct failure domains, of 3", copies.describeParts())
	copies.addCopy(clusterMap, clusterMap.GetStorageNode(4))
	require.True(t, copies.isComplete())
}
