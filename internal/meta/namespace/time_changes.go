package namespace

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A transaction advances timestamps when it places its intents, because their resolution may follow the return of
// the call. From Format5 an abort restores them, so that an operation that fails changes no time. The change count,
// by which clients order the states of an inode, still increases.

// recordTimeChange remembers the times of inode before the intent that the command places changes them.
func (e *execution) recordTimeChange(inode *shardpb.InodeRecord) {
	if attributes := inode.Attributes; e.placedIntent != nil && findTimeChange(e.timeChanges, attributes.Inode) == nil {
		e.timeChanges = append(e.timeChanges, &shardpb.TimeChange{
			Inode: attributes.Inode, OldMtimeNs: attributes.MtimeNs, OldCtimeNs: attributes.CtimeNs,
		})
	}
}

func findTimeChange(changes []*shardpb.TimeChange, inode uint64) *shardpb.TimeChange {
	if index := slices.IndexFunc(changes, func(c *shardpb.TimeChange) bool { return c.Inode == inode }); index >= 0 {
		return changes[index]
	}
	return nil
}

// flushPlacedIntent stores the intent that the command has placed, if any, with its time changes.
func (e *execution) flushPlacedIntent() error {
	if e.placedIntent == nil {
		return nil
	}
	for _, change := range e.timeChanges {
		inode, err := e.getInode(ids.Inode(change.Inode))
		if err != nil {
			return err
		}
		change.NewMtimeNs, change.NewCtimeNs = inode.Attributes.MtimeNs, inode.Attributes.CtimeNs
	}
	e.machine.mu.Lock()
	e.placedIntent.TimeChanges = e.timeChanges
	e.machine.mu.Unlock()
	return writeRecord(e.batch, e.makeIntentKey(e.placedIntent), e.placedIntent)
}

// restoreTimes undoes those time changes of an aborted intent that no later change has replaced.
func (e *execution) restoreTimes(aborted *shardpb.IntentRecord) error {
	for _, change := range aborted.TimeChanges {
		inode, err := e.getInode(ids.Inode(change.Inode))
		if isReclaimed(err) {
			continue
		} else if err != nil {
			return err
		}
		attributes := inode.Attributes
		for _, prepared := range aborted.Steps {
			if prepared.Step.GetReplaceEntry().GetDirectory() == change.Inode {
				e.countEntryChanges(attributes, -1)
			}
		}
		undoTimeChange(change, &attributes.MtimeNs, &attributes.CtimeNs)
		e.countChange(attributes)
		e.markDirty(inode)
		if err := e.rebaseTimeChanges(change); err != nil {
			return err
		}
	}
	return nil
}

// undoTimeChange reports whether either time was a result of change.
func undoTimeChange(change *shardpb.TimeChange, mtimeNs, ctimeNs *int64) (isUndone bool) {
	if *mtimeNs == change.NewMtimeNs && change.NewMtimeNs != change.OldMtimeNs {
		*mtimeNs, isUndone = change.OldMtimeNs, true
	}
	if *ctimeNs == change.NewCtimeNs {
		*ctimeNs, isUndone = change.OldCtimeNs, true
	}
	return isUndone
}

// rebaseTimeChanges gives the old times of aborted to the undecided changes that replaced its new ones.
func (e *execution) rebaseTimeChanges(aborted *shardpb.TimeChange) error {
	for _, intents := range e.machine.mu.intents {
		for _, intent := range intents {
			next := findTimeChange(intent.TimeChanges, aborted.Inode)
			if next != nil && undoTimeChange(aborted, &next.OldMtimeNs, &next.OldCtimeNs) {
				if err := writeRecord(e.batch, e.makeIntentKey(intent), intent); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// findTimeChanger returns a transaction whose abort may restore the times of inode, or nil.
func (e *execution) findTimeChanger(inode uint64) *shardpb.Transaction {
	for _, intents := range e.machine.mu.intents {
		for _, intent := range intents {
			if findTimeChange(intent.TimeChanges, inode) != nil {
				return intent.Transaction
			}
		}
	}
	return nil
}

// ListRestoredInodes returns the inodes whose times an abort of transaction may restore.
func (m *Machine) ListRestoredInodes(transaction *shardpb.Transaction) (inodes []ids.Inode) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, intent := range m.mu.intents[transaction.GetID()] {
		for _, change := range intent.MtimeChanges {
			inodes = append(inodes, ids.Inode(change.Directory))
		}
		for _, change := range intent.TimeChanges {
			inodes = append(inodes, ids.Inode(change.Inode))
		}
	}
	return inodes
}
