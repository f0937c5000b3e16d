package quota

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// newUsageReport describes project 7 on one shard, in bytes.
func newUsageReport(limit, local, remote int64) *namespacepb.GetUsageResponse {
	return &namespacepb.GetUsageResponse{Quotas: []*namespacepb.Quota{{
		Project: 7, Limit: &namespacepb.Usage{Bytes: limit}, LocalUsage: &namespacepb.Usage{Bytes: local},
		RemoteUsage: &namespacepb.Usage{Bytes: remote},
	}}}
}

func TestLimitAndUsageReachEveryShard(t *testing.T) {
	updates := PlanUpdates([]*namespacepb.GetUsageResponse{
		newUsageReport(0, 30, 0), newUsageReport(100, 50, 0), {},
	}, 2)
	for index, expectedRemote := range []int64{50, 30, 80} {
		require.Len(t, updates[index], 1)
		require.Equal(t, expectedRemote, updates[index][0].Quota.RemoteUsage.Bytes)
		require.EqualValues(t, 100, updates[index][0].Quota.Limit.Bytes)
		require.Equal(t, index == 1, updates[index][0].KeepLimit, "the root shard's limit belongs to administrators")
	}
}

func TestSmallChangeIsLoggedOnlyNearLimit(t *testing.T) {
	require.Empty(t, PlanUpdates([]*namespacepb.GetUsageResponse{
		newUsageReport(1000, 1, 50), newUsageReport(1000, 51, 1),
	}, 1)[0])
	require.Len(t, PlanUpdates([]*namespacepb.GetUsageResponse{
		newUsageReport(52, 1, 50), newUsageReport(52, 51, 1),
	}, 1)[0], 1)
}

func TestRemovedLimitIsCleared(t *testing.T) {
	updates := PlanUpdates([]*namespacepb.GetUsageResponse{{}, newUsageReport(100, 50, 0)}, 1)
	require.Empty(t, updates[0])
	require.Zero(t, updates[1][0].Quota.Limit.GetBytes())
}
