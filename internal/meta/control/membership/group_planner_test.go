package membership

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func newLayout(initialMemberCount, addedCount int) *controlpb.MetadataLayout {
	layout := controlpb.NewMetadataLayout(make([]string, initialMemberCount), 4*initialMemberCount, 3)
	for range addedCount {
		layout.Nodes = append(layout.Nodes, &controlpb.MetadataNode{Id: uint32(len(layout.Nodes) + 1)})
	}
	return layout
}

// rebalanceFully plans until nothing changes, with every group settling immediately.
func rebalanceFully(t *testing.T, layout *controlpb.MetadataLayout, down ...uint32) *groupPlanner {
	current := nodehealth.Snapshot{ClusterMap: &controlpb.ClusterMap{Version: 1, Metadata: layout}}
	for _, node := range layout.Nodes {
		current.IsMetadataUp = append(current.IsMetadataUp, !slices.Contains(down, node.Id))
	}
	for range 1000 {
		current.Groups = nil
		for _, group := range current.ClusterMap.Metadata.Groups {
			current.Groups = append(current.Groups, &controlpb.GroupReport{IsSettled: true, MemberIds: group.NodeIds})
		}
		editor := NewEditor(current.ClusterMap)
		if editor.RebalanceGroups(current, new(LeaderLoad)); !editor.IsChanged {
			return newGroupPlanner(current.ClusterMap.Metadata, current, new(LeaderLoad))
		}
		for id, group := range editor.Next.Metadata.Groups {
			added := slices.DeleteFunc(slices.Clone(group.NodeIds), func(node uint32) bool {
				return slices.Contains(current.Groups[id].MemberIds, node)
			})
			require.LessOrEqual(t, len(added), 1, "group %d gains several replicas in one step", id)
		}
		current.ClusterMap = editor.Next
	}
	require.FailNow(t, "planning does not terminate")
	return nil
}

func TestInitialLayoutNeedsNoMove(t *testing.T) {
	for _, initialMemberCount := range []int{1, 3, 4} {
		layout := newLayout(initialMemberCount, 0)
		require.Same(t, layout, rebalanceFully(t, layout).layout, "%d initial members", initialMemberCount)
	}
}

func TestAddedNodesTakeTheirShare(t *testing.T) {
	planner := rebalanceFully(t, newLayout(3, 3))
	for id := uint32(1); id <= 6; id++ {
		require.InDelta(t, 13*3/6.0, planner.replicaCounts[id], 1, "node %d", id)
		require.InDelta(t, 13/6.0, planner.leaderCounts[id], 1.2, "node %d", id)
	}
}

func TestDrainingNodeLosesItsReplicasOnlyToNodesThatAreUp(t *testing.T) {
	layout := newLayout(3, 2)
	layout.Nodes[0].State = stateDraining
	planner := rebalanceFully(t, layout, 5)
	require.Equal(t, map[uint32]int{2: 13, 3: 13, 4: 13}, planner.replicaCounts)
}

func TestGroupsShrinkAfterRemovalAndGrowAgain(t *testing.T) {
	layout := newLayout(3, 0)
	layout.Nodes[2].State = stateRemoved
	planner := rebalanceFully(t, layout, 3)
	require.Equal(t, map[uint32]int{1: 13, 2: 13}, planner.replicaCounts)
	planner.layout.Nodes = append(planner.layout.Nodes, &controlpb.MetadataNode{Id: 4})
	require.Equal(t, map[uint32]int{1: 13, 2: 13, 4: 13}, rebalanceFully(t, planner.layout, 3).replicaCounts)
}

func TestGroupsFollowTheReplicaCount(t *testing.T) {
	layout := newLayout(3, 3)
	for index, node := range layout.Nodes {
		node.FailureDomain = "aaaabc"[index : index+1]
	}
	for _, replicaCount := range []int{5, 3} {
		layout.ReplicaCount, layout.ChangedVersion = uint32(replicaCount), 1
		planner := rebalanceFully(t, layout)
		layout = planner.layout
		for _, group := range layout.Groups {
			require.Len(t, group.NodeIds, replicaCount)
			require.Equal(t, 3, planner.countDomains(group.NodeIds))
		}
	}
}

func TestGroupKeepsSurplusReplicasWhileAMemberIsDown(t *testing.T) {
	layout := controlpb.NewMetadataLayout(make([]string, 5), 12, 5)
	layout.ReplicaCount = 3
	for _, group := range rebalanceFully(t, layout, 2).layout.Groups {
		require.Len(t, group.NodeIds, 5)
	}
}

func TestEveryNodeLeadsAfterTenfoldGrowth(t *testing.T) {
	const shardCount, nodeCount = 128, 30
	for _, replicaCount := range []uint32{3, 5} {
		layout := controlpb.NewMetadataLayout(make([]string, 3), shardCount, 3)
		layout.Nodes, layout.ReplicaCount = newLayout(3, nodeCount-3).Nodes, replicaCount
		planner := rebalanceFully(t, layout)
		for _, node := range layout.Nodes {
			require.InDelta(t, shardCount*replicaCount/nodeCount, planner.replicaCounts[node.Id], 1)
			require.InDelta(t, shardCount/nodeCount, planner.leaderCounts[node.Id], 2)
		}
	}
}

func TestReplicasSpreadOverFailureDomains(t *testing.T) {
	layout := newLayout(6, 0)
	for index, node := range layout.Nodes {
		node.FailureDomain = fmt.Sprint("rack", index/2)
	}
	planner := rebalanceFully(t, layout)
	for id, group := range planner.layout.Groups {
		require.Equal(t, 3, planner.countDomains(group.NodeIds), "group %d", id)
	}
}

func TestDrainPausesWhileFewerThanThreeNodesAreActive(t *testing.T) {
	layout := newLayout(4, 0)
	layout.Nodes[0].State, layout.Nodes[3].State = stateDraining, stateRemoved
	planner := rebalanceFully(t, layout, 4)
	require.Equal(t, map[uint32]int{1: 17, 2: 17, 3: 17}, planner.replicaCounts)

	layout = planner.layout
	layout.Nodes = append(layout.Nodes, &controlpb.MetadataNode{Id: 5})
	require.Equal(t, map[uint32]int{2: 17, 3: 17, 5: 17}, rebalanceFully(t, layout, 4).replicaCounts)
}
