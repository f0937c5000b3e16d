package namespace

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// beginStep makes the changes of a checked step that precede its transaction's
// decision: intents, higher link and entry counts, and timestamps. Timestamps change now
// because the resolution may come after the operation has returned. intent is
// nil if finishStep follows in the same command. It returns the step's inode.
func (e *execution) beginStep(step *shardpb.Step, intent *shardpb.Transaction) (*shardpb.InodeRecord, error) {
	if create := step.GetCreateInode(); create != nil {
		return e.allocateInode(create)
	}
	inode, err := e.getInode(step.GetInode())
	if err != nil || step.GetCheckOwner() != 0 {
		return inode, err
	}
	e.advanceChangeTime(inode)
	switch action := step.Action.(type) {
	case *shardpb.Step_ReplaceEntry:
		err = e.beginReplaceEntry(inode, action.ReplaceEntry, intent)
	case *shardpb.Step_AddLink:
		err = e.beginLinkChange(inode, 1, intent)
	case *shardpb.Step_RemoveLink:
		if inode.Attributes.LinkCount > 1 && e.isAtLeast(version.Format4) {
			inode.HasRemovedHardLink = true
		}
		err = e.beginLinkChange(inode, -1, intent)
	case *shardpb.Step_MoveDirectory:
		inode.MoveIntent = intent
	case *shardpb.Step_RemoveDirectory:
		inode.RemoveIntent = intent
	case *shardpb.Step_UpdatePartition:
		inode.UpdateIntent = intent
	}
	return inode, err
}

// finishStep completes or reverts what beginStep began on inode.
func (e *execution) finishStep(
	step *shardpb.Step, inode *shardpb.InodeRecord, intent *shardpb.Transaction, isCommitted bool,
) error {
	e.markDirty(inode)
	switch action := step.Action.(type) {
	case *shardpb.Step_ReplaceEntry:
		return e.finishReplaceEntry(inode, action.ReplaceEntry, intent, isCommitted)
	case *shardpb.Step_CreateInode:
		if !isCommitted {
			return e.setLinkCount(inode, 0)
		}
	case *shardpb.Step_AddLink:
		return e.finishLinkChange(inode, 1, intent, isCommitted)
	case *shardpb.Step_RemoveLink:
		return e.finishLinkChange(inode, -1, intent, isCommitted)
	case *shardpb.Step_MoveDirectory:
		if inode.MoveIntent = nil; isCommitted {
			inode.Parent = action.MoveDirectory.NewParent
			inode.MoveCount++
		}
	case *shardpb.Step_RemoveDirectory:
		if inode.RemoveIntent = nil; isCommitted {
			return e.setLinkCount(inode, 0)
		}
	case *shardpb.Step_UpdatePartition:
		if inode.UpdateIntent = nil; isCommitted {
			applyPartitionUpdate(inode.Attributes, action.UpdatePartition)
		}
	}
	return nil
}

// predictState returns the state of a begun step's inode, as if its transaction had committed.
func (e *execution) predictState(step *shardpb.Step, inode *shardpb.InodeRecord) *namespacepb.InodeState {
	state := e.copyState(inode)
	state.Attributes.LinkCount -= uint32(len(inode.UnlinkIntents))
	switch action := step.Action.(type) {
	case *shardpb.Step_MoveDirectory:
		state.Parent = action.MoveDirectory.NewParent
	case *shardpb.Step_RemoveDirectory:
		state.Attributes.LinkCount = 0
	}
	return state
}

func (e *execution) getNextCounter(slot *shardpb.SlotRecord) uint64 {
	return max(slot.LastCounter, e.shard.InodeCounterFloor) + 1
}

func (e *execution) allocateInode(create *shardpb.CreateInode) (*shardpb.InodeRecord, error) {
	slot, err := e.getSlotForUpdate(ids.Slot(create.Slot))
	if err != nil {
		return nil, err
	}
	slot.LastCounter = e.getNextCounter(slot)
	number := ids.MakeInode(ids.Slot(create.Slot), slot.LastCounter)
	if err := e.insertInode(number, create); err != nil {
		return nil, err
	}
	return e.getInode(number)
}

func (e *execution) insertInode(number ids.Inode, create *shardpb.CreateInode) error {
	inode := &shardpb.InodeRecord{
		Attributes: &namespacepb.Attributes{
			Inode: uint64(number), Mode: create.Mode, Uid: create.Uid, Gid: create.Gid,
			Device: create.Device, LinkCount: 1,
			Project: create.Project, Size: uint64(len(create.SymlinkTarget)),
			AtimeNs: e.now, MtimeNs: e.now, CtimeNs: e.now,
			AccessAcl: create.AccessAcl, DefaultAcl: create.DefaultAcl,
		},
		SymlinkTarget: create.SymlinkTarget, Parent: create.Parent, Depth: create.Depth,
	}
	if create.PartitionOf != 0 {
		// A split changes no timestamp of its directory.
		inode.Attributes.PartitionOf, inode.Attributes.MtimeNs, inode.Attributes.CtimeNs = create.PartitionOf, 0, 0
	}
	e.machine.inodes.set(number, inode)
	e.markDirty(inode)
	if inode.Attributes.IsDirectory() {
		inode.Attributes.LinkCount++
	}
	return e.addUsage(inode, 0, 1)
}

func (e *execution) beginReplaceEntry(
	directory *shardpb.InodeRecord, replace *shardpb.ReplaceEntry, intent *shardpb.Transaction,
) error {
	e.machine.entryChanges.recordChange(replace.Directory, replace.Name)
	if replace.NewEntry != nil {
		e.result.Placements = append(e.result.Placements, replace)
	}
	if !e.keepsTimestamps {
		directory.Attributes.MtimeNs = directory.Attributes.CtimeNs
		e.countEntryChanges(directory.Attributes, 1)
	}
	if moved := ids.Inode(replace.OldEntry.GetInode()); moved != 0 && !replace.IsDeletion && e.IsLocal(moved) {
		inode, err := e.getInode(moved)
		if err != nil {
			return err
		}
		e.advanceChangeTime(inode)
	}
	entryKey := e.makeEntryKey(getNumber(directory), replace.Name)
	if replace.OldEntry == nil {
		e.machine.names.add(entryKey, directory.EntryCount == 0)
		directory.EntryCount++
		if err := e.recordTemporaryName(directory, replace); err != nil {
			return err
		}
	}
	if intent != nil {
		if err := e.rewriteOldEntry(entryKey, replace, intent); err != nil {
			return err
		}
	}
	return e.beginLinkChange(directory, getLinkDelta(replace), intent)
}

func (e *execution) finishReplaceEntry(
	directory *shardpb.InodeRecord, replace *shardpb.ReplaceEntry, intent *shardpb.Transaction, isCommitted bool,
) error {
	if err := e.finishLinkChange(directory, getLinkDelta(replace), intent, isCommitted); err != nil {
		return err
	}
	if isCommitted && replace.TransfersLink {
		directory.Attributes.TransferredLinkCount += uint32(getLinkDelta(replace))
	}
	e.logEntryChange(replace, intent, isCommitted)
	entryKey, entry := e.makeEntryKey(getNumber(directory), replace.Name), replace.NewEntry
	if !isCommitted {
		entry = replace.OldEntry
	} else if err := e.retireEntry(directory, replace); err != nil {
		return err
	}
	if entry == nil || isCommitted && replace.OldEntry != nil {
		if err := e.forgetTemporaryName(replace); err != nil {
			return err
		}
	}
	if entry == nil {
		directory.EntryCount--
		return e.deleteCachedRecord(entryKey)
	}
	if !isCommitted {
		return e.rewriteOldEntry(entryKey, replace, nil)
	}
	return e.writeCachedRecord(entryKey, &shardpb.EntryRecord{
		Entry: entry, LinkedNs: e.getHistoryTime(), SourceDirectory: replace.SourceDirectory, IsCopy: replace.IsCopy,
	})
}

// rewriteOldEntry sets or clears the intent of the entry that replace changes.
func (e *execution) rewriteOldEntry(entryKey key, replace *shardpb.ReplaceEntry, intent *shardpb.Transaction) error {
	old, err := e.getOldEntryRecord(replace)
	if err != nil {
		return err
	}
	return e.writeCachedRecord(entryKey, &shardpb.EntryRecord{
		Entry: replace.OldEntry, Intent: intent, LinkedNs: old.GetLinkedNs(), SourceDirectory: old.GetSourceDirectory(),
		IsCopy: old.GetIsCopy(),
	})
}

// getLinkIntents returns the inode's list of pending changes in the direction of delta.
func getLinkIntents(inode *shardpb.InodeRecord, delta int) *[]*shardpb.Transaction {
	if delta > 0 {
		return &inode.LinkIntents
	}
	return &inode.UnlinkIntents
}

// beginLinkChange applies an increment, and only announces a decrement.
func (e *execution) beginLinkChange(inode *shardpb.InodeRecord, delta int, intent *shardpb.Transaction) error {
	if intents := getLinkIntents(inode, delta); delta != 0 && intent != nil {
		*intents = append(*intents, intent)
	}
	if delta > 0 {
		return e.setLinkCount(inode, inode.Attributes.LinkCount+1)
	}
	return nil
}

// finishLinkChange reverts an aborted increment, or applies a committed decrement.
func (e *execution) finishLinkChange(
	inode *shardpb.InodeRecord, delta int, intent *shardpb.Transaction, isCommitted bool,
) error {
	if intents := getLinkIntents(inode, delta); delta != 0 && intent != nil {
		if index := slices.IndexFunc(*intents, intent.EqualVT); index >= 0 {
			*intents = slices.Delete(*intents, index, index+1)
		}
	}
	if (delta < 0 && isCommitted) || (delta > 0 && !isCommitted) {
		return e.setLinkCount(inode, inode.Attributes.LinkCount-1)
	}
	return nil
}

// setLinkCount retires the inode if linkCount is 0. Only a repair links it again.
func (e *execution) setLinkCount(inode *shardpb.InodeRecord, linkCount uint32) error {
	if inode.Attributes.LinkCount == 0 && e.isAtLeast(version.Format4) {
		return nil // A decider that has lost its commit aborts the creation of an inode that was already in use.
	}
	if inode.Attributes.LinkCount = linkCount; linkCount > 0 {
		return nil
	}
	e.retireInode(inode)
	return e.addUsage(inode, -getLinkedBytes(inode), -1)
}
