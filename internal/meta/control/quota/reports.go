package quota

import (
	"cmp"
	"maps"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Reports stands in for the shards that do not answer, so that the others keep learning each other's usage.
// An unavailable shard accepts no change, so its last report stays true.
type Reports struct {
	// latest[shard-1] is nil until the shard has answered in this term.
	latest []*namespacepb.GetUsageResponse
	// unreported has, by project, the limit and the estimated usage on all such shards together.
	unreported map[uint64]*namespacepb.Quota
}

// CompleteRound returns answers with a substitute for each nil element. At least one element must be set.
func (u *Reports) CompleteRound(
	answers []*namespacepb.GetUsageResponse, rootShard ids.GroupID,
) []*namespacepb.GetUsageResponse {
	if len(u.latest) != len(answers) {
		u.latest, u.unreported = make([]*namespacepb.GetUsageResponse, len(answers)), estimateTotals(answers)
	}
	for index, answer := range answers {
		if u.latest[index] == nil {
			u.subtractReported(answer)
		}
		u.latest[index] = cmp.Or(answer, u.latest[index])
	}
	reports := slices.Clone(u.latest)
	estimate := &namespacepb.GetUsageResponse{Quotas: slices.Collect(maps.Values(u.unreported))}
	if reports[rootShard-1] == nil { // Its report supplies the limits.
		reports[rootShard-1], estimate = estimate, new(namespacepb.GetUsageResponse)
	}
	for index, report := range reports {
		if report == nil {
			reports[index], estimate = estimate, new(namespacepb.GetUsageResponse)
		}
	}
	return reports
}

// estimateTotals returns the limits and the whole usage of the projects, as an earlier leader has distributed them.
func estimateTotals(answers []*namespacepb.GetUsageResponse) map[uint64]*namespacepb.Quota {
	totals := make(map[uint64]*namespacepb.Quota)
	for _, answer := range answers {
		for _, quota := range answer.GetQuotas() {
			if known := totals[quota.Project].GetLocalUsage(); quota.Limit.SizeVT() > 0 {
				total := &namespacepb.Usage{
					Bytes:  max(known.GetBytes(), quota.GetChargedBytes()+quota.RemoteUsage.GetBytes()),
					Inodes: max(known.GetInodes(), quota.LocalUsage.GetInodes()+quota.RemoteUsage.GetInodes()),
				}
				totals[quota.Project] = &namespacepb.Quota{
					Project: quota.Project, Limit: quota.Limit, LocalUsage: total,
				}
			}
		}
	}
	return totals
}

func (u *Reports) subtractReported(answer *namespacepb.GetUsageResponse) {
	for _, quota := range answer.GetQuotas() {
		if usage := u.unreported[quota.Project].GetLocalUsage(); usage != nil {
			usage.Bytes = max(usage.Bytes-quota.GetChargedBytes(), 0)
			usage.Inodes = max(usage.Inodes-quota.LocalUsage.GetInodes(), 0)
		}
	}
}
