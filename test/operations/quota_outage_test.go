package operations

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestQuotaHoldsWhileShardIsDown(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{
		MetaCount: 6, StorageCount: 3,
		Configure: func(node localcluster.Node, file *config.File) {
			if node.Role == localcluster.RoleMeta {
				file.Meta.ReplicaCount = 3
			}
		},
	}), t.Context()
	files := cluster.Connect(t)
	settings, endpoint := cluster.NewAdminEndpoint(t)
	control := controlclient.New(controlclient.Options{MetaAddresses: settings.MetaAddresses, Endpoint: endpoint})
	clusterMap, err := control.RefreshMap(ctx)
	require.NoError(t, errors.Join(err, files.Mkdir(ctx, "/project", 0o755),
		files.SetQuota(ctx, "/project", client.QuotaAmount{Bytes: 10 << 20})))
	fileByShard := make(map[ids.GroupID]*client.File)
	for index := range 40 {
		require.NoError(t, files.Mkdir(ctx, fmt.Sprint("/project/", index), 0o755))
		file, err := files.Create(ctx, fmt.Sprint("/project/", index, "/file"))
		require.NoError(t, err)
		info, err := file.Stat()
		require.NoError(t, err)
		fileByShard[clusterMap.GetShard(ids.Inode(info.Sys().(*client.Attributes).Inode).Slot())] = file
	}
	for shard := range fileByShard {
		require.Eventually(t, func() bool {
			usage, _ := leaderclient.Call(ctx, control.GetRouter(), shard, namespacepb.GetUsage,
				&namespacepb.GetUsageRequest{Group: uint32(shard)})
			return len(usage.GetQuotas()) > 0 && usage.Quotas[0].Limit.GetBytes() > 0
		}, time.Minute, 50*time.Millisecond, "shard %d has the limit", shard)
	}

	var killedAddresses []string
	isAvailable := func(group ids.GroupID) bool {
		isKilled := func(address string) bool { return slices.Contains(killedAddresses, address) }
		return len(slices.DeleteFunc(slices.Clone(clusterMap.GetReplicaAddresses(group)), isKilled)) >= 2
	}
	require.True(t, slices.ContainsFunc(clusterMap.GetShards(), func(shard ids.GroupID) bool {
		killedAddresses = clusterMap.GetReplicaAddresses(shard)[:2]
		return isAvailable(ids.ControlGroup)
	}))
	for index, node := range cluster.ListNodes(localcluster.RoleMeta) {
		if slices.Contains(killedAddresses, settings.MetaAddresses[index]) {
			require.NoError(t, cluster.KillNodes([]localcluster.Node{node}))
		}
	}
	var savedCount, refusedCount int
	for shard, file := range fileByShard {
		if !isAvailable(shard) {
			continue
		}
		if _, err := file.Write(make([]byte, 6<<20)); err != nil {
			require.ErrorIs(t, err, syscall.EDQUOT)
			refusedCount++
		} else {
			require.NoError(t, file.Close())
			savedCount++
		}
	}
	require.Equal(t, 1, savedCount)
	require.NotZero(t, refusedCount)
}
