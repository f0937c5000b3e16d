package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestMetadataNodeOfALostCommitRegistersAgain(t *testing.T) {
	editor := &Editor{Next: &controlpb.ClusterMap{
		Version: 10, Metadata: controlpb.NewMetadataLayout([]string{"a:1", "b:1", "c:1"}, 4, 3),
	}}
	request := &controlpb.MetadataHeartbeatRequest{NodeId: 4, Name: "meta3", Address: "d:1"}
	node, err := editor.RegisterMetadata(request, true)
	require.NoError(t, err)
	require.Equal(t, request.NodeId, node.Id)
	node.State = stateRemoved
	_, err = editor.RegisterMetadata(request, true)
	require.ErrorContains(t, err, "was removed")
}

func TestNodeRemovedBeforeItsFirstReplicaCannotRejoinElsewhere(t *testing.T) {
	editor := &Editor{Next: &controlpb.ClusterMap{
		Version: 10, Metadata: controlpb.NewMetadataLayout([]string{"a:1", "b:1", "c:1"}, 4, 3),
	}}
	request := &controlpb.MetadataHeartbeatRequest{Name: "meta3", Address: "d:1"}
	node, err := editor.RegisterMetadata(request, false)
	require.NoError(t, err)
	node.State, request.RegisteredNodeId, request.Address = stateRemoved, node.Id, "e:1"
	_, err = editor.RegisterMetadata(request, false)
	require.ErrorContains(t, err, "was removed")
}
