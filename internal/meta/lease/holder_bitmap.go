package lease

import (
	"math/big"
	"slices"
)

// A broadcast record has one bit for each holder, so that its recall waits for no client that never had the key.
// Holders can share a bit, which only adds recalls.
const (
	// holderBitCount and maxHolderBitmaps bound the bitmaps of a table to 32 MiB.
	holderBitCount   = 1 << 14
	maxHolderBitmaps = 1 << 14
)

func (h *holder) getBitIndex() int { return int(h.registration % holderBitCount) }

// makeBroadcastLocked replaces the record's list of holders with a bitmap, if the table has room for one.
func (t *table) makeBroadcastLocked(record *keyRecord) {
	if record.isBroadcast {
		return
	}
	if t.broadcast.Len() < maxHolderBitmaps {
		record.holderBitmap = new(big.Int)
	}
	for _, lease := range record.holders {
		record.setHolderBit(lease.holder)
	}
	record.holders, record.isBroadcast = nil, true
}

func (r *keyRecord) setHolderBit(h *holder) {
	if r.holderBitmap != nil {
		r.holderBitmap.SetBit(r.holderBitmap, h.getBitIndex(), 1)
	}
}

// listBroadcastHoldersLocked returns the holders that may have the key of a broadcast record.
func (t *table) listBroadcastHoldersLocked(record *keyRecord) []*holder {
	return slices.DeleteFunc(t.listHoldersLocked(), func(h *holder) bool {
		return record.holderBitmap != nil && record.holderBitmap.Bit(h.getBitIndex()) == 0
	})
}
