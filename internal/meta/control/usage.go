package control

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/control/coding"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/meta/control/quota"
	"github.com/vulcan-fs/vulcan/internal/meta/control/space"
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
		(*projects)[request.Project].RestrictUsage(usage)
	}
	return usage, ctx.Err()
}

// waitForReports returns the health, once every node has reported or the leader
// has led for wait.
func (l *leader) waitForReports(ctx context.Context, wait time.Duration) nodehealth.Snapshot {
	var current nodehealth.Snapshot
	waitUntil(ctx, wait, func() bool {
		current = l.getHealth()
		return l.getElapsed() >= wait ||
			!slices.ContainsFunc(current.Storage, nodehealth.StorageNode.IsReportMissing) && current.IsMetadataReady()
	})
	return current
}

func (l *leader) sumUsage(current nodehealth.Snapshot) *controlpb.Usage {
	usage := &controlpb.Usage{InodeCount: uint64(max(l.inodeCount.Load(), 0))}
	for _, storage := range current.Storage {
		if storage.Node.IsExpected() {
			usage.UsedBytes += coding.GetLogicalBytes(storage.Report)
		}
	}
	freeBytes, reserveBytes := space.GetFreeBytes(current)
	if !l.getMap().RefusesWrites() {
		usage.AvailableBytes = freeBytes - min(freeBytes, reserveBytes)
	}
	usage.CapacityBytes = space.SumStorableBytes(current, func(storage nodehealth.StorageNode) uint64 {
		return storage.Node.CapacityBytes
	})

	usage.CapacityBytes = max(usage.CapacityBytes, usage.UsedBytes+usage.AvailableBytes)
	return usage
}

// runUsageAggregation tells each shard the limit of every project and its usage
// on the other shards, so that no commit touches a shared counter.
func (l *leader) runUsageAggregation() {
	var reports quota.Reports
	var unavailable []ids.GroupID
	for ctxtime.Sleep(l.ctx, usageInterval) {
		shards := l.shards.listCurrent()
		answers, err := l.fetchUsage(shards, unavailable)
		if shards.Count() != l.getMap().GetMetadata().CountShards() {
			continue // The answers may lack the usage that a split has moved.
		}
		unavailable = slices.DeleteFunc(shards.ListShards(),
			func(shard ids.GroupID) bool { return answers[shard-1] != nil })
		if len(unavailable) < len(answers) {
			rootShard := l.shards.GetShard(ids.RootInode)
			err = errors.Join(err, l.distributeUsage(shards, reports.CompleteRound(answers, rootShard), unavailable))
		}
		l.logFailure("aggregate usage", err)
	}
}

// fetchUsage returns the report of each shard, or nil. It waits only briefly for those that were unavailable before.
func (l *leader) fetchUsage(shards shardSet, unavailable []ids.GroupID) ([]*namespacepb.GetUsageResponse, error) {
	answers := make([]*namespacepb.GetUsageResponse, shards.Count())
	return answers, shards.ForEach(l.ctx, func(ctx context.Context, shard ids.GroupID) error {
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

func (l *leader) distributeUsage(
	shards shardSet, reports []*namespacepb.GetUsageResponse, unavailable []ids.GroupID,
) error {
	ctx, cancel := context.WithTimeout(l.ctx, usageTimeout)
	defer cancel()
	var inodeCount int64
	inodeCounts := make([]int64, len(reports))
	for index, report := range reports {
		inodeCounts[index] = report.Total.GetInodes()
		inodeCount += inodeCounts[index]
	}
	l.largeShardIDs.Store(membership.ListLargeShards(inodeCounts))
	l.shardInodeCounts.Store(inodeCounts)
	l.inodeCount.Store(inodeCount)

	rootShard := l.shards.GetShard(ids.RootInode)
	l.projects.Store(new(quota.SumProjects(reports, rootShard)))
	updates := quota.PlanUpdates(reports, rootShard, unavailable...)
	return shards.ForEach(ctx, func(ctx context.Context, shard ids.GroupID) error {
		for _, update := range updates[shard-1] {
			if err := l.shards.setQuota(ctx, update); err != nil {
				return err
			}
		}
		return nil
	})
}
