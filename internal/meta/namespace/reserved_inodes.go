package namespace

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A staged mkdir logs the new entry and the new inode in parallel, so its coordinator must know
// the inode's number in advance. Each mkdir therefore reserves a number for a later one. Using a
// reservation deletes it, so a delayed copy of a prepare cannot create the inode again.

// maxReservedInodes bounds the reservations of a slot, which a coordinator abandons when its term ends.
const maxReservedInodes = 32

func (e *execution) reserveInode(slotNumber ids.Slot) (uint64, error) {
	slot, err := e.getSlotForUpdate(slotNumber)
	if err != nil {
		return 0, err
	}
	if len(slot.ReservedInodes) == maxReservedInodes {
		slot.ReservedInodes = slices.Delete(slot.ReservedInodes, 0, 1)
	}
	slot.LastCounter = e.getNextCounter(slot)
	number := uint64(ids.MakeInode(slotNumber, slot.LastCounter))
	slot.ReservedInodes = append(slot.ReservedInodes, number)
	return number, nil
}

// useReservedInode gives a checked CreateInode step the predicted number, if that is reserved.
func (e *execution) useReservedInode(prepared *shardpb.PreparedStep, number uint64) (isReserved bool, _ error) {
	if !e.IsLocal(ids.Inode(number)) {
		return false, nil
	}
	slot, err := e.getSlotForUpdate(ids.Inode(number).Slot())
	index := slices.Index(slot.GetReservedInodes(), number)
	if index < 0 {
		return false, err
	}
	slot.ReservedInodes = slices.Delete(slot.ReservedInodes, index, index+1)
	prepared.State.Attributes.Inode, prepared.IsReserved = number, true
	return true, nil
}

// beginPreparedStep is beginStep for a step that may have a reserved number.
func (e *execution) beginPreparedStep(
	prepared *shardpb.PreparedStep, intent *shardpb.Transaction,
) (*shardpb.InodeRecord, error) {
	if !prepared.IsReserved {
		return e.beginStep(prepared.Step, intent)
	}
	number := ids.Inode(prepared.State.Attributes.Inode)
	if err := e.insertInode(number, prepared.Step.GetCreateInode()); err != nil {
		return nil, err
	}
	return e.getInode(number)
}
