package namespace

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// ErrUnresolvedIntent means that a shard cannot be divided, because a transaction names it as a participant.
var ErrUnresolvedIntent = errors.New("the shard has an unresolved transaction")

// Division describes how the slots of one shard go to several. Its keys have no group prefix.
type Division struct {
	// Source keeps its id, and some of its slots. Targets includes it.
	Source  ids.GroupID
	Targets []ids.GroupID
	// GetTarget returns the new shard of any slot.
	GetTarget func(ids.Slot) ids.GroupID
	// Emit receives each record of the targets. Key and value are not modified afterwards.
	Emit func(target ids.GroupID, key, value []byte)
}

// Divider computes the records of the targets of a Division.
type Divider struct {
	Division
	// usages and histories total the records that precede tableQuota and tableProjectHistory.
	usages    map[targetProject]*namespacepb.Usage
	histories map[targetProject]*namespacepb.ProjectHistory
}

type targetProject struct {
	target  ids.GroupID
	project uint64
}

// NewDivider returns a Divider that has seen no record.
func NewDivider(division Division) *Divider {
	return &Divider{
		Division: division, usages: make(map[targetProject]*namespacepb.Usage),
		histories: make(map[targetProject]*namespacepb.ProjectHistory),
	}
}

func (d *Divider) addPrefix(suffix []byte) key {
	return slices.Concat(statestore.GetKeyPrefix(d.Source), suffix)
}

// DivideRecord must receive all records of the source, in key order.
func (d *Divider) DivideRecord(suffix, value []byte) error {
	k := d.addPrefix(suffix)
	if slot, hasSlot := k.getSlot(); hasSlot {
		return d.divideSlotRecord(d.GetTarget(slot), suffix, value)
	}
	switch k.getTable() {
	case TableBackup, tableSession, tableHistoryClock, tableEndedSessions:
		for _, target := range d.Targets {
			d.Emit(target, suffix, value)
		}
	case TableBackupMarks, tableDecision, tableMove: // Any shard's marks protect a block, and the rest is asked here.
		d.Emit(d.Source, suffix, value)
	case tableIntent:
		return ErrUnresolvedIntent
	case tableRetirement:
		return divideMessage(d, suffix, value, func(target ids.GroupID, record *shardpb.RetirementRecord) bool {
			record.Items = d.selectItems(target, record.Items)
			return len(record.Items) > 0
		})
	case tableHistoryBatch:
		return divideMessage(d, suffix, value, func(target ids.GroupID, batch *shardpb.HistoryBatch) bool {
			return d.selectBatch(target, k, batch)
		})
	case tableProjectHistory:
		return divideMessage(d, suffix, value, d.selectProjectHistory)
	case tableQuota:
		return divideMessage(d, suffix, value, d.selectQuota)
	case tableShard:
		return divideMessage(d, suffix, value, func(target ids.GroupID, shard *shardpb.ShardRecord) bool {
			shard.SlotBitmap = shardpb.MakeSlotBitmap(func(slot ids.Slot) bool { return d.GetTarget(slot) == target })
			return true
		})
	default:
		return fmt.Errorf("table %q has no rule for its division", k.getTable())
	}
	return nil
}

// divideMessage lets selectPart edit a copy of a record for each target, and emits those for which it returns true.
func divideMessage[Record any, Pointer interface {
	*Record
	UnmarshalVT([]byte) error
	MarshalVT() ([]byte, error)
}](d *Divider, suffix, value []byte, selectPart func(ids.GroupID, Pointer) bool) error {
	for _, target := range d.Targets {
		record := Pointer(new(Record))
		if err := record.UnmarshalVT(value); err != nil {
			return err
		}
		if !selectPart(target, record) {
			continue
		}
		part, err := record.MarshalVT()
		if err != nil {
			return err
		}
		d.Emit(target, suffix, part)
	}
	return nil
}

func (d *Divider) divideSlotRecord(target ids.GroupID, suffix, value []byte) error {
	if table(suffix[0]) == tableInode {
		inode := new(shardpb.InodeRecord)
		if err := inode.UnmarshalVT(value); err != nil {
			return err
		}
		if id := (targetProject{target, inode.GetAttributes().GetProject()}); id.project != 0 {
			d.usages[id] = addCountedUsage(d.usages[id], inode, 1)
		}
	}
	d.Emit(target, suffix, value)
	return nil
}

// addCountedUsage adds sign times the usage of inode to usage, which may be nil.
func addCountedUsage(usage *namespacepb.Usage, inode *shardpb.InodeRecord, sign int64) *namespacepb.Usage {
	if usage = cmp.Or(usage, new(namespacepb.Usage)); inode.Attributes.PartitionOf == 0 {
		byteCount, inodeCount := getCountedUsage(inode)
		usage.Bytes, usage.Inodes = usage.Bytes+sign*byteCount, usage.Inodes+sign*inodeCount
	}
	return usage
}

// setLocalUsage counts the rest of the former local usage as remote.
func setLocalUsage(quota *namespacepb.Quota, local *namespacepb.Usage) {
	quota.RemoteUsage = &namespacepb.Usage{
		Bytes:  quota.RemoteUsage.GetBytes() + quota.LocalUsage.GetBytes() - local.Bytes,
		Inodes: quota.RemoteUsage.GetInodes() + quota.LocalUsage.GetInodes() - local.Inodes,
	}
	quota.LocalUsage = local
}

func (d *Divider) selectItems(target ids.GroupID, items []*shardpb.RetiredItem) []*shardpb.RetiredItem {
	return slices.DeleteFunc(items, func(item *shardpb.RetiredItem) bool {
		return d.GetTarget(ids.Inode(item.Inode).Slot()) != target
	})
}

func (d *Divider) selectBatch(target ids.GroupID, batchKey key, batch *shardpb.HistoryBatch) bool {
	if batch.Items = d.selectItems(target, batch.Items); len(batch.Items) == 0 {
		return false
	}
	id := targetProject{target, batchKey.getNumber(tableKeyLength)}
	d.histories[id] = cmp.Or(d.histories[id], new(namespacepb.ProjectHistory))
	countBatch(d.histories[id], batchKey.getNumber(tableKeyLength+numberLength), batch)
	return true
}

// selectProjectHistory leaves the count of discarded history to the source.
func (d *Divider) selectProjectHistory(target ids.GroupID, history *namespacepb.ProjectHistory) bool {
	totals := cmp.Or(d.histories[targetProject{target, history.Project}], new(namespacepb.ProjectHistory))
	history.Bytes, history.ItemCount = totals.Bytes, totals.ItemCount
	history.OldestIndex, history.OldestEpoch = totals.OldestIndex, totals.OldestEpoch
	history.OldestClockNs = totals.OldestClockNs
	if target != d.Source {
		history.DiscardedBytes, history.DiscardedItemCount, history.DiscardedClockNs = 0, 0, 0
	}
	return history.OldestIndex != 0 || history.DiscardedItemCount > 0
}

// selectQuota counts the usage of the other targets as remote, so that the limit holds before their first report.
func (d *Divider) selectQuota(target ids.GroupID, quota *namespacepb.Quota) bool {
	setLocalUsage(quota, cmp.Or(d.usages[targetProject{target, quota.Project}], new(namespacepb.Usage)))
	if target != d.GetTarget(ids.RootInode.Slot()) {
		quota.FormerLimit = nil
	}
	return !isEmptyQuota(quota)
}
