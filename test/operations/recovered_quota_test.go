package operations

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// With four metadata nodes, some shards keep a majority, and with it their copy of the limits.
func TestDeclaredLossKeepsTheLimitsOfAnIntactShard(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 4, StorageCount: 3, Configure: configureNode}), t}
	files := f.Connect(t)
	writeFiles(t, files, "/project", 1)
	require.NoError(t, files.SetQuota(t.Context(), "/project", client.QuotaAmount{Files: 100}))
	f.requireHealthy()
	survivor, lost := f.splitRootShardNodes()
	require.NoError(t, f.KillNodes(survivor))
	require.NoError(t, files.SetQuota(t.Context(), "/project", client.QuotaAmount{Files: 200}))
	f.destroyNodes(lost)
	f.startNodes(slices.Concat(survivor, lost))
	f.waitUntilStatusContains("holds a group that has lost its majority")
	f.declareLostUntilRecovery(lost)
	quotas, err := f.Connect(t).ListQuotas(t.Context())
	require.NoError(t, err)
	require.Len(t, quotas, 1)
	require.EqualValues(t, 200, quotas[0].Limit.Files)
}

// splitRootShardNodes returns one node with a replica of the root directory's shard, and the other two.
func (f fixture) splitRootShardNodes() (first, others []localcluster.Node) {
	file, endpoint := f.NewAdminEndpoint(f.t)
	control := controlclient.New(controlclient.Options{MetaAddresses: file.MetaAddresses, Endpoint: endpoint})
	current, err := control.RefreshMap(f.t.Context())
	require.NoError(f.t, err)
	addresses := current.GetReplicaAddresses(current.GetShard(ids.RootInode.Slot()))
	nodes := slices.DeleteFunc(slices.Clone(f.ListNodes(localcluster.RoleMeta)),
		func(node localcluster.Node) bool { return !slices.Contains(addresses, node.Address) })
	return nodes[:1], nodes[1:]
}
