package namespace

import (
	"fmt"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// This file has a shard's part of the repair that package treerepair plans.

// checkNotUnderRepair refuses the commands that would outdate the scans of a repair. Intents can still be resolved.
func (e *execution) checkNotUnderRepair(command *shardpb.Command) error {
	if e.shard.IsUnderRepair &&
		(command.GetMutation() != nil || command.GetReclaim() != nil || len(command.GetPrepare().GetSteps()) > 0) {
		return fserr.New(fserr.Unavailable, "shard %d is under repair after the loss of a disk", e.machine.group)
	}
	return nil
}

func (e *execution) repairStructure(request *shardpb.RepairStructureRequest) error {
	switch last := e.shard.RepairSequence; {
	case request.Sequence == last:
		return nil
	case request.Sequence < last, len(request.Edits) > 0 && !e.shard.IsUnderRepair:
		return fserr.New(fserr.Conflict, "repair sequence %d cannot follow sequence %d", request.Sequence, last)
	}
	for _, edit := range request.Edits {
		if err := e.applyStructureEdit(edit); err != nil {
			return err
		}
	}
	return e.updateShard(func(shard *shardpb.ShardRecord) {
		shard.RepairSequence, shard.IsUnderRepair = request.Sequence, !request.IsComplete
	})
}

func (e *execution) applyStructureEdit(edit *shardpb.StructureEdit) error {
	if create := edit.GetCreateInode(); create != nil {
		return e.insertInode(ids.Inode(edit.Inode), create)
	}
	inode, err := e.getInode(ids.Inode(edit.Inode))
	if err != nil {
		return err
	}
	if edit.GetRemoveSeal() {
		inode.SealManifest = nil
		e.setSealMark(inode, nil)
		return nil
	}
	e.advanceChangeTime(inode)
	switch action := edit.Action.(type) {
	case *shardpb.StructureEdit_SetLinks:
		return e.repairLinks(inode, action.SetLinks)
	case *shardpb.StructureEdit_UpdatePartition:
		applyPartitionUpdate(inode.Attributes, action.UpdatePartition)
		return nil
	case *shardpb.StructureEdit_SetEntry:
		return e.repairEntry(inode, action.SetEntry)
	default:
		return fmt.Errorf("unknown structure edit %T", action)
	}
}

func (e *execution) repairLinks(inode *shardpb.InodeRecord, links *shardpb.InodeLinks) error {
	inode.Parent, inode.Attributes.TransferredLinkCount = links.Parent, links.TransferredLinkCount
	if inode.Attributes.LinkCount > 0 || links.LinkCount == 0 {
		return e.setLinkCount(inode, links.LinkCount)
	}
	inode.Attributes.LinkCount, inode.IsOverwrittenAfterUnlink, inode.MaxUnlinkedBytes = links.LinkCount, false, 0
	inode.VoidRetirementCount++
	return e.addUsage(inode, getLinkedBytes(inode), 1)
}

func (e *execution) repairEntry(directory *shardpb.InodeRecord, set *shardpb.SetEntry) error {
	old, err := e.readEntryRecord(e.makeEntryKey(getNumber(directory), set.Name))
	if err != nil || old.GetEntry().EqualVT(set.Entry) {
		return err
	}
	replace := &shardpb.ReplaceEntry{
		Directory: directory.Attributes.Inode, Name: set.Name, OldEntry: old.GetEntry(), NewEntry: set.Entry,
	}
	linkCount := directory.Attributes.LinkCount
	defer func() { directory.Attributes.LinkCount = linkCount }()
	// A deletion does not touch the old inode, which may not exist. History records a rename, which has
	// nothing to restore.
	deletion := replace.CloneVT()
	deletion.IsDeletion = true
	if err := e.beginReplaceEntry(directory, deletion, nil); err != nil {
		return err
	}
	return e.finishReplaceEntry(directory, replace, nil, true)
}

// ScanNameSpans implements the call of that name.
func (r Reader) ScanNameSpans(request *shardpb.ScanNameSpansRequest) (_ *shardpb.ScanNameSpansResponse, err error) {
	response := &shardpb.ScanNameSpansResponse{}
	addSpan := func(entryKey key, span *namespacepb.NameSpan) {
		span.Name = slices.Clone(entryKey[inodeKeyLength:])
		scanned := &shardpb.ScannedNameSpan{Directory: uint64(entryKey.getInode()), Span: span}
		response.Spans = append(response.Spans, scanned)
	}
	if request.SelectsFormerEntries {
		response.Cursor, err = scanPage(r.database, r.makeKey(tableDeletedEntry), request.Cursor,
			func(k key, span *namespacepb.NameSpan) { addSpan(k[:len(k)-numberLength-1], span) })
		return response, err
	}
	response.Cursor, err = scanPage(r.database, r.makeKey(tableEntry), request.Cursor,
		func(k key, stored *shardpb.EntryRecord) {
			addSpan(k, &namespacepb.NameSpan{
				Entry: stored.Entry, StartNs: stored.LinkedNs, SourceDirectory: stored.SourceDirectory,
			})
		})
	return response, err
}
