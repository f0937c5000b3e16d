package namespace

import (
	"fmt"
	"math"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/blocklist"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A mutation appends to queueHistory without reading anything. Under Format2, Reclaim
// commands move that queue in batches to one queue per project, and there a batch
// ages by the shard's retention clock, which no wall clock affects.

func (space keyspace) makeBatchKey(project, index uint64) key {
	return space.makeKey(tableHistoryBatch).addNumber(project).addNumber(index)
}

func (r Reader) readProjectHistory(project uint64) (*namespacepb.ProjectHistory, error) {
	historyKey := r.makeKey(tableProjectHistory).addNumber(project)
	history, err := readRecord[namespacepb.ProjectHistory](r.database, historyKey)
	if history == nil {
		history = &namespacepb.ProjectHistory{Project: project}
	}
	return history, err
}

func (e *execution) writeProjectHistory(history *namespacepb.ProjectHistory) error {
	historyKey := e.makeKey(tableProjectHistory).addNumber(history.Project)
	if history.OldestIndex == 0 && history.DiscardedItemCount == 0 {
		return e.batch.Delete(historyKey, nil)
	}
	return writeRecord(e.batch, historyKey, history)
}

// ListProjectHistories implements the call of that name.
func (r Reader) ListProjectHistories(
	*namespacepb.ListProjectHistoriesRequest,
) (*namespacepb.ListProjectHistoriesResponse, error) {
	response, keys := &namespacepb.ListProjectHistoriesResponse{}, r.makeKey(tableProjectHistory).getPrefixRange()
	return response, scanRecords(r.database, keys, func(_ key, history *namespacepb.ProjectHistory) error {
		response.Histories = append(response.Histories, history)
		return nil
	})
}

// reclaimHistory does a bounded part of the work on history, and returns the new
// head of queueHistory.
func (e *execution) reclaimHistory(request *namespacepb.ReclaimRequest) (head uint64, err error) {
	if err := e.advanceRetentionClock(request.Uptime); err != nil {
		return 0, err
	}
	if head, err = e.groupHistoryByProject(); err != nil || e.result.Reclaim.More {
		return head, err
	}
	return head, e.expireHistory(request.RetentionNs)
}

// advanceRetentionClock adds the time between two readings of one leader's uptime.
// The time around an election is not counted, which can only lengthen retention.
func (e *execution) advanceRetentionClock(uptime *namespacepb.LeaderUptime) error {
	last := e.shard.LastUptime
	isSameTerm := last != nil && last.Term == uptime.GetTerm()
	if uptime == nil || isSameTerm && uptime.ElapsedNs <= last.ElapsedNs {
		return nil
	}
	return e.updateShard(func(shard *shardpb.ShardRecord) {
		if shard.LastUptime = uptime; isSameTerm {
			shard.RetentionClockNs += uptime.ElapsedNs - last.ElapsedNs
		}
	})
}

// groupHistoryByProject returns the new head of queueHistory. It takes only items
// that retired below the fence, so any batch may be reclaimed at once (G3).
func (e *execution) groupHistoryByProject() (head uint64, err error) {
	batches := make(map[uint64]*shardpb.HistoryBatch)
	var projects []uint64
	addItem := func(retirement *shardpb.RetirementRecord, item *shardpb.RetiredItem) error {
		if item.EndNs == 0 {
			if err := e.upgradeItem(item, retirement.TimeNs); err != nil {
				return err
			}
		}
		if batches[item.Project] == nil {
			batches[item.Project] = &shardpb.HistoryBatch{Epoch: retirement.Epoch, ClockNs: e.shard.RetentionClockNs}
			projects = append(projects, item.Project)
		}
		batches[item.Project].Items = append(batches[item.Project].Items, item)
		return nil
	}
	if head, err = e.drainQueue(queueHistory, e.shard.HistoryQueueHead, 0, addItem); err != nil {
		return 0, err
	}
	for _, project := range projects {
		if err := e.appendBatch(project, batches[project]); err != nil {
			return 0, err
		}
	}
	return head, nil
}

// upgradeItem sets the fields that an item of Format1 lacks. retiredNs may be far in the future.
func (e *execution) upgradeItem(item *shardpb.RetiredItem, retiredNs int64) error {
	item.EndNs = min(retiredNs, e.shard.UpgradedNs)
	inode, err := e.getInode(ids.Inode(item.Inode))
	if err != nil {
		return ignoreReclaimed(err)
	}
	item.Project, item.HistoryBytes = inode.Attributes.Project, int64(inode.Attributes.AllocatedBytes)
	if item.Version == 0 {
		return nil
	}
	replaced, err := e.readVersion(inode, item.Version)
	item.HistoryBytes = int64(blocklist.CountAllocatedBytes(replaced.GetRoot()))
	return err
}

func (e *execution) appendBatch(project uint64, batch *shardpb.HistoryBatch) error {
	history, err := e.readProjectHistory(project)
	if err != nil {
		return err
	}
	countBatch(history, e.index, batch)
	if err := writeRecord(e.batch, e.makeBatchKey(project, e.index), batch); err != nil {
		return err
	}
	return e.writeProjectHistory(history)
}

// countBatch adds the newest batch, which has the log index, to history.
func countBatch(history *namespacepb.ProjectHistory, index uint64, batch *shardpb.HistoryBatch) {
	if history.OldestIndex == 0 {
		setOldestBatch(history, index, batch)
	}
	for _, item := range batch.Items {
		history.Bytes += item.HistoryBytes
	}
	history.ItemCount += int64(len(batch.Items))
}

func setOldestBatch(history *namespacepb.ProjectHistory, index uint64, batch *shardpb.HistoryBatch) {
	history.OldestIndex, history.OldestEpoch, history.OldestClockNs = index, batch.GetEpoch(), batch.GetClockNs()
}

func (e *execution) expireHistory(retentionNs int64) error {
	isExpired := func(clockNs int64) bool { return e.shard.RetentionClockNs-clockNs >= retentionNs }
	visitedCount, keys := 0, e.makeKey(tableProjectHistory).getPrefixRange()
	return scanRecords(e.batch, keys, func(_ key, history *namespacepb.ProjectHistory) error {
		isChanged := history.DiscardedItemCount > 0 && isExpired(history.DiscardedClockNs)
		if isChanged {
			history.DiscardedBytes, history.DiscardedItemCount, history.DiscardedClockNs = 0, 0, 0
		}
		for history.OldestIndex != 0 && isExpired(history.OldestClockNs) {
			if e.result.Reclaim.More = visitedCount >= e.reclaimLimit; e.result.Reclaim.More {
				break
			}
			itemCount, err := e.reclaimOldestBatch(history, func() bool { return true })
			if err != nil {
				return err
			}
			visitedCount, isChanged = visitedCount+itemCount, true
		}
		switch {
		case isChanged:
			return e.writeProjectHistory(history)
		case e.result.Reclaim.More:
			return errStopScan
		default:
			return nil
		}
	})
}

func (e *execution) trimHistory(trim *namespacepb.HistoryTrim) error {
	history, err := e.readProjectHistory(trim.Project)
	exceedsLimit := func() bool {
		if trim.MaxItemCount != nil {
			return history.ItemCount > *trim.MaxItemCount
		}
		return history.Bytes > trim.MaxBytes
	}
	if e.result.Reclaim.History = history; err != nil || history.OldestIndex == 0 || !exceedsLimit() {
		return err
	}
	previousBytes := history.Bytes
	history.DiscardedClockNs = history.OldestClockNs
	itemCount, err := e.reclaimOldestBatch(history, exceedsLimit)
	if err != nil {
		return err
	}
	history.DiscardedItemCount += int64(itemCount)
	history.DiscardedBytes += previousBytes - history.Bytes
	return e.writeProjectHistory(history)
}

// reclaimOldestBatch reclaims items of one batch while shouldContinue returns
// true. It updates history, which the caller writes.
func (e *execution) reclaimOldestBatch(
	history *namespacepb.ProjectHistory, shouldContinue func() bool,
) (itemCount int, err error) {
	batchKey := e.makeBatchKey(history.Project, history.OldestIndex)
	batch, err := readRecord[shardpb.HistoryBatch](e.batch, batchKey)
	if err != nil {
		return 0, err
	}
	if batch == nil {
		return 0, fmt.Errorf("history batch %d of project %d does not exist", history.OldestIndex, history.Project)
	}
	for ; itemCount < len(batch.Items) && shouldContinue(); itemCount++ {
		item := batch.Items[itemCount]
		if err := e.reclaimOrPostpone(item); err != nil {
			return 0, err
		}
		history.Bytes -= item.HistoryBytes
		e.result.Reclaim.FreedBytes += item.HistoryBytes
		history.ItemCount--
		history.CompleteSinceNs = max(history.CompleteSinceNs, item.EndNs)
	}
	if batch.Items = batch.Items[itemCount:]; len(batch.Items) > 0 {
		return itemCount, writeRecord(e.batch, batchKey, batch)
	}
	if err := e.batch.Delete(batchKey, nil); err != nil {
		return 0, err
	}
	setOldestBatch(history, 0, nil)
	laterBatches := keyRange{start: batchKey, end: e.makeBatchKey(history.Project, math.MaxUint64)}
	return itemCount, scanRecords(e.batch, laterBatches, func(k key, next *shardpb.HistoryBatch) error {
		setOldestBatch(history, k.getNumber(len(k)-numberLength), next)
		return errStopScan
	})
}

// reclaimPastState deletes a former entry or former attributes.
func (e *execution) reclaimPastState(item *shardpb.RetiredItem) error {
	if err := e.batch.Delete(e.makeItemKey(item), nil); err != nil || item.EndNs == 0 {
		return err
	}
	inode, err := e.getInode(ids.Inode(item.Inode))
	if err == nil {
		e.markIncomplete(inode, item)
	}
	return ignoreReclaimed(err)
}

// markIncomplete makes reads refuse the instants at which inode needs item.
func (e *execution) markIncomplete(inode *shardpb.InodeRecord, item *shardpb.RetiredItem) {
	if item.EndNs > inode.CompleteSinceNs {
		inode.CompleteSinceNs = item.EndNs
		e.markDirty(inode)
	}
}

func ignoreReclaimed(err error) error {
	if isReclaimed(err) {
		return nil
	}
	return err
}
