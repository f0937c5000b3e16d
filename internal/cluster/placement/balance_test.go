package placement_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
)

// newBalancedMap returns the map of nodeCount equal nodes in 40 failure domains.
func newBalancedMap(t *testing.T, nodeCount int) *placement.Map {
	record := newRecord(nodeCount, 40)
	for _, node := range record.StorageNodes {
		node.CapacityBytes = 15 << 40
	}
	weights := placementtest.NewMap(t, record).BalanceWeights(t.Context())
	require.Len(t, weights, nodeCount)
	for id, weight := range weights {
		record.StorageNodes[id-1].BalancedWeight, record.StorageNodes[id-1].Weights[0].Weight = weight, weight
	}
	return placementtest.NewMap(t, record)
}

func TestBalancedWeightsEvenOwnershipAndGrowthMovesFewCopies(t *testing.T) {
	before, after := newBalancedMap(t, 600), newBalancedMap(t, 630)
	for _, balanced := range []*placement.Map{before, after} {
		counts := slices.Collect(maps.Values(countOwnedGroups(balanced)))
		maxLoad := float64(slices.Max(counts)*len(counts)) / (placement.GroupCount * placement.CopyCount)
		t.Logf("the fullest of %d nodes owns %.3f times the mean", len(counts), maxLoad)
		require.Less(t, maxLoad, 1.05)
		require.Nil(t, balanced.BalanceWeights(t.Context()))
	}
	movedCount := 0
	for group := range placement.Group(placement.GroupCount) {
		previous := listIDs(before.GetOwners(group))
		movedCount += len(slices.DeleteFunc(after.GetOwners(group), func(owner *placement.Node) bool {
			return slices.Contains(previous, owner.ID)
		}))
	}
	movedFraction := float64(movedCount) / (placement.GroupCount * placement.CopyCount)
	t.Logf("moved %.2f%% of the copies", 100*movedFraction)
	require.Less(t, movedFraction, 0.06)
}

func TestBalanceKeepsWeightsThatCannotBeImproved(t *testing.T) {
	for nodeCount := range placement.CopyCount + 1 {
		record := newRecord(nodeCount, 0)
		for _, node := range record.StorageNodes {
			node.CapacityBytes = uint64(node.Id) << 40
		}
		require.Nil(t, placementtest.NewMap(t, record).BalanceWeights(t.Context()))
	}
}
