package control

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// usageInterval is the period at which shards learn the usage on the others.
	usageInterval = time.Second
	usageTimeout  = 5 * time.Second
	// After an election, calls wait this long for the first heartbeats. statfs
	// prefers an estimate to a stall.
	usageReportWait  = 500 * time.Millisecond
	statusReportWait = 2 * time.Second
)

func (l *leader) getUsage(ctx context.Context, request *controlpb.GetUsageRequest) (*controlpb.Usage, error) {
	usage := l.sumUsage(l.waitForReports(ctx, usageReportWait))
	if projects := l.projects.Load(); projects != nil {
		(*projects)[request.Project].restrictUsage(usage)
	}
	return usage, ctx.Err()
}

// projectUsage is a project as of one round of reports.
type projectUsage struct {
	limit, total *namespacepb.Usage
	// stored[shard-1] is the quota as that shard has it, or nil.
	stored []*namespacepb.Quota
}

// restrictUsage turns the figures of the cluster into those of the project.
func (p projectUsage) restrictUsage(usage *controlpb.Usage) {
	if limit := p.limit.GetBytes(); limit > 0 {
		usage.CapacityBytes, usage.UsedBytes = uint64(limit), uint64(p.total.Bytes)
		usage.AvailableBytes = min(usage.AvailableBytes, uint64(max(limit-p.total.Bytes, 0)))
	}
	if limit := p.limit.GetInodes(); limit > 0 {
		usage.InodeLimit, usage.InodeCount = uint64(limit), uint64(p.total.Inodes)
	}
}

// waitForReports returns the health, once every node has reported or the leader
// has led for wait.
func (l *leader) waitForReports(ctx context.Context, wait time.Duration) health {
	var current health
	waitUntil(ctx, wait, func() bool {
		current = l.getHealth()
		return l.getElapsed() >= wait ||
			!slices.ContainsFunc(current.storage, storageHealth.isReportMissing) && current.isMetadataReady()
	})
	return current
}

func (l *leader) sumUsage(current health) *controlpb.Usage {
	usage := &controlpb.Usage{InodeCount: uint64(max(l.inodeCount.Load(), 0))}
	for _, storage := range current.storage {
		if isExpected(storage.node) {
			usage.UsedBytes += storage.report.GetUsedBytes() / placement.CopyCount
		}
	}
	freeBytes, reserveBytes := current.getFreeSpace()
	if !l.getMap().RefusesWrites() {
		usage.AvailableBytes = freeBytes - min(freeBytes, reserveBytes)
	}
	usage.CapacityBytes = current.sumStorableBytes(func(storage storageHealth) uint64 {
		return storage.node.CapacityBytes
	})
	usage.CapacityBytes = max(usage.CapacityBytes, usage.UsedBytes+usage.AvailableBytes)
	return usage
}

// runUsageAggregation tells each shard the limit of every project and its usage
// on the other shards, so that no commit touches a shared counter.
func (l *leader) runUsageAggregation() {
	var reports usageReports
	var unavailable []ids.GroupID
	for ctxtime.Sleep(l.ctx, usageInterval) {
		answers, err := l.fetchUsage(unavailable)
		unavailable = slices.DeleteFunc(slices.Clone(l.shards.ListShards()[:len(answers)]),
			func(shard ids.GroupID) bool { return answers[shard-1] != nil })
		if len(unavailable) < len(answers) {
			rootShard := l.shards.GetShard(ids.RootInode)
			err = errors.Join(err, l.distributeUsage(reports.completeRound(answers, rootShard), unavailable))
		}
		l.logFailure("aggregate usage", err)
	}
}

// fetchUsage returns the report of each shard, or nil. It waits only briefly for those that were unavailable before.
func (l *leader) fetchUsage(unavailable []ids.GroupID) ([]*namespacepb.GetUsageResponse, error) {
	answers := make([]*namespacepb.GetUsageResponse, l.shards.Count())
	return answers, l.shards.ForEach(l.ctx, func(ctx context.Context, shard ids.GroupID) error {
		timeout := usageTimeout
		if slices.Contains(unavailable, shard) {
			timeout = usageInterval
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		answer, err := l.shards.getUsage(ctx, shard)
		if err == nil {
			answers[shard-1] = answer
		}
		return err
	})
}

func (l *leader) distributeUsage(reports []*namespacepb.GetUsageResponse, unavailable []ids.GroupID) error {
	ctx, cancel := context.WithTimeout(l.ctx, usageTimeout)
	defer cancel()
	var inodeCount int64
	for _, report := range reports {
		inodeCount += report.Total.GetInodes()
	}
	l.inodeCount.Store(inodeCount)

	rootShard := l.shards.GetShard(ids.RootInode)
	l.projects.Store(new(sumProjects(reports, rootShard)))
	updates := planQuotaUpdates(reports, rootShard, unavailable...)
	return l.shards.ForEach(ctx, func(ctx context.Context, shard ids.GroupID) error {
		for _, update := range updates[shard-1] {
			if err := l.shards.setQuota(ctx, update); err != nil {
				return err
			}
		}
		return nil
	})
}

// sumProjects returns the projects in reports, which is indexed by shard id minus 1.
// rootShard has the limits that administrators set.
func sumProjects(reports []*namespacepb.GetUsageResponse, rootShard ids.GroupID) map[uint64]projectUsage {
	projects := make(map[uint64]projectUsage)
	for index, report := range reports {
		for _, quota := range report.Quotas {
			project, exists := projects[quota.Project]
			if !exists {
				project = projectUsage{total: new(namespacepb.Usage), stored: make([]*namespacepb.Quota, len(reports))}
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

// planQuotaUpdates returns the requests that bring each available shard's quotas up to
// date. Both slices are indexed by shard id minus 1.
func planQuotaUpdates(
	reports []*namespacepb.GetUsageResponse, rootShard ids.GroupID, unavailable ...ids.GroupID,
) [][]*namespacepb.SetQuotaRequest {
	updates := make([][]*namespacepb.SetQuotaRequest, len(reports))
	for project, usage := range sumProjects(reports, rootShard) {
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
			if !isSameUsage(quota.GetLimit(), limit) ||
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

func isSameUsage(a, b *namespacepb.Usage) bool {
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
