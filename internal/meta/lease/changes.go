package lease

import (
	"errors"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// listChangedKeys returns the keys of this shard that command may outdate, except those
// of the inodes to which its names refer. Each inode in the result has its state key in it.
func (l *Leader) listChangedKeys(command *shardpb.Command) (keys []leasepb.Key) {
	reader := l.newReader()
	switch action := command.Action.(type) {
	case *shardpb.Command_Mutation:
		keys = listMutationKeys(reader, action.Mutation)
	case *shardpb.Command_Prepare:
		for _, step := range action.Prepare.Steps {
			keys = append(keys, listStepKeys(step)...)
		}
	case *shardpb.Command_Decide:
		if action.Decide.Prepared.GetIndex() == 0 {
			keys = l.listAbortKeys(action.Decide.Transaction)
		}
	case *shardpb.Command_Resolve:
		for _, decision := range action.Resolve.Decisions {
			if len(decision.Committed) == 0 {
				keys = append(keys, l.listAbortKeys(decision.Transaction)...)
			}
		}
	case *shardpb.Command_RepairStructure:
		for _, edit := range action.RepairStructure.Edits {
			keys = append(keys, listInodeKeys(ids.Inode(edit.Inode))...)
			if set := edit.GetSetEntry(); set != nil {
				keys = append(keys, leasepb.ListEntryChangeKeys(edit.Inode, set.Name)...)
			}
		}
	case *shardpb.Command_RepairTimes:
		for _, inode := range action.RepairTimes.Inodes {
			keys = append(keys, leasepb.MakeStateKey(ids.Inode(inode)))
		}
	}
	return slices.DeleteFunc(keys, func(key leasepb.Key) bool { return !reader.IsLocal(key.Inode) })
}

func (l *Leader) listAbortKeys(transaction *shardpb.Transaction) (keys []leasepb.Key) {
	for _, inode := range l.options.Machine.ListRestoredInodes(transaction) {
		keys = append(keys, leasepb.MakeStateKey(inode))
	}
	return keys
}

func listInodeKeys(inode ids.Inode) []leasepb.Key {
	return []leasepb.Key{leasepb.MakeStateKey(inode), leasepb.MakeDirectoryKey(inode)}
}

func listMutationKeys(reader namespace.Reader, mutation *shardpb.Mutation) []leasepb.Key {
	if split := mutation.Split; split != nil {
		return listInodeKeys(ids.Inode(split.Directory))
	}
	request := mutation.Request
	keys := leasepb.ListMutationKeys(request)
	if setLock := request.GetSetLock(); setLock != nil && len(keys) > 0 && !setLock.Lock.IsSaveLock() {
		if inode, err := reader.ReadInode(request.GetRoutingInode()); err == nil &&
			inode.Attributes.WasLockedExclusively {
			return nil
		}
	}
	// The source name of a rename may be on another shard, and its inode on this one.
	return append(keys, leasepb.ListTargetKeys(request.GetRename().GetSourceHint())...)
}

// listPartitionKeys returns the keys of the local partitions of the directories among keys.
func listPartitionKeys(reader namespace.Reader, keys []leasepb.Key) (partitionKeys []leasepb.Key, _ error) {
	for _, key := range keys {
		if key.Kind != leasepb.KindDirectory {
			continue
		}
		directory, err := reader.ReadInode(key.Inode)
		if err != nil && !errors.Is(err, syscall.ESTALE) {
			return nil, err
		}
		for _, partition := range directory.GetAttributes().GetPartitions() {
			if reader.IsLocal(ids.Inode(partition)) {
				partitionKeys = append(partitionKeys, listInodeKeys(ids.Inode(partition))...)
			}
		}
	}
	return partitionKeys, nil
}

func listStepKeys(step *shardpb.Step) []leasepb.Key {
	switch action := step.Action.(type) {
	case *shardpb.Step_CreateInode, *shardpb.Step_CheckOwner:
		return nil
	case *shardpb.Step_AddLink, *shardpb.Step_RemoveLink, *shardpb.Step_MoveDirectory:
		return []leasepb.Key{leasepb.MakeStateKey(step.GetInode())}
	case *shardpb.Step_ReplaceEntry:
		replace := action.ReplaceEntry
		keys := leasepb.ListEntryChangeKeys(replace.Directory, replace.Name)
		return append(keys, leasepb.ListTargetKeys(replace.NewEntry)...)
	default:
		return listInodeKeys(step.GetInode())
	}
}

// listNamedKeys returns the keys of the local inodes among placed, and of those to which
// the names among keys refer, now or after the resolution of an intent.
func listNamedKeys(reader namespace.Reader, keys []leasepb.Key, placed []*namespacepb.Entry) ([]leasepb.Key, error) {
	targets := placed
	for _, key := range keys {
		if key.Kind == leasepb.KindEntry {
			stored, err := reader.ListPossibleTargets(key.Inode, []byte(key.Name))
			if err != nil {
				return nil, err
			}
			targets = append(targets, stored...)
		}
	}
	var named []leasepb.Key
	for _, target := range targets {
		if target != nil && reader.IsLocal(ids.Inode(target.Inode)) {
			named = append(named, leasepb.ListTargetKeys(target)...)
		}
	}
	return named, nil
}

// maxEarlyRecallEntries is the size of the largest directory in which one removal predicts the others.
const maxEarlyRecallEntries = 64

// listCleanupKeys returns the keys that the removal of a small directory with its entries would outdate.
func listCleanupKeys(reader namespace.Reader, directory ids.Inode) []leasepb.Key {
	names, isComplete := reader.ReadLeasableNames(directory, maxEarlyRecallEntries)
	if !isComplete {
		return nil
	}
	keys := append(listParentKeys(reader, directory), leasepb.MakeDirectoryKey(directory))
	for _, name := range names {
		keys = append(keys,
			leasepb.MakeEntryKey(directory, string(name.Name)), leasepb.MakeStateKey(ids.Inode(name.Entry.GetInode())))
	}
	return keys
}

// listParentKeys returns the keys that cover the name of directory, if its parent is small and on this shard.
func listParentKeys(reader namespace.Reader, directory ids.Inode) []leasepb.Key {
	inode, err := reader.ReadInode(directory)
	parent := ids.Inode(inode.GetParent())
	if err != nil || !reader.IsLocal(parent) {
		return nil
	}
	names, _ := reader.ReadLeasableNames(parent, maxEarlyRecallEntries)
	for _, name := range names {
		if ids.Inode(name.Entry.GetInode()) == directory {
			return []leasepb.Key{leasepb.MakeEntryKey(parent, string(name.Name)), leasepb.MakeContentsKey(parent)}
		}
	}
	return nil
}
