package namespace

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A value is leasable if only a new Mutation or Prepare command can change it, and not the
// resolution of an intent or a Reclaim (N5). A value whose read fails is not leasable.

// ReadLeasableState returns the state of a linked inode on this shard, or nil.
func (r Reader) ReadLeasableState(number ids.Inode) *namespacepb.InodeState {
	if !r.IsLocal(number) {
		return nil
	}
	state, err := r.GetInode(number)
	if err != nil || state.Attributes.LinkCount == 0 || state.Attributes.IsPartitioned() {
		return nil
	}
	return state
}

// ReadLeasableDirectory returns the state of a directory on this shard whose existence and
// permissions are leasable, or nil.
func (r Reader) ReadLeasableDirectory(number ids.Inode) *namespacepb.InodeState {
	if !r.IsLocal(number) {
		return nil
	}
	directory, err := r.readDirectory(number, nil, 0)
	if err != nil || directory.RemoveIntent != nil || directory.UpdateIntent != nil {
		return nil
	}
	return makeState(directory, 0)
}

// ReadLeasableEntry returns the target of a name, or nil if it is absent.
func (r Reader) ReadLeasableEntry(directory ids.Inode, name []byte) (target *namespacepb.Entry, isLeasable bool) {
	stored, err := readCachedRecord[shardpb.EntryRecord](r, r.makeEntryKey(directory, name))
	return stored.GetEntry(), err == nil && stored.GetIntent() == nil
}

// ReadLeasableNames returns all names of a directory that has at most maxCount, in byte
// order. A name with an intent has no entry.
func (r Reader) ReadLeasableNames(
	number ids.Inode, maxCount uint32,
) (names []*namespacepb.LeasedName, isComplete bool) {
	directory, err := r.ReadInode(number)
	if err != nil || directory.EntryCount > uint64(maxCount) || directory.Attributes.IsPartitioned() {
		return nil, false
	}
	if directory.EntryCount == 0 {
		return nil, true
	}
	entries := r.makeInodeKey(tableEntry, number).getPrefixRange()
	err = scanRecords(r.database, entries, func(k key, stored *shardpb.EntryRecord) error {
		name := &namespacepb.LeasedName{Name: slices.Clone(k[inodeKeyLength:])}
		if stored.Intent == nil {
			name.Entry = stored.Entry
		}
		names = append(names, name)
		return nil
	})
	return names, err == nil
}

// ListPossibleTargets returns the target of a name and, if it has an intent, the one that
// a commit would give it. nil stands for an absent name.
func (r Reader) ListPossibleTargets(directory ids.Inode, name []byte) ([]*namespacepb.Entry, error) {
	// The record cache and the intent table are read at different instants, so an intent
	// can be resolved in between. A stream of transactions does not do that every time.
	const maxAttempts = 64
	for range maxAttempts {
		stored, err := readCachedRecord[shardpb.EntryRecord](r, r.makeEntryKey(directory, name))
		targets := []*namespacepb.Entry{stored.GetEntry()}
		if stored.GetIntent() != nil {
			targets, err = r.listIntentTargets(stored.Intent, directory, name)
		}
		if err != nil || len(targets) > 0 {
			return targets, err
		}
	}
	return nil, fserr.New(fserr.Unavailable, "the intent on entry %q of directory %d has no record", name, directory)
}

// listIntentTargets returns the old and the new entry of the transaction's step for a name, or
// nothing if the transaction is resolved.
func (r Reader) listIntentTargets(
	transaction *shardpb.Transaction, directory ids.Inode, name []byte,
) (targets []*namespacepb.Entry, err error) {
	rounds := r.makeTransactionKey(tableIntent, transaction).getPrefixRange()
	err = scanRecords(r.database, rounds, func(_ key, intent *shardpb.IntentRecord) error {
		for _, prepared := range intent.Steps {
			replace := prepared.Step.GetReplaceEntry()
			if ids.Inode(replace.GetDirectory()) == directory && slices.Equal(replace.GetName(), name) {
				targets = append(targets, replace.OldEntry, replace.NewEntry)
			}
		}
		return nil
	})
	return targets, err
}

// ListInodesWithIntents returns the inodes that a step of an unresolved transaction concerns.
func (m *Machine) ListInodesWithIntents() map[ids.Inode]bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	inodes := make(map[ids.Inode]bool)
	for _, intents := range m.mu.intents {
		for _, intent := range intents {
			for _, prepared := range intent.Steps {
				inodes[prepared.Step.GetInode()] = true
			}
		}
	}
	return inodes
}
