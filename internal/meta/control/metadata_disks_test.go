package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/meta/control/problem"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestStatusNamesMetadataDiskFaultsAndProtectsTheLastCopy(t *testing.T) {
	addresses := []string{"a:1", "b:1", "c:1", "d:1"}
	clusterMap := &controlpb.ClusterMap{Metadata: controlpb.NewMetadataLayout(addresses, 1, 3)}
	l := &leader{nodes: nodehealth.NewTracker(time.Minute)}
	for index, disk := range []*controlpb.MetadataDiskReport{
		{IsStalled: true}, {IsLow: true, IsFull: true}, {IsLow: true}, {DamagedDirectories: []string{"raft.damaged-1"}},
	} {
		node := clusterMap.Metadata.Nodes[index]
		node.Name = fmt.Sprint("meta", index)
		l.nodes.RecordMetadata(node.Id, &controlpb.MetadataHeartbeatRequest{Disk: disk}, 0)
	}
	leaderless := l.nodes.GetHealth(clusterMap, 0)
	var problems problem.List
	l.checkMetadataDisks(&problems, leaderless)
	require.Len(t, problems, 4)
	for index, problem := range problems {
		require.Contains(t, problem.Description, fmt.Sprint("meta", index))
		require.Equal(t, index >= 2, problem.IsWarning, problem.Description)
	}
	require.Contains(t, problems[3].Action, "keep these directories")

	editor := membership.NewEditor(clusterMap)
	removal := &controlpb.SetNodeStateRequest{Name: "meta0", State: controlpb.NodeState_NODE_STATE_REMOVED, Force: true}
	require.ErrorContains(t, editor.SetMetadataState(editor.Next.Metadata.Nodes[0], removal, leaderless), "last copy")
}
