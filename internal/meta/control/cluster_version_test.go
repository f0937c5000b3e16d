package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func TestUpgradeWaitsForEveryStorageNodeThatIsIn(t *testing.T) {
	fixture := newMapFixture(t, 3)
	nodes := fixture.leader.nodes
	nodes.RecordStorage(1, &controlpb.StorageReport{NewestFormat: uint32(version.NewestFormat)}, 0)
	fixture.current.Metadata = nil
	require.Equal(t, []string{"storage2", "storage3"}, nodes.ListOutdatedNodes(fixture.current))
	fixture.current.StorageNodes[2].State = controlpb.NodeState_NODE_STATE_REMOVED
	require.Equal(t, []string{"storage2"}, nodes.ListOutdatedNodes(fixture.current))
}

func TestUpgradedClusterRefusesAnOldServer(t *testing.T) {
	oldest := uint32(version.OldestPeerFormat)
	require.NoError(t, checkNewestFormat(new(controlpb.ClusterMap), "storage1", oldest))
	require.NoError(t, checkNewestFormat(&controlpb.ClusterMap{ClusterFormat: oldest}, "storage1", oldest))
	upgraded := &controlpb.ClusterMap{ClusterFormat: oldest + 1}
	require.ErrorContains(t, checkNewestFormat(upgraded, "storage1", oldest), "keep its data directory")
}

func TestClusterOfAnyVersionRefusesServersBeforeOldestPeerRelease(t *testing.T) {
	for format := range uint32(version.OldestPeerFormat) {
		err := checkNewestFormat(&controlpb.ClusterMap{ClusterFormat: format}, "storage1", format)
		require.ErrorContains(t, err, "upgrade it to release "+version.Release)
	}
}
