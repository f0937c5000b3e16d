// Package quota sums the projects' usage over the shards, and plans the updates that
// tell each shard the limits and the usage on the others.
package quota

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ProjectUsage is a project as of one round of reports.
type ProjectUsage struct {
	limit, total *namespacepb.Usage
	// stored[shard-1] is the quota as that shard has it, or nil.
	stored []*namespacepb.Quota
}

// GetTotalAndLimit returns the usage on all shards, and the limit, which may be nil.
func (p ProjectUsage) GetTotalAndLimit() (total, limit *namespacepb.Usage) { return p.total, p.limit }

// RestrictUsage turns the figures of the cluster into those of the project.
func (p ProjectUsage) RestrictUsage(usage *controlpb.Usage) {
	if limit := p.limit.GetBytes(); limit > 0 {
		usage.CapacityBytes, usage.UsedBytes = uint64(limit), uint64(p.total.Bytes)
		usage.AvailableBytes = min(usage.AvailableBytes, uint64(max(limit-p.total.Bytes, 0)))
	}
	if limit := p.limit.GetInodes(); limit > 0 {
		usage.InodeLimit, usage.InodeCount = uint64(limit), uint64(p.total.Inodes)
	}
}

// SumProjects returns the projects in reports, which is indexed by shard id minus 1.
// rootShard has the limits that administrators set.
func SumProjects(reports []*namespacepb.GetUsageResponse, rootShard ids.GroupID) map[uint64]ProjectUsage {
	projects := make(map[uint64]ProjectUsage)
	for index, report := range reports {
		for _, quota := range report.Quotas {
			project, exists := projects[quota.Project]
			if !exists {
				project = ProjectUsage{total: new(namespacepb.Usage), stored: make([]*namespacepb.Quota, len(reports))}
			}
			project.stored[index] = quota
			project.limit = project.stored[rootShard-1].GetLimit()
			project.total.Bytes += quota.GetChargedBytes()
			project.total.Inodes += quota.GetLocalUsage().GetInodes()
			projects[quota.Project] = project
		}
	}
	return projects
}

// PlanUpdates returns the requests that bring each available shard's quotas up to
// date. Both slices are indexed by shard id minus 1.
func PlanUpdates(
	reports []*namespacepb.GetUsageResponse, rootShard ids.GroupID, unavailable ...ids.GroupID,
) [][]*namespacepb.SetQuotaRequest {
	updates := make([][]*namespacepb.SetQuotaRequest, len(reports))
	for project, usage := range SumProjects(reports, rootShard) {
		limit, total := usage.limit, usage.total
		var unavailableBytes int64
		for _, shard := range unavailable {
			unavailableBytes += usage.stored[shard-1].GetChargedBytes()
		}
		for index, quota := range usage.stored {
			shard := ids.GroupID(index + 1)
			if slices.Contains(unavailable, shard) {
				continue
			}
			remote := &namespacepb.Usage{
				Bytes: total.Bytes - quota.GetChargedBytes(), Inodes: total.Inodes - quota.GetLocalUsage().GetInodes(),
			}
			if !IsSameUsage(quota.GetLimit(), limit) ||
				limit.GetBytes() > 0 && quota.GetUnavailableBytes() != unavailableBytes ||
				isRemoteUsageStale(quota.GetRemoteUsage(), remote, total, limit) {
				updates[index] = append(updates[index], &namespacepb.SetQuotaRequest{
					Group: uint32(shard), Quota: &namespacepb.Quota{
						Project: project, Limit: limit, RemoteUsage: remote, UnavailableBytes: unavailableBytes,
					}, KeepLimit: shard == rootShard,
				})
			}
		}
	}
	return updates
}

// IsSameUsage compares a and b, and takes nil for zero.
func IsSameUsage(a, b *namespacepb.Usage) bool {
	return a.GetBytes() == b.GetBytes() && a.GetInodes() == b.GetInodes()
}

// isRemoteUsageStale reports whether a shard's stored figure is off by more than
// an eighth of the project's headroom. A project far below its limit therefore
// costs few log entries, and one at its limit is exact.
func isRemoteUsageStale(stored, actual, total, limit *namespacepb.Usage) bool {
	isStale := func(get func(*namespacepb.Usage) int64) bool {
		difference := get(actual) - get(stored)
		return get(limit) > 0 && max(difference, -difference) > max(get(limit)-get(total), 0)/8
	}
	return isStale((*namespacepb.Usage).GetBytes) || isStale((*namespacepb.Usage).GetInodes)
}
