package control

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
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
	// While metadata disks are full, history loses itemTrimPercent of its items per itemTrimDelay.
	// The size of an item is unknown, so the delay lets compactions show what a trim has freed.
	itemTrimPercent = 25
	itemTrimDelay   = 30 * time.Second
	// minHistoryItemCount items occupy a few megabytes, so discarding them would end no shortage.
	minHistoryItemCount = 10_000
)

// historyTrimmer is the state of one term's decisions to discard history.
type historyTrimmer struct {
	// histories is the state after the last cycle, for the status.
	histories atomic.Pointer[[]*gc.History]
	// reclaimableBytes is the history that the last cycle has kept, or discarded for its sweep.
	// It is unbounded until the first cycle of a shortage, because earlier counts are outdated.
	reclaimableBytes atomic.Int64

	// The remaining fields belong to the collector.
	// lastSufficientSpaceTime is the leader's uptime when space was last seen not to be low.
	lastSufficientSpaceTime time.Duration
	// unsweptBytes were discarded in the cycles up to unsweptEpoch. The storage
	// nodes may still report them as used.
	unsweptBytes int64
	unsweptEpoch ids.Epoch
	// itemTrimDelayStart is the leader's uptime when the metadata disks were last seen
	// not to be full, or when the last trim of items ended.
	itemTrimDelayStart time.Duration
}

// getSpaceDeficits returns how many logical bytes the nodes lack of
// lowSpacePercent: as one pool, and if the copies of a block need different failure
// domains. It ignores space that other programs use on the same disks.
func getSpaceDeficits(h nodehealth.Snapshot) (pooledBytes, domainBytes, capacityBytes int64) {
	counted := selectHistoryNodes(h)
	var totalBytes, availableBytes uint64
	getTotalBytes := func(storage nodehealth.StorageNode) uint64 {
		return storage.Report.GetUsedBytes() + storage.GetAvailableBytes()
	}
	for _, storage := range counted.Storage {
		if storage.Node.HasWeight() {
			totalBytes, availableBytes = totalBytes+getTotalBytes(storage), availableBytes+storage.GetAvailableBytes()
		}
	}
	getDeficit := func(total, available uint64) int64 {
		return max(int64(total*lowSpacePercent/100)-int64(available), 0)
	}
	return getDeficit(totalBytes, availableBytes) / placement.CopyCount,
		getDeficit(sumStorableBytes(counted, getTotalBytes),
			sumStorableBytes(counted, nodehealth.StorageNode.GetAvailableBytes)),
		int64(totalBytes / placement.CopyCount)
}

// selectHistoryNodes returns the nodes whose space history may use. A node that is down but not out counts, so
// that an outage costs no history, unless writes lack space on the running nodes.
func selectHistoryNodes(h nodehealth.Snapshot) nodehealth.Snapshot {
	var running nodehealth.Snapshot
	for _, storage := range h.Storage {
		if storage.IsUp || storage.IsReportMissing() {
			running.Storage = append(running.Storage, storage)
		}
	}
	if freeBytes, reserveBytes := getFreeSpace(running); freeBytes < reserveBytes || h.ClusterMap.GetIsFull() {
		return running
	}
	return h
}

func isSpaceLow(h nodehealth.Snapshot) bool {
	pooledBytes, domainBytes, _ := getSpaceDeficits(h)
	return pooledBytes > 0 || domainBytes > 0
}

// observeSpace reports whether space is low at the leader's uptime elapsed.
func (t *historyTrimmer) observeSpace(current nodehealth.Snapshot, elapsed time.Duration) (isLow bool) {
	if isLow = isSpaceLow(current); !isLow {
		t.lastSufficientSpaceTime = elapsed
		t.reclaimableBytes.Store(math.MaxInt64)
	}
	return isLow
}

// planTrim returns how many bytes of history to discard, and how many to keep in any case.
func (t *historyTrimmer) planTrim(current nodehealth.Snapshot, elapsed time.Duration) (excessBytes, minBytes int64) {
	if current.FindUnswept(uint64(t.unsweptEpoch)) == nil {
		t.unsweptBytes = 0
	}
	deficitBytes, domainBytes, capacityBytes := getSpaceDeficits(current)
	if t.observeSpace(current, elapsed) && elapsed-t.lastSufficientSpaceTime >= domainShortageDelay {
		deficitBytes = max(deficitBytes, domainBytes)
	}
	if !current.ClusterMap.GetIsFull() {
		minBytes = capacityBytes * minHistoryPercent / 100
	}
	return max(deficitBytes-t.unsweptBytes, 0), minBytes
}

// canEndFullness reports whether the cluster is full, and the trims that are due or unswept will end that.
func (t *historyTrimmer) canEndFullness(current nodehealth.Snapshot) bool {
	if !current.ClusterMap.GetIsFull() {
		return false
	}
	deficitBytes, _, _ := getSpaceDeficits(current)
	freeBytes, reserveBytes := getFreeSpace(current)
	return freeBytes+uint64(min(deficitBytes, t.reclaimableBytes.Load())) >= getResumeBytes(reserveBytes)
}

// isItemTrimDue records isMetadataFull at the leader's uptime elapsed, and reports
// whether it has been true for itemTrimDelay without a trim.
func (t *historyTrimmer) isItemTrimDue(isMetadataFull bool, elapsed time.Duration) bool {
	if !isMetadataFull {
		t.itemTrimDelayStart = elapsed
	}
	return elapsed-t.itemTrimDelayStart >= itemTrimDelay
}

// planItemTrim returns how many of the itemCount items of all histories to discard.
func (t *historyTrimmer) planItemTrim(isMetadataFull bool, elapsed time.Duration, itemCount int64) int64 {
	if !t.isItemTrimDue(isMetadataFull, elapsed) {
		return 0
	}
	t.itemTrimDelayStart = elapsed
	return itemCount * itemTrimPercent / 100
}

// trimHistory is the gc.BeforeMark step of every cycle.
func (l *leader) trimHistory(ctx context.Context) error {
	histories, err := gc.ListHistories(ctx, l.shards)
	if err != nil {
		return err
	}
	defer l.history.histories.Store(&histories)
	excessBytes, minBytes := l.history.planTrim(l.getHealth(), l.getElapsed())
	l.history.reclaimableBytes.Store(gc.SumHistorySizes(histories, gc.HistoryBytes) + l.history.unsweptBytes)
	if err := l.discardHistory(ctx, histories, gc.HistoryBytes, excessBytes, minBytes); err != nil {
		return err
	}
	itemCount := gc.SumHistorySizes(histories, gc.HistoryItems)
	excessCount := l.history.planItemTrim(l.getMap().GetIsMetadataFull(), l.getElapsed(), itemCount)
	if excessCount == 0 {
		return nil
	}
	defer func() { l.history.itemTrimDelayStart = l.getElapsed() }()
	return l.discardHistory(ctx, histories, gc.HistoryItems, excessCount, minHistoryItemCount)
}

// discardHistory frees excessSize from the largest of histories, but leaves about minSize.
func (l *leader) discardHistory(
	ctx context.Context, histories []*gc.History, unit gc.HistoryUnit, excessSize, minSize int64,
) error {
	maxSize := gc.ComputeHistoryLimit(histories, unit, excessSize, minSize)
	for _, history := range histories {
		initialBytes, initialCount := history.GetSize(gc.HistoryBytes), history.GetSize(gc.HistoryItems)
		err := history.Trim(ctx, l.shards, unit, maxSize)
		if discardedCount := initialCount - history.GetSize(gc.HistoryItems); discardedCount > 0 {
			remainingBytes := history.GetSize(gc.HistoryBytes)
			discardedBytes := max(initialBytes-remainingBytes, 0)
			l.history.unsweptBytes, l.history.unsweptEpoch = l.history.unsweptBytes+discardedBytes, l.GetEpoch()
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
func (l *leader) checkHistory(problems *problemList, current nodehealth.Snapshot) {
	if isSpaceLow(current) {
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
		if itemCount := history.GetDiscardedItemCount(); itemCount > 0 {
			descriptions = append(descriptions, fmt.Sprintf("%s (%d items, %s; complete since %s)",
				describeProject(history.Project), itemCount, humanize.IBytes(uint64(history.GetDiscardedBytes())),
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
