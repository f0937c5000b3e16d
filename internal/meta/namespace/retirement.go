package namespace

import (
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/blocklist"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// queue names a FIFO of retired items. Its records are keyed by log index, so
// their epochs never decrease.
type queue byte

const (
	// queueTransient has what only open handles can need: drafts, versions that
	// their successor extends, and items that were held when they fell due.
	queueTransient queue = iota
	// queueHistory has what is also retained for history and restore.
	queueHistory
	queueCount
)

const (
	// minReclaimItems and maxReclaimItems bound how long one Reclaim command delays an idle and a busy shard's log.
	minReclaimItems = 256
	maxReclaimItems = 1 << 15
	// reclaimItemsPerEntry exceeds the work that a mutation causes: up to three items, which each pass two queues.
	reclaimItemsPerEntry = 8
	// maxReclaimBytes bounds, from Format8, the queue records that one Reclaim command merges into one record.
	maxReclaimBytes = 1 << 20
)

// getReclaimLimit returns the number of items after which request stops at each queue. It grows with the entries that
// the shard has logged since the previous request, so that reclaiming outruns the callers that delete.
func (e *execution) getReclaimLimit(request *namespacepb.ReclaimRequest) int {
	if request.PreviousLogIndex == 0 || request.PreviousLogIndex > e.index || !e.isAtLeast(version.Format5) {
		return minReclaimItems
	}
	return int(min(max((e.index-request.PreviousLogIndex)*reclaimItemsPerEntry, minReclaimItems), maxReclaimItems))
}

// retireTransientVersion keeps a version only for the handles that have it open.
func (e *execution) retireTransientVersion(inode *shardpb.InodeRecord, retired *shardpb.VersionRecord) error {
	item := &shardpb.RetiredItem{Inode: inode.Attributes.Inode, Version: retired.Number}
	e.retired[queueTransient] = append(e.retired[queueTransient], item)
	return e.writeRetiredVersion(inode, retired)
}

func (e *execution) writeRetiredVersion(inode *shardpb.InodeRecord, retired *shardpb.VersionRecord) error {
	inode.RetiredVersionCount++
	return writeRecord(e.batch, e.makeVersionKey(getNumber(inode), retired.Number), retired)
}

func (e *execution) makeQueueKey(q queue) key {
	return e.makeKey(tableRetirement).addBytes(byte(q))
}

func (e *execution) flushRetirements() error {
	for q, items := range e.retired {
		if len(items) == 0 {
			continue
		}
		retirement := &shardpb.RetirementRecord{Epoch: e.shard.Epoch, TimeNs: e.now, Items: items}
		if err := writeRecord(e.batch, e.makeQueueKey(queue(q)).addNumber(e.index), retirement); err != nil {
			return err
		}
	}
	return nil
}

func (e *execution) advanceEpoch(request *namespacepb.AdvanceEpochRequest) error {
	return e.updateShard(func(shard *shardpb.ShardRecord) {
		shard.Fence = max(shard.Fence, request.Fence)
		shard.Epoch = max(shard.Epoch, request.Epoch, shard.Fence)
		if e.isAtLeast(version.Format3) {
			shard.ProjectGeneration = max(shard.ProjectGeneration, request.ProjectGeneration)
			shard.InodeCounterFloor = max(shard.InodeCounterFloor, request.InodeCounterFloor)
		}
	})
}

// reclaim deletes items that retired at an epoch below the fence (G3). Any
// session that could have opened one has since closed it or recorded a hold.
func (e *execution) reclaim(request *namespacepb.ReclaimRequest) error {
	e.result.Reclaim, e.reclaimLimit = &namespacepb.ReclaimResponse{LogIndex: e.index}, e.getReclaimLimit(request)
	if request.Trim != nil && e.isAtLeast(version.Format2) {
		return e.trimHistory(request.Trim)
	}
	transientHead, err := e.reclaimQueue(queueTransient, e.shard.TransientQueueHead, 0)
	if err != nil {
		return err
	}
	historyHead := e.shard.HistoryQueueHead
	// An inode outlives its versions, so the queue that has no inodes drains first.
	switch {
	case e.result.Reclaim.More:
	case e.isAtLeast(version.Format2):
		historyHead, err = e.reclaimHistory(request)
	default:
		historyHead, err = e.reclaimQueue(queueHistory, historyHead, request.RetentionNs)
	}
	if err != nil {
		return err
	}
	return e.updateShard(func(shard *shardpb.ShardRecord) {
		shard.TransientQueueHead, shard.HistoryQueueHead = transientHead, historyHead
	})
}

// reclaimQueue returns the queue's new head.
func (e *execution) reclaimQueue(q queue, head uint64, retentionNs int64) (uint64, error) {
	return e.drainQueue(q, head, retentionNs, func(_ *shardpb.RetirementRecord, item *shardpb.RetiredItem) error {
		return e.reclaimOrPostpone(item)
	})
}

// drainQueue removes a bounded number of the items that retired below the fence
// and at least retentionNs ago, passes them to consume, and returns the new head.
func (e *execution) drainQueue(
	q queue, head uint64, retentionNs int64, consume func(*shardpb.RetirementRecord, *shardpb.RetiredItem) error,
) (uint64, error) {
	records := e.makeQueueKey(q).getPrefixRange()
	records.start = records.start.addNumber(head)
	visitedCount, visitedBytes := 0, 0
	err := scanRecords(e.batch, records, func(k key, retirement *shardpb.RetirementRecord) error {
		if retirement.Epoch >= e.shard.Fence || (retentionNs > 0 && e.now-retirement.TimeNs < retentionNs) {
			return errStopScan
		}
		if visitedCount >= e.reclaimLimit || visitedBytes >= maxReclaimBytes && e.isAtLeast(version.Format8) {
			e.result.Reclaim.More = true
			return errStopScan
		}
		for _, item := range retirement.Items {
			if err := consume(retirement, item); err != nil {
				return err
			}
		}
		visitedCount, visitedBytes = visitedCount+len(retirement.Items), visitedBytes+retirement.SizeVT()
		head = k.getNumber(len(k)-numberLength) + 1
		return e.batch.Delete(k, nil)
	})
	return head, err
}

// reclaimOrPostpone reclaims item, or queues it for the next cycle if it is in use.
func (e *execution) reclaimOrPostpone(item *shardpb.RetiredItem) error {
	isInUse, err := e.reclaimItem(item)
	if isInUse {
		e.retired[queueTransient] = append(e.retired[queueTransient], item)
	} else {
		e.result.Reclaim.ReclaimedCount++
	}
	return err
}

func (e *execution) reclaimItem(item *shardpb.RetiredItem) (isInUse bool, err error) {
	if CheckOwnership(e.shard, ids.Inode(item.Inode)) != nil {
		return false, nil // The other shard of a split has the item too.
	}
	if len(item.Name) > 0 || item.IsAttributes {
		return false, e.reclaimPastState(item)
	}
	inode, err := e.getInode(ids.Inode(item.Inode))
	switch {
	case err != nil:
		return false, err
	case item.Version != 0:
		e.markIncomplete(inode, item)
		return e.reclaimVersion(inode, item.Version)
	case inode.VoidRetirementCount > 0:
		inode.VoidRetirementCount--
		e.markDirty(inode)
		return false, nil
	case inode.HoldCount > 0 || inode.RetiredVersionCount > 0:
		return true, nil
	default:
		return false, e.reclaimInode(inode)
	}
}

func (e *execution) reclaimVersion(inode *shardpb.InodeRecord, number uint64) (isHeld bool, err error) {
	if isHeld, err = e.isVersionHeld(inode, number); err != nil || isHeld {
		return isHeld, err
	}
	version, err := e.readVersion(inode, number)
	if err != nil {
		return false, err
	}
	if err := e.releaseBlockList(inode, version); err != nil {
		return false, err
	}
	inode.RetiredVersionCount--
	e.markDirty(inode)
	return false, e.batch.Delete(e.makeVersionKey(getNumber(inode), number), nil)
}

func (e *execution) reclaimInode(inode *shardpb.InodeRecord) error {
	if err := e.releaseBlockList(inode, inode.Newest); err != nil {
		return err
	}
	if inode.Attributes.XattrCount > 0 {
		if err := deleteRange(e.batch, e.makeInodeKey(tableXattr, getNumber(inode)).getPrefixRange()); err != nil {
			return err
		}
	}
	if inode.Attributes.IsSplit() {
		if err := e.batch.Delete(e.makeInodeKey(tablePartitionLayout, getNumber(inode)), nil); err != nil {
			return err
		}
	}
	return e.deleteInode(inode)
}

func (e *execution) releaseBlockList(inode *shardpb.InodeRecord, version *shardpb.VersionRecord) error {
	return blocklist.Release(&pageStore{pageReader: e.newPageReader(getNumber(inode)), batch: e.batch},
		version.GetRoot())
}
