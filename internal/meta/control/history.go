package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/gc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// History is trimmed to keep lowSpacePercent of the space available.
	lowSpacePercent = 15
	// minHistoryPercent of the space stays with history until writes fail. Without it, a cluster
	// that live data has filled would discard small histories for no gain.
	minHistoryPercent = 1
	// domainShortageDelay is how long a shortage that only some failure domains have must last
	// before it costs history. Its cause is often another program's file on one disk.
	domainShortageDelay = time.Minute
)

// historyTrimmer is the state of one term's decisions to discard history.
type historyTrimmer struct {
	// histories is the state after the last cycle, for the status.
	histories atomic.Pointer[[]*gc.History]

	// The remaining fields belong to the collector.
	// lastAmpleTime is the leader's uptime when space was last seen not to be low.
	lastAmpleTime time.Duration
	// unsweptBytes were discarded in the cycles up to unsweptEpoch. The storage
	// nodes may still report them as used.
	unsweptBytes int64
	unsweptEpoch ids.Epoch
}

// getSpaceDeficits returns how many logical bytes the nodes that are up lack of
// lowSpacePercent: as one pool, and if the copies of a block need different failure
// domains. It ignores space that other programs use on the same disks.
func (h health) getSpaceDeficits() (pooledBytes, domainBytes, capacityBytes int64) {
	var up health
	var totalBytes, availableBytes uint64
	getTotalBytes := func(storage storageHealth) uint64 {
		return storage.report.GetUsedBytes() + storage.getAvailableBytes()
	}
	for _, storage := range h.storage {
		if hasWeight(storage.node) && (storage.isUp || storage.isReportMissing()) {
			up.storage = append(up.storage, storage)
			totalBytes, availableBytes = totalBytes+getTotalBytes(storage), availableBytes+storage.getAvailableBytes()
		}
	}
	getDeficit := func(total, available uint64) int64 {
		return max(int64(total*lowSpacePercent/100)-int64(available), 0)
	}
	return getDeficit(totalBytes, availableBytes) / placement.CopyCount,
		getDeficit(up.sumStorableBytes(getTotalBytes), up.sumStorableBytes(storageHealth.getAvailableBytes)),
		int64(totalBytes / placement.CopyCount)
}

func (h health) isSpaceLow() bool {
	pooledBytes, domainBytes, _ := h.getSpaceDeficits()
	return pooledBytes > 0 || domainBytes > 0
}

// observeSpace reports whether space is low at the leader's uptime elapsed.
func (t *historyTrimmer) observeSpace(current health, elapsed time.Duration) (isLow bool) {
	if isLow = current.isSpaceLow(); !isLow {
		t.lastAmpleTime = elapsed
	}
	return isLow
}

// planTrim returns how many bytes of history to discard, and how many to keep in any case.
func (t *historyTrimmer) planTrim(current health, elapsed time.Duration) (excessBytes, minBytes int64) {
	if current.findUnswept(uint64(t.unsweptEpoch)) == nil {
		t.unsweptBytes = 0
	}
	deficitBytes, domainBytes, capacityBytes := current.getSpaceDeficits()
	if t.observeSpace(current, elapsed) && elapsed-t.lastAmpleTime >= domainShortageDelay {
		deficitBytes = max(deficitBytes, domainBytes)
	}
	if !current.clusterMap.GetIsFull() {
		minBytes = capacityBytes * minHistoryPercent / 100
	}
	return max(deficitBytes-t.unsweptBytes, 0), minBytes
}

// trimHistory is the gc.BeforeMark step of every cycle.
func (l *leader) trimHistory(ctx context.Context) error {
	histories, err := gc.ListHistories(ctx, l.shards)
	if err != nil {
		return err
	}
	defer l.history.histories.Store(&histories)
	excessBytes, minBytes := l.history.planTrim(l.getHealth(), l.getElapsed())
	maxBytes := gc.ComputeHistoryLimit(histories, excessBytes, minBytes)
	for _, history := range histories {
		discardedBytes, err := history.Trim(ctx, l.shards, maxBytes)
		if discardedBytes > 0 {
			l.history.unsweptBytes, l.history.unsweptEpoch = l.history.unsweptBytes+discardedBytes, l.GetEpoch()
			l.metrics.discardedHistoryBytes.Add(float64(discardedBytes))
			l.logger.Warn("discarded history before the end of its retention, because space is low",
				"project", history.Project, "discarded_bytes", discardedBytes, "remaining_bytes", history.GetBytes(),
				"complete_since", history.GetCompleteSince())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkHistory warns while space is low, and while a project lacks history that
// would still be within the retention.
func (l *leader) checkHistory(problems *problemList, current health) {
	if current.isSpaceLow() {
		problems.addWarning("space is low, so the projects with the most history lose the oldest part of it",
			"delete files or add storage nodes")
	}
	histories := l.history.histories.Load()
	if histories == nil {
		return
	}
	var descriptions []string
	for _, history := range slices.SortedFunc(slices.Values(*histories), func(a, b *gc.History) int {
		return cmp.Compare(b.GetDiscardedBytes(), a.GetDiscardedBytes())
	}) {
		if discardedBytes := history.GetDiscardedBytes(); discardedBytes > 0 {
			descriptions = append(descriptions, fmt.Sprintf("%s (%s; complete since %s)",
				describeProject(history.Project), humanize.IBytes(uint64(discardedBytes)),
				history.GetCompleteSince().UTC().Format(time.RFC3339)))
		}
	}
	reportNames(problems.addWarning, "history was discarded early for lack of space", descriptions,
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
	if c.client.Map().Record().GetClusterVersion() < version.Format2 {
		return nil, nil
	}
	request := &namespacepb.ListProjectHistoriesRequest{Group: uint32(shard)}
	response, err := leaderclient.Call(ctx, c.client.Router(), shard, namespacepb.ListProjectHistories, request)
	return response.GetHistories(), err
}

// TrimHistory implements gc.HistoryShards.
func (c *shardClient) TrimHistory(
	ctx context.Context, shard ids.GroupID, trim *namespacepb.HistoryTrim,
) (*namespacepb.ProjectHistory, error) {
	request := &namespacepb.ReclaimRequest{Group: uint32(shard), Trim: trim}
	response, err := leaderclient.Call(ctx, c.client.Router(), shard, namespacepb.Reclaim, request)
	return response.GetHistory(), err
}
