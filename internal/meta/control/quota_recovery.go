package control

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/meta/control/quota"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// recoverQuotaLimits copies the limits of an intact shard to the root shard, if that has lost commits. Its outdated
// limits would otherwise replace those of all shards. hasLostCommits is indexed by shard id minus 1.
func (c shardSet) recoverQuotaLimits(ctx context.Context, hasLostCommits []bool) error {
	current := c.client.GetMap()
	rootShard, intactShard := current.GetShard(ids.RootInode.Slot()), ids.GroupID(1+slices.Index(hasLostCommits, false))
	if !hasLostCommits[rootShard-1] || intactShard == 0 || current.Record().GetClusterVersion() < version.Format5 {
		return nil
	}
	limits := make(map[uint64]map[ids.GroupID]*namespacepb.Quota)
	for _, shard := range []ids.GroupID{rootShard, intactShard} {
		request := &namespacepb.GetUsageRequest{Group: uint32(shard), IsRecovery: true}
		response, err := leaderclient.Call(ctx, c.client.GetRouter(), shard, namespacepb.GetUsage, request)
		if err != nil {
			return err
		}
		for _, quota := range response.Quotas {
			if limits[quota.Project] == nil {
				limits[quota.Project] = make(map[ids.GroupID]*namespacepb.Quota)
			}
			limits[quota.Project][shard] = quota
		}
	}
	for project, quotas := range limits {
		if limit := quotas[intactShard].GetLimit(); !quota.IsSameUsage(limit, quotas[rootShard].GetLimit()) {
			err := c.setQuota(ctx, &namespacepb.SetQuotaRequest{
				Group: uint32(rootShard), Quota: &namespacepb.Quota{Project: project, Limit: limit},
				KeepRemoteUsage: true, IsRecovery: true,
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}
