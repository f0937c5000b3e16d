package quota

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestUsageIsDistributedWhileRootShardIsDown(t *testing.T) {
	for name, firstRootReport := range map[string]*namespacepb.GetUsageResponse{
		"same leader": newUsageReport(100, 40, 15), "new leader": nil,
	} {
		var reports Reports
		reports.CompleteRound([]*namespacepb.GetUsageResponse{
			firstRootReport, newUsageReport(100, 10, 45), newUsageReport(100, 5, 50),
		}, 1)
		updates := PlanUpdates(reports.CompleteRound([]*namespacepb.GetUsageResponse{
			nil, newUsageReport(100, 55, 45), newUsageReport(100, 5, 50),
		}, 1), 1, 1)
		require.Empty(t, updates[0], name)
		quota := updates[2][0].Quota
		require.EqualValues(t, 100, quota.Limit.Bytes, name)
		require.EqualValues(t, 40+55, quota.RemoteUsage.Bytes, name)
		require.EqualValues(t, 40, quota.UnavailableBytes, name)
	}
}
