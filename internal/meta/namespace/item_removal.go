package namespace

import (
	"errors"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// maxFilteredItems bounds how long removeRetiredItems delays the log.
const maxFilteredItems = 2048

// itemFilter reports whether a retired item leaves its queue or batch.
type itemFilter func(*shardpb.RetiredItem) (isRemoved bool, _ error)

// removeRetiredItems filters some of the queued and then of the batched items after cursor. It returns the
// next cursor, which is nil at the end.
func (e *execution) removeRetiredItems(cursor []byte, filter itemFilter) (next []byte, _ error) {
	itemCount, tables := 0, []table{tableRetirement, tableHistoryBatch}
	return e.scanTables(e.batch, tables, nil, cursor, func(k key, value []byte) (bool, error) {
		filterRecord := e.filterQueueRecord
		if k.getTable() == tableHistoryBatch {
			filterRecord = e.filterBatch
		}
		visitedCount, err := filterRecord(filter, k, value)
		itemCount += max(visitedCount, 1)
		return itemCount >= maxFilteredItems, err
	})
}

func (e *execution) filterQueueRecord(filter itemFilter, k key, value []byte) (int, error) {
	retirement, err := decodeRecord[shardpb.RetirementRecord](k, value)
	if err != nil {
		return 0, err
	}
	itemCount := len(retirement.Items)
	if retirement.Items, _, err = filter.apply(retirement.Items); len(retirement.Items) == itemCount {
		return itemCount, err
	}
	return itemCount, errors.Join(err, writeRecord(e.batch, k, retirement))
}

// filterBatch keeps an emptied batch, which the project's history may name as its oldest.
func (e *execution) filterBatch(filter itemFilter, k key, value []byte) (int, error) {
	batch, err := decodeRecord[shardpb.HistoryBatch](k, value)
	if err != nil {
		return 0, err
	}
	keptItems, removedBytes, err := filter.apply(batch.Items)
	itemCount := len(batch.Items)
	if err != nil || len(keptItems) == itemCount {
		return itemCount, err
	}
	history, err := e.readProjectHistory(k.getNumber(tableKeyLength))
	history.Bytes, history.ItemCount = history.Bytes-removedBytes, history.ItemCount-int64(itemCount-len(keptItems))
	batch.Items = keptItems
	return itemCount, errors.Join(err, e.writeProjectHistory(history), writeRecord(e.batch, k, batch))
}

func (filter itemFilter) apply(
	items []*shardpb.RetiredItem,
) (kept []*shardpb.RetiredItem, removedBytes int64, _ error) {
	for _, item := range items {
		switch isRemoved, err := filter(item); {
		case err != nil:
			return nil, 0, err
		case isRemoved:
			removedBytes += item.HistoryBytes
		default:
			kept = append(kept, item)
		}
	}
	return kept, removedBytes, nil
}
