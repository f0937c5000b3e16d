package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/meta/control/problem"
	"github.com/vulcan-fs/vulcan/internal/meta/control/space"
	"github.com/vulcan-fs/vulcan/internal/meta/gc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// trimHistory is the gc.BeforeMark step of every cycle.
func (l *leader) trimHistory(ctx context.Context, shards shardSet) error {
	histories, err := gc.ListHistories(ctx, shards)
	if err != nil {
		return err
	}
	defer l.histories.Store(&histories)
	var excessBytes, minBytes int64
	if !l.getMap().GetIsSweepSuspended() { // Discarded history would free no block.
		excessBytes, minBytes = l.history.PlanTrim(l.getHealth(), l.getElapsed())
	}
	l.history.RecordHistoryBytes(gc.SumHistorySizes(histories, gc.HistoryBytes))
	if err := l.discardHistory(ctx, histories, gc.HistoryBytes, excessBytes, minBytes); err != nil {
		return err
	}
	itemCount := gc.SumHistorySizes(histories, gc.HistoryItems)
	excessCount := l.history.PlanItemTrim(l.getMap().GetIsMetadataFull(), l.getElapsed(), itemCount)
	if excessCount == 0 {
		return nil
	}
	defer func() { l.history.FinishItemTrim(l.getElapsed()) }()
	return l.discardHistory(ctx, histories, gc.HistoryItems, excessCount, space.MinHistoryItemCount)
}

// discardHistory frees excessSize from the largest of histories, but leaves about minSize.
func (l *leader) discardHistory(
	ctx context.Context, histories []*gc.History, unit gc.HistoryUnit, excessSize, minSize int64,
) error {
	maxSize := gc.ComputeHistoryLimit(histories, unit, excessSize, minSize)
	for _, history := range histories {
		initialBytes, initialCount := history.GetSize(gc.HistoryBytes), history.GetSize(gc.HistoryItems)
		err := history.Trim(ctx, l.shards.listCurrent(), unit, maxSize)
		if discardedCount := initialCount - history.GetSize(gc.HistoryItems); discardedCount > 0 {
			remainingBytes := history.GetSize(gc.HistoryBytes)
			discardedBytes := max(initialBytes-remainingBytes, 0)
			l.history.RecordDiscard(discardedBytes, l.GetEpoch())
			l.metrics.discardedHistoryBytes.Add(float64(discardedBytes))
			l.metrics.discardedHistoryItems.Add(float64(discardedCount))
			l.logger.Warn("discarded history before the end of its retention, because space is low",
				"project", history.Project, "discarded_bytes", discardedBytes, "discarded_items", discardedCount,
				"remaining_bytes", remainingBytes, "complete_since", history.GetCompleteSince(),
				"for_metadata_disks", unit == gc.HistoryItems)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkHistory warns while space is low, and while a project lacks history that
// would still be within the retention.
func (l *leader) checkHistory(problems *problem.List, current nodehealth.Snapshot) {
	if space.IsLow(current) {
		problems.AddWarning("space is low, so the projects with the most history lose the oldest part of it",
			"delete files or add storage nodes")
	}
	histories := l.histories.Load()
	if histories == nil {
		return
	}
	var descriptions []string
	for _, history := range slices.SortedFunc(slices.Values(*histories), func(a, b *gc.History) int {
		return cmp.Compare(b.GetDiscardedBytes(), a.GetDiscardedBytes())
	}) {
		if itemCount := history.GetDiscardedItemCount(); itemCount > 0 {
			descriptions = append(descriptions, fmt.Sprintf("%s (%d items, %s; complete since %s)",
				describeProject(history.Project), itemCount, humanize.IBytes(uint64(history.GetDiscardedBytes())),
				history.GetCompleteSince().UTC().Format(time.RFC3339)))
		}
	}
	problem.ReportNames(problems.AddWarning, "history was discarded early for lack of space", descriptions,
		"add storage nodes; 'vulcan quota list --json' has the inode of each project")
}

func describeProject(project uint64) string {
	if project == 0 {
		return "files without a quota"
	}
	return fmt.Sprint("project ", project)
}

// ListProjectHistories implements gc.HistoryShards.
func (c *shardClient) ListProjectHistories(
	ctx context.Context, shard ids.GroupID,
) ([]*namespacepb.ProjectHistory, error) {
	if c.client.GetMap().Record().GetClusterVersion() < version.Format2 {
		return nil, nil
	}
	request := &namespacepb.ListProjectHistoriesRequest{Group: uint32(shard)}
	response, err := leaderclient.Call(ctx, c.client.GetRouter(), shard, namespacepb.ListProjectHistories, request)
	return response.GetHistories(), err
}

// TrimHistory implements gc.HistoryShards.
func (c *shardClient) TrimHistory(
	ctx context.Context, shard ids.GroupID, trim *namespacepb.HistoryTrim,
) (*namespacepb.ProjectHistory, error) {
	request := &namespacepb.ReclaimRequest{Group: uint32(shard), Trim: trim}
	response, err := leaderclient.Call(ctx, c.client.GetRouter(), shard, namespacepb.Reclaim, request)
	return response.GetHistory(), err
}
