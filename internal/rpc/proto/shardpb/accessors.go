package shardpb

import (
	"cmp"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// TransactionID is the comparable identity of a transaction.
type TransactionID struct {
	Decider ids.GroupID
	Nonce   uint64
}

// GetID returns the identity of the transaction. That of nil is the zero value.
func (transaction *Transaction) GetID() TransactionID {
	return TransactionID{Decider: ids.GroupID(transaction.GetDecider()), Nonce: transaction.GetNonce()}
}

// ComparePriority orders transactions, the winner of a conflict first.
func ComparePriority(a, b *Transaction) int {
	return cmp.Or(
		cmp.Compare(a.GetStartNs(), b.GetStartNs()),
		cmp.Compare(a.GetDecider(), b.GetDecider()),
		cmp.Compare(a.GetNonce(), b.GetNonce()),
	)
}

// GetSlot returns the slot whose shard executes the step.
func (step *Step) GetSlot() ids.Slot {
	if create := step.GetCreateInode(); create != nil {
		return ids.Slot(create.Slot)
	}
	return step.GetInode().Slot()
}

// GetInode returns the inode or directory that the step concerns, or 0 if the
// step creates it.
func (step *Step) GetInode() ids.Inode {
	var inode uint64
	switch action := step.GetAction().(type) {
	case *Step_ReplaceEntry:
		inode = action.ReplaceEntry.GetDirectory()
	case *Step_AddLink:
		inode = action.AddLink.GetInode()
	case *Step_RemoveLink:
		inode = action.RemoveLink
	case *Step_MoveDirectory:
		inode = action.MoveDirectory.GetDirectory()
	case *Step_RemoveDirectory:
		inode = action.RemoveDirectory
	case *Step_CheckOwner:
		inode = action.CheckOwner
	case *Step_UpdatePartition:
		inode = action.UpdatePartition.GetPartition()
	}
	return ids.Inode(inode)
}

// OwnsSlot reports whether the shard stores slot. A nil record stores none.
func (shard *ShardRecord) OwnsSlot(slot ids.Slot) bool {
	return HasSlot(shard.GetSlotBitmap(), slot)
}

// MakeSlotBitmap returns the bitmap of the slots for which isOwned is true.
func MakeSlotBitmap(isOwned func(ids.Slot) bool) []byte {
	bitmap := make([]byte, ids.SlotCount/8)
	for slot := range ids.Slot(ids.SlotCount) {
		if isOwned(slot) {
			bitmap[slot/8] |= 1 << (slot % 8)
		}
	}
	return bitmap
}

// NewFailure returns the stored form of err.
func NewFailure(err *fserr.Error) *Failure {
	return &Failure{Kind: uint32(err.Kind), Errno: uint32(err.Errno), Message: err.Message}
}

// ToError is the inverse of NewFailure. It returns nil for a nil failure.
func (failure *Failure) ToError() error {
	if failure == nil {
		return nil
	}
	return &fserr.Error{Kind: fserr.Kind(failure.Kind), Errno: syscall.Errno(failure.Errno), Message: failure.Message}
}

// GetFirstAttributes returns the attributes of the first step's inode or directory.
func (r *PrepareResponse) GetFirstAttributes() *namespacepb.Attributes {
	return r.Steps[0].GetState().GetAttributes()
}

// MakeInitialize returns the first command of a shard.
func MakeInitialize(slotBitmap []byte, format version.Format) *Command {
	initialize := &Initialize{SlotBitmap: slotBitmap, FormatVersion: uint32(format)}
	return &Command{Action: &Command_Initialize{Initialize: initialize}}
}
