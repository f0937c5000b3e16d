package namespace

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// This file has the log entries of the source of a split. Package shardsplit has the protocol.

// ErrHasIntents is the result of a freeze of a shard that takes part in a transaction (N9).
var ErrHasIntents = fserr.New(fserr.Conflict, "the shard has an unresolved transaction")

// CheckServing fails with the kind Unavailable unless shard, which may be nil, serves under freezeCount.
func CheckServing(shard *shardpb.ShardRecord, freezeCount uint64) error {
	switch {
	case shard == nil:
		return fserr.New(fserr.Unavailable, "the shard is not initialized")
	case shard.IsFrozen() || shard.FreezeCount != freezeCount:
		return fserr.New(fserr.Unavailable, "the shard was frozen for its split")
	}
	return nil
}

// CheckOwnership fails with the kind Unavailable if a split has moved the slot of inode away from shard (N8).
func CheckOwnership(shard *shardpb.ShardRecord, inode ids.Inode) error {
	if shard.GetFreezeCount() > 0 && !shard.OwnsSlot(inode.Slot()) {
		return fserr.New(fserr.Unavailable, "a split has moved inode %d to another shard", inode)
	}
	return nil
}

// checkPruned refuses a search that would find the retired items of other shards.
func (r Reader) checkPruned() error {
	if len(r.shard.GetPruneCursor()) > 0 {
		return fserr.New(fserr.Unavailable, "the shard is removing the history that its split has moved")
	}
	return nil
}

// hasMovedStep reports whether the coordinator of steps has a cluster map from before a split.
func (e *execution) hasMovedStep(steps []*shardpb.Step) bool {
	return slices.ContainsFunc(steps, func(step *shardpb.Step) bool {
		return CheckOwnership(e.shard, ids.MakeInode(step.GetSlot(), 1)) != nil
	})
}

// CheckSplittable returns the reason why shard cannot be frozen at timeNs, apart from its intents.
func CheckSplittable(shard *shardpb.ShardRecord, timeNs int64) error {
	isRunning := func(change *namespacepb.ProjectChange) bool { return change.ExpiryNs >= timeNs }
	switch {
	case version.Format(shard.GetFormatVersion()) < version.Format7:
		return fserr.New(fserr.Conflict, "the shard has format %d, expected at least 7", shard.GetFormatVersion())
	case shard.IsUnderRepair:
		return fserr.New(fserr.Conflict, "the shard is under repair")
	case slices.ContainsFunc(shard.ProjectChanges, isRunning):
		return fserr.New(fserr.Conflict, "a quota command is changing the project of a tree")
	}
	return nil
}

func (e *execution) executeSplitStep(command *shardpb.SplitCommand) error {
	switch step := command.Step.(type) {
	case *shardpb.SplitCommand_Import:
		return e.importKeys(step.Import)
	case *shardpb.SplitCommand_Begin:
		return e.beginSplit(step.Begin)
	case *shardpb.SplitCommand_Prune:
		return e.pruneRetiredItems()
	}
	split := e.shard.GetSplit()
	if split == nil || split.Attempt != command.Attempt {
		return fserr.New(fserr.Conflict, "attempt %d at a split has ended", command.Attempt)
	}
	switch step := command.Step.(type) {
	case *shardpb.SplitCommand_Freeze:
		return e.freezeShard()
	case *shardpb.SplitCommand_Prepare:
		if !e.shard.IsFrozen() {
			return fserr.New(fserr.Conflict, "the shard is not frozen")
		}
		return e.updateShard(func(shard *shardpb.ShardRecord) {
			shard.Split.IsPrepared, shard.Split.MovedUsage = true, step.Prepare.GetQuotas()
			if e.isAtLeast(version.Format8) {
				shard.Split.TargetGeneration = step.Prepare.GetTargetGeneration()
			}
		})
	case *shardpb.SplitCommand_Abort:
		if split.IsPrepared {
			return fserr.New(fserr.Conflict, "the split is prepared")
		}
		return e.updateShard(func(shard *shardpb.ShardRecord) { shard.Split = nil })
	case *shardpb.SplitCommand_Finish:
		if !split.IsPrepared {
			return fserr.New(fserr.Conflict, "the split is not prepared")
		}
		return e.finishSplit(split)
	default:
		return fmt.Errorf("unknown step %T of a split", step)
	}
}

func (e *execution) beginSplit(plan *shardpb.SourceSplit) error {
	if err := CheckSplittable(e.shard, e.now); err != nil {
		return err
	}
	if e.shard.IsFrozen() || len(e.shard.PruneCursor) > 0 {
		return fserr.New(fserr.Conflict, "the previous split of the shard has not ended")
	}
	// A leader with an old cluster map may still find a split there that has finished.
	for slot := range ids.Slot(ids.SlotCount) {
		if plan.MovesSlot(slot) && !e.shard.OwnsSlot(slot) {
			return fserr.New(fserr.Conflict, "the shard does not own slot %d", slot)
		}
	}
	e.result.SplitAttempt = e.index
	return e.updateShard(func(shard *shardpb.ShardRecord) {
		shard.Split = &shardpb.SourceSplit{Target: plan.Target, SlotBitmap: plan.SlotBitmap, Attempt: e.index}
	})
}

// freezeShard also ends the generation, so that no transaction which began earlier can commit (N9).
func (e *execution) freezeShard() error {
	if err := CheckSplittable(e.shard, e.now); err != nil || e.shard.IsFrozen() {
		return err
	}
	if len(e.machine.mu.intents) > 0 {
		return ErrHasIntents
	}
	return e.updateShard(func(shard *shardpb.ShardRecord) {
		shard.Split.FreezeIndex = e.index
		shard.FreezeCount++
		shard.Generation++
	})
}

func (e *execution) finishSplit(split *shardpb.SourceSplit) error {
	keepsSlot := func(slot ids.Slot) bool { return e.shard.OwnsSlot(slot) && !split.MovesSlot(slot) }
	err := errors.Join(e.deleteSlots(keepsSlot), e.divideQuotas(split.MovedUsage, false))
	if err != nil {
		return err
	}
	return e.resumeWithSlots(shardpb.MakeSlotBitmap(keepsSlot))
}

// resumeWithSlots is the last change of the entries that complete a split. They bypass the machine's caches.
func (e *execution) resumeWithSlots(slotBitmap []byte) error {
	shard := e.shard.CloneVT()
	shard.SlotBitmap, shard.Split, shard.PruneCursor = slotBitmap, nil, []byte{byte(tableRetirement)}
	if err := writeRecord(e.batch, e.makeKey(tableShard), shard); err != nil {
		return err
	}
	return e.machine.Load(e.batch)
}

// deleteSlots takes one range tombstone for each table and slot with keys, so its time does not depend on their number.
func (e *execution) deleteSlots(keepsSlot func(ids.Slot) bool) error {
	var ranges []keyRange
	for _, t := range slotTables {
		for slot := ids.Slot(0); slot < ids.SlotCount; slot++ {
			remaining := keyRange{e.makeSlotKey(t, slot), e.makeSlotKey(t, ids.SlotCount)}
			slot = ids.SlotCount
			err := scanValues(e.batch, remaining, func(k key, _ []byte) error {
				if slot, _ = k.getSlot(); !keepsSlot(slot) {
					ranges = append(ranges, keyRange{e.makeSlotKey(t, slot), e.makeSlotKey(t, slot+1)})
				}
				return errStopScan
			})
			if err != nil {
				return err
			}
		}
	}
	err := scanValues(e.batch, e.makeKey(tableSession).getPrefixRange(), func(row key, _ []byte) error {
		if slot, hasSlot := row.getSlot(); hasSlot && !keepsSlot(slot) {
			return e.batch.Delete(row, nil)
		}
		return nil
	})
	for _, keys := range ranges {
		err = errors.Join(err, e.batch.DeleteRange(keys.start, keys.end, nil))
	}
	return err
}

// divideQuotas counts the usage of the other shard as remote, so that the limits hold before its first report.
func (e *execution) divideQuotas(movedUsage []*namespacepb.Quota, isTarget bool) error {
	moved := make(map[uint64]*namespacepb.Usage)
	for _, quota := range movedUsage {
		moved[quota.Project] = quota.LocalUsage
	}
	return scanRecords(e.batch, e.makeKey(tableQuota).getPrefixRange(), func(_ key, quota *namespacepb.Quota) error {
		local := &namespacepb.Usage{Bytes: moved[quota.Project].GetBytes(), Inodes: moved[quota.Project].GetInodes()}
		if isTarget {
			quota.FormerLimit = nil
		} else {
			local.Bytes = quota.LocalUsage.GetBytes() - local.Bytes
			local.Inodes = quota.LocalUsage.GetInodes() - local.Inodes
		}
		setLocalUsage(quota, local)
		return e.writeQuota(quota)
	})
}

// pruneRetiredItems visits the queues before the batches, because items move in that direction.
func (e *execution) pruneRetiredItems() error {
	if len(e.shard.GetPruneCursor()) == 0 {
		return nil
	}
	cursor, err := e.removeRetiredItems(e.shard.PruneCursor, func(item *shardpb.RetiredItem) (bool, error) {
		return !e.IsLocal(ids.Inode(item.Inode)), nil
	})
	if err != nil {
		return err
	}
	return e.updateShard(func(shard *shardpb.ShardRecord) { shard.PruneCursor = cursor })
}
