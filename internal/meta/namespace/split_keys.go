package namespace

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// Package backup stores these tables under the same prefix.
const (
	TableRestoreState = 0x01
	TableBackup       = 0x02 // backup id
	TableBackupMarks  = 0x03 // backup id, chunk index
	TableSeries       = 0x04 // slot (2 bytes), directory
	TableSeriesMarks  = 0x05 // slot (2 bytes), directory, mark set, chunk index
)

// slotTables have keys that begin with an inode or a slot.
var slotTables = []table{
	TableSeries, TableSeriesMarks, tablePastAttributes, tableTemporaryName, tablePartitionLayout, tableHeldBlock,
	tableSlot, tableDeletedEntry, tableEntry, tableHold, tableInode, tableLock, tablePageReferences, tablePage,
	tableVersion, tableXattr,
}

// makeSlotKey returns the lowest key of slot in one of slotTables. For ids.SlotCount it follows all of them.
func (space keyspace) makeSlotKey(t table, slot ids.Slot) key {
	switch {
	case slot == ids.SlotCount:
		return space.makeKey(t + 1)
	case t == TableSeries, t == TableSeriesMarks:
		return binary.BigEndian.AppendUint16(space.makeKey(t), uint16(slot))
	case t == tableSlot:
		return space.makeKey(t).addNumber(uint64(slot))
	default:
		return space.makeInodeKey(t, ids.MakeInode(slot, 0))
	}
}

// getSlot returns the slot whose shard stores k, unless k concerns all slots of a shard.
func (k key) getSlot() (_ ids.Slot, hasSlot bool) {
	const rowOffset = tableKeyLength + numberLength
	switch t := k.getTable(); {
	case t == TableSeries, t == TableSeriesMarks:
		return ids.Slot(binary.BigEndian.Uint16(k[tableKeyLength:])), true
	case t == tableSlot:
		return ids.Slot(k.getNumber(tableKeyLength)), true
	case t == tableSession && k[rowOffset] == sessionRowOwned:
		return slices.Concat(k[:tableKeyLength-1], k[rowOffset+1:]).getSlot()
	case slices.Contains(slotTables, t):
		return k.getInode().Slot(), true
	default:
		return 0, false
	}
}

// IsKeyCopied reports whether the target of a split needs a key of the source, which includes its group prefix.
func IsKeyCopied(storedKey []byte, isMoved func(ids.Slot) bool) (bool, error) {
	if slot, hasSlot := key(storedKey).getSlot(); hasSlot {
		return isMoved(slot), nil
	}
	switch t := key(storedKey).getTable(); t {
	case TableBackup, tableHistoryBatch, tableProjectHistory, tableHistoryClock, tableQuota, tableRetirement,
		tableSession, tableEndedSessions:
		return true, nil
	case TableRestoreState, TableBackupMarks, tableDecision, tableIntent, tableMove, tableShard:
		return false, nil
	default:
		return false, fmt.Errorf("table %q has no rule for a split", t)
	}
}
