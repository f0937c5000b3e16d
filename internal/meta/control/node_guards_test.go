package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestCopiedStorageDiskDoesNotReplaceItsRunningOriginal(t *testing.T) {
	clusterMap := &controlpb.ClusterMap{
		StorageNodes: []*controlpb.StorageNode{{Id: 1, Name: "storage0", Address: "a:1", DiskId: "disk"}},
	}
	nodes := nodehealth.NewTracker(time.Minute)
	nodes.RecordStorage(1, nil, time.Hour)
	request := &controlpb.RegisterStorageRequest{Name: "storage0", Address: "a:1", DiskId: "disk"}
	require.NoError(t, nodes.CheckStorageMove(clusterMap, request, time.Hour), "a restart")
	request.Address = "b:1"
	require.ErrorContains(t, nodes.CheckStorageMove(clusterMap, request, time.Hour), "once it has stopped at a:1")
	require.NoError(t, nodes.CheckStorageMove(clusterMap, request, time.Hour+time.Minute), "a move")
}

func TestForcedRemovalLeavesThreeRunningMetadataNodes(t *testing.T) {
	clusterMap := &controlpb.ClusterMap{Metadata: controlpb.NewMetadataLayout([]string{"a:1", "b:1", "c:1"}, 1, 3)}
	current := nodehealth.Snapshot{
		ClusterMap: clusterMap, IsMetadataUp: []bool{true, true, false}, Groups: []*controlpb.GroupReport{{}, {}},
	}
	editor := membership.NewEditor(clusterMap)
	removal := &controlpb.SetNodeStateRequest{State: controlpb.NodeState_NODE_STATE_REMOVED, Force: true}
	require.ErrorContains(t, editor.SetMetadataState(editor.Next.Metadata.Nodes[0], removal, current), "at least 3")
	require.NoError(t, editor.SetMetadataState(editor.Next.Metadata.Nodes[2], removal, current), "a dead node")
}
