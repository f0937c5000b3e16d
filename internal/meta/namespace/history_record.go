package namespace

import (
	"cmp"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/blocklist"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// This file records the states that a mutation ends, so that history_read.go can
// reconstruct any retained instant. Each record has one item in queueHistory.

func (space keyspace) makePastAttributesKey(inode ids.Inode, endNs int64, index uint64) key {
	return space.makeInodeKey(tablePastAttributes, inode).addNumber(uint64(max(endNs, 0))).addNumber(index)
}

// makeItemKey returns the key of the record that item stands for.
func (space keyspace) makeItemKey(item *shardpb.RetiredItem) key {
	switch inode := ids.Inode(item.Inode); {
	case len(item.Name) > 0:
		return space.makeDeletedEntryKey(inode, item.Name, item.Index)
	case item.IsAttributes:
		return space.makePastAttributesKey(inode, item.EndNs, item.Index)
	case item.Version != 0:
		return space.makeVersionKey(inode, item.Version)
	default:
		return space.makeInodeKey(tableInode, inode)
	}
}

// addHistoryItem queues an item of inode for the end of its retention.
func (e *execution) addHistoryItem(inode *shardpb.InodeRecord, item *shardpb.RetiredItem, byteCount uint64) {
	item.Inode = inode.Attributes.Inode
	if e.isAtLeast(version.Format2) {
		item.Project, item.HistoryBytes, item.EndNs = inode.Attributes.Project, int64(byteCount), e.getHistoryTime()
	}
	e.retired[queueHistory] = append(e.retired[queueHistory], item)
}

func (e *execution) retireInode(inode *shardpb.InodeRecord) {
	e.addHistoryItem(inode, &shardpb.RetiredItem{}, inode.Attributes.AllocatedBytes)
}

// getOldEntryRecord returns the record of the name that replace changes, or nil.
func (e *execution) getOldEntryRecord(replace *shardpb.ReplaceEntry) (*shardpb.EntryRecord, error) {
	directory := ids.Inode(replace.Directory)
	for _, loaded := range e.entries {
		if loaded.directory == directory && slices.Equal(loaded.name, replace.Name) {
			return loaded.record, nil
		}
	}
	return e.readEntryRecord(e.makeEntryKey(directory, replace.Name))
}

// retireEntry records the end of the old entry of a committed step, if it has one.
func (e *execution) retireEntry(directory *shardpb.InodeRecord, replace *shardpb.ReplaceEntry) error {
	if replace.OldEntry == nil || !replace.IsDeletion && !e.isAtLeast(version.Format2) {
		return nil
	}
	span := &namespacepb.NameSpan{Entry: replace.OldEntry, EndNs: e.now}
	if e.isAtLeast(version.Format2) {
		span.EndNs, span.Cause, span.Remover = e.getHistoryTime(), getEndCause(replace), replace.Remover
		old, err := e.getOldEntryRecord(replace)
		if err != nil {
			return err
		}
		span.StartNs, span.SourceDirectory = old.GetLinkedNs(), old.GetSourceDirectory()
	}
	item := &shardpb.RetiredItem{Name: replace.Name, Index: e.index}
	e.addHistoryItem(directory, item, 0)
	return writeRecord(e.batch, e.makeItemKey(item), span)
}

func getEndCause(replace *shardpb.ReplaceEntry) namespacepb.EndCause {
	switch {
	case !replace.IsDeletion:
		return namespacepb.EndCause_END_CAUSE_RENAMED
	case replace.NewEntry != nil:
		return namespacepb.EndCause_END_CAUSE_REPLACED
	default:
		return namespacepb.EndCause_END_CAUSE_REMOVED
	}
}

// describeRemover returns nil under Format1.
func (e *execution) describeRemover(remove *namespacepb.Remove) *namespacepb.Remover {
	if !e.isAtLeast(version.Format2) {
		return nil
	}
	sent := remove.Remover
	remover := &namespacepb.Remover{
		Session: uint64(e.session), ProcessId: sent.GetProcessId(), ListingAgeNs: sent.GetListingAgeNs(),
		IsCreator: sent.GetIsCreator(),
	}
	if e.isAtLeast(version.Format3) {
		remover.ListedNs = sent.GetListedNs()
	}
	return remover
}

// retireAttributes records the attributes of inode before the command appends to it
// or changes its permissions. Only a command's first call for an inode has an effect.
func (e *execution) retireAttributes(inode *shardpb.InodeRecord) error {
	current := inode.Attributes
	isRecorded := func(item *shardpb.RetiredItem) bool { return item.IsAttributes && item.Inode == current.Inode }
	if !e.isAtLeast(version.Format2) || slices.ContainsFunc(e.retired[queueHistory], isRecorded) {
		return nil
	}
	item := &shardpb.RetiredItem{IsAttributes: true, Index: e.index}
	e.addHistoryItem(inode, item, 0)
	return writeRecord(e.batch, e.makeItemKey(item), &namespacepb.Attributes{
		Mode: current.Mode, Uid: current.Uid, Gid: current.Gid, Size: current.Size, MtimeNs: current.MtimeNs,
		AccessAcl: current.AccessAcl, DefaultAcl: current.DefaultAcl,
	})
}

// retirePermissions calls retireAttributes if changes sets the mode, the owner or an ACL.
func (e *execution) retirePermissions(inode *shardpb.InodeRecord, changes *namespacepb.AttributeChanges) error {
	if changes.Mode == nil && changes.Uid == nil && changes.Gid == nil &&
		changes.AccessAcl == nil && changes.DefaultAcl == nil {
		return nil
	}
	return e.retireAttributes(inode)
}

// retireNewest retires the newest version of inode before edit replaces it by the
// list root. An append leaves no block list in history, because the old contents
// are a prefix of the new.
func (e *execution) retireNewest(inode *shardpb.InodeRecord, edit versionEdit, root *shardpb.Page) error {
	if err := e.countUnlinkedGrowth(inode, root); err != nil {
		return err
	}
	attributes, replaced := inode.Attributes, inode.Newest
	// An unlinked file keeps the last contents that it had under a name.
	isUpgraded := e.isAtLeast(version.Format2)
	hasHistory := attributes.LinkCount > 0 || isUpgraded && !inode.IsOverwrittenAfterUnlink
	if isUpgraded && attributes.LinkCount == 0 && (replaced == nil || !edit.extendsNewest) {
		inode.IsOverwrittenAfterUnlink = true
	}
	switch {
	case replaced == nil:
		inode.FirstSavedNs = e.getHistoryTime()
		return nil
	case !hasHistory:
		return e.retireTransientVersion(inode, replaced)
	case edit.extendsNewest:
		return cmp.Or(e.retireAttributes(inode), e.retireTransientVersion(inode, replaced))
	}
	replaced.MtimeNs, replaced.IsReplacedAfterUpgrade = attributes.MtimeNs, isUpgraded
	replaced.ReplacedNs = cmp.Or(e.getHistoryTime(), e.now)
	e.addHistoryItem(inode, &shardpb.RetiredItem{Version: replaced.Number}, estimateUnsharedBytes(inode, edit, root))
	return e.writeRetiredVersion(inode, replaced)
}

// countUnlinkedGrowth adds to history the bytes by which the list root enlarges an unlinked file, because
// the inode's own item counts only those at the unlink. That item is older, so a trim frees the bytes
// no later than it subtracts them.
func (e *execution) countUnlinkedGrowth(inode *shardpb.InodeRecord, root *shardpb.Page) error {
	if inode.Attributes.LinkCount > 0 || !e.isAtLeast(version.Format3) {
		return nil
	}
	countedBytes := max(inode.Attributes.AllocatedBytes, inode.MaxUnlinkedBytes)
	inode.MaxUnlinkedBytes = max(countedBytes, blocklist.CountAllocatedBytes(root))
	if inode.MaxUnlinkedBytes == countedBytes {
		return nil
	}
	err := e.retireAttributes(inode)
	items := e.retired[queueHistory]
	items[len(items)-1].HistoryBytes += int64(inode.MaxUnlinkedBytes - countedBytes)
	return err
}

// estimateUnsharedBytes returns the bytes of the newest version of inode that root,
// the result of edit, does not inherit.
func estimateUnsharedBytes(inode *shardpb.InodeRecord, edit versionEdit, root *shardpb.Page) uint64 {
	inheritedBytes := blocklist.CountAllocatedBytes(root)
	inheritedBytes -= min(edit.summary.AddedBytes, inheritedBytes)
	return inode.Attributes.AllocatedBytes - min(inheritedBytes, inode.Attributes.AllocatedBytes)
}
