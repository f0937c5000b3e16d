package placement_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement/placementtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// newRecord returns a map of nodeCount nodes in domainCount failure domains, or
// in one domain each if domainCount is 0.
func newRecord(nodeCount, domainCount int) *controlpb.ClusterMap {
	record := placementtest.NewRecord(make([]string, nodeCount)...)
	for index, node := range record.StorageNodes {
		if domainCount > 0 {
			node.FailureDomain = fmt.Sprint("domain", index%domainCount)
			node.Weights[0].FailureDomain = node.FailureDomain
		}
	}
	return record
}

func listIDs(nodes []*placement.Node) []ids.NodeID {
	var nodeIDs []ids.NodeID
	for _, node := range nodes {
		nodeIDs = append(nodeIDs, node.ID)
	}
	return nodeIDs
}

func countOwnedGroups(clusterMap *placement.Map) map[ids.NodeID]int {
	counts := make(map[ids.NodeID]int)
	for group := range placement.Group(placement.GroupCount) {
		for _, owner := range clusterMap.GetOwners(group) {
			counts[owner.ID]++
		}
	}
	return counts
}

// A change of these lists would make the blocks of every existing cluster unreachable.
func TestPlacementFunctionIsStable(t *testing.T) {
	clusterMap := placementtest.NewMap(t, newRecord(600, 40))
	require.Equal(t, placement.Group(0x048d), placement.GetGroup([32]byte{0x12, 0x34}))
	require.Equal(t, "[237 141 233 152 404 154 163 258 206 412]", fmt.Sprint(listIDs(clusterMap.GetCandidates(0))))
	require.Equal(t, "[197 524 336 109 173 462 271 438 313 586]",
		fmt.Sprint(listIDs(clusterMap.GetCandidates(placement.GroupCount-1))))
}

func TestCandidatesAreDistinctAndSpreadOverDomains(t *testing.T) {
	for _, size := range []struct{ nodeCount, domainCount int }{{2, 0}, {6, 0}, {6, 1}, {6, 2}, {30, 3}, {60, 15}} {
		clusterMap := placementtest.NewMap(t, newRecord(size.nodeCount, size.domainCount))
		for group := placement.Group(0); group < placement.GroupCount; group += 61 {
			candidates := clusterMap.GetCandidates(group)
			require.Len(t, slices.Compact(slices.Sorted(slices.Values(listIDs(candidates)))),
				min(size.nodeCount, placement.CandidateCount))
			require.Equal(t, candidates[:min(size.nodeCount, placement.CopyCount)], clusterMap.GetOwners(group))
			for index := range min(len(candidates), clusterMap.DomainCount()) {
				require.False(t, slices.ContainsFunc(candidates[:index], candidates[index].SharesDomain),
					"size %v, group %d", size, group)
			}
		}
	}
}

func TestOwnershipFollowsWeight(t *testing.T) {
	record := newRecord(60, 0)
	for id := 1; id <= 20; id++ {
		record = placementtest.SetWeight(record, id, 2)
	}
	for id, count := range countOwnedGroups(placementtest.NewMap(t, record)) {
		weight := record.StorageNodes[id-1].GetWeightAt(record.Version).Weight
		require.InEpsilon(t, placement.GroupCount*placement.CopyCount*weight/80, count, 0.15, "node %d", id)
	}
}

func TestFivePercentGrowthMovesFivePercentOfCopies(t *testing.T) {
	record := newRecord(600, 40)
	before := placementtest.NewMap(t, record)
	after := placementtest.NewMap(t, placementtest.AddNodes(record, make([]string, 30)...))
	movedCount := 0
	for group := range placement.Group(placement.GroupCount) {
		previous := listIDs(before.GetOwners(group))
		for _, owner := range after.GetOwners(group) {
			if !slices.Contains(previous, owner.ID) {
				require.Greater(t, int(owner.ID), 600, "a copy moved between old nodes")
				movedCount++
			}
		}
	}
	movedFraction := float64(movedCount) / (placement.GroupCount * placement.CopyCount)
	counts := slices.Sorted(maps.Values(countOwnedGroups(before)))
	t.Logf("moved %.2f%% of the copies; groups per node: minimum %d, median %d, maximum %d",
		100*movedFraction, counts[0], counts[300], counts[599])
	require.InDelta(t, 30.0/630, movedFraction, 0.005)
}

func TestB3HoldersCoverEveryMapSinceClean(t *testing.T) {
	first := newRecord(20, 0)
	second := placementtest.AddNodes(first, make([]string, 200)...)
	third := placementtest.SetWeight(second, 1, 0)
	latest := placementtest.NewMap(t, third)
	cleanRecord := third.CloneVT()
	cleanRecord.CleanVersion = third.Version
	clean := placementtest.NewMap(t, cleanRecord)
	for group := range placement.Group(200) {
		for _, record := range []*controlpb.ClusterMap{first, second, third} {
			require.Subset(t, listIDs(latest.GetHolders(group)),
				listIDs(placementtest.NewMap(t, record).GetCandidates(group)))
		}
		require.Equal(t, clean.GetCandidates(group), clean.GetHolders(group))
	}
}

func TestB3PutIsStaleOnlyIfItsGroupChanged(t *testing.T) {
	first := newRecord(50, 0)
	second := placementtest.SetWeight(first, 1, 0)
	before, after := placementtest.NewMap(t, first), placementtest.NewMap(t, second)
	for group := range placement.Group(500) {
		require.Equal(t, slices.Contains(listIDs(before.GetCandidates(group)), 1),
			after.IsStale(group, before.Version()))
		require.False(t, after.IsStale(group, after.Version()))
	}
	// Without the history, no earlier version can be shown to be equivalent.
	second.CleanVersion = second.Version
	require.True(t, placementtest.NewMap(t, second).IsStale(0, before.Version()))
}

func TestDeltaReproducesMap(t *testing.T) {
	first := newRecord(10, 0)
	second := placementtest.AddNodes(placementtest.SetWeight(first, 3, 5), "added")
	delta := second.GetDelta(first.Version)
	require.Len(t, delta.StorageNodes, 2)
	require.Nil(t, delta.Metadata)
	updated, err := placementtest.NewMap(t, first).Apply(delta)
	require.NoError(t, err)
	require.True(t, second.EqualVT(updated.Record()))
	unchanged, err := updated.Apply(first)
	require.NoError(t, err)
	require.Same(t, updated, unchanged)
}

func TestInvalidMapIsRefusedByName(t *testing.T) {
	first := newRecord(3, 0)
	for expected, damage := range map[string]func(*controlpb.ClusterMap){
		"format version 9":  func(record *controlpb.ClusterMap) { record.FormatVersion = 9 },
		`cluster id "else"`: func(record *controlpb.ClusterMap) { record.ClusterId = "else" },
		"base version 7":    func(record *controlpb.ClusterMap) { record.BaseVersion = 7 },
		"storage node id 9": func(record *controlpb.ClusterMap) { record.StorageNodes[0].Id = 9 },
		"unknown shard 9":   func(record *controlpb.ClusterMap) { record.Metadata.SlotShards[5] = 9 },
	} {
		next := placementtest.AddNodes(first)
		damage(next)
		_, err := placementtest.NewMap(t, first).Apply(next)
		require.ErrorContains(t, err, expected)
	}
}

func BenchmarkGetCandidates(b *testing.B) {
	for _, nodeCount := range []int{6, 60, 600, 2000} {
		b.Run(fmt.Sprint(nodeCount), func(b *testing.B) {
			clusterMap := placementtest.NewMap(b, newRecord(nodeCount, 0))
			for group := placement.Group(0); b.Loop(); group++ {
				clusterMap.GetCandidates(group % placement.GroupCount)
			}
		})
	}
}

func TestListOwnedGroupsAgreesWithGetOwners(t *testing.T) {
	for _, domainCount := range []int{0, 1, 2, 3, 7} {
		clusterMap := placementtest.NewMap(t,
			placementtest.SetWeight(placementtest.SetWeight(newRecord(20, domainCount), 1, 0), 2, 5))
		expected := make(map[ids.NodeID][]placement.Group)
		for group := range placement.Group(placement.GroupCount) {
			for _, owner := range clusterMap.GetOwners(group) {
				expected[owner.ID] = append(expected[owner.ID], group)
			}
		}
		for _, node := range clusterMap.GetStorageNodes() {
			require.Equal(t, expected[node.ID], clusterMap.ListOwnedGroups(node.ID))
		}
	}
}
