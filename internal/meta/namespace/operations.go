package namespace

import (
	"cmp"
	"math"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// unknownFile stands for a rename's source until its shard has named it. A plan
// that uses it has a missing step, so it is never executed.
var unknownFile = &namespacepb.Entry{Inode: math.MaxUint64, Type: syscall.S_IFREG}

// findEntry returns a live directory that the caller may search, and the target
// of a name in it or nil.
func (e *execution) findEntry(number uint64, name []byte) (*shardpb.InodeRecord, *namespacepb.Entry, error) {
	directory, err := e.getInode(ids.Inode(number))
	if err := checkDirectory(directory, err, e.caller, namespacepb.AccessExecute); err != nil {
		return nil, nil, err
	}
	entry, err := e.getEntry(directory, name)
	return directory, entry, err
}

func (e *execution) addEntryStep(replace *shardpb.ReplaceEntry) (*namespacepb.Attributes, error) {
	directory, err := e.addStep(&shardpb.Step{Action: &shardpb.Step_ReplaceEntry{ReplaceEntry: replace}})
	if err == nil && replace.OldEntry != nil && directory.GetMode()&syscall.S_ISVTX != 0 &&
		!e.mayRemoveAnyFromSticky(directory) {
		_, err = e.addStep(&shardpb.Step{Action: &shardpb.Step_CheckOwner{CheckOwner: replace.OldEntry.Inode}})
	}
	return directory, err
}

// addUnlinkStep plans the effect on an inode of deleting its entry.
func (e *execution) addUnlinkStep(entry *namespacepb.Entry, expectsDirectory bool) error {
	step := &shardpb.Step{Action: &shardpb.Step_RemoveLink{RemoveLink: entry.Inode}}
	switch {
	case entry.IsDirectory() && expectsDirectory:
		step.Action = &shardpb.Step_RemoveDirectory{RemoveDirectory: entry.Inode}
	case entry.IsDirectory():
		return fserr.FromErrno(syscall.EISDIR)
	case expectsDirectory:
		return fserr.FromErrno(syscall.ENOTDIR)
	}
	removed, err := e.addStep(step)
	if err != nil {
		return err
	}
	return e.addPartitionRemovals(removed)
}

func (e *execution) create(create *namespacepb.Create) (*namespacepb.MutateResponse, error) {
	directory, existing, err := e.findEntry(create.Directory, create.Name)
	switch {
	case err != nil:
		return nil, err
	case existing != nil && create.OpenExisting:
		state, err := e.getPlannedState(existing.Inode)
		return &namespacepb.MutateResponse{
			State: state, Entry: existing, Directory: directory.Attributes.CloneVT(), Existed: true,
		}, err
	case existing != nil:
		return nil, fserr.FromErrno(syscall.EEXIST)
	}
	parent := directory.Attributes
	if err := cmp.Or(parent.CheckMutable(), e.caller.CheckAccess(parent, namespacepb.AccessWrite)); err != nil {
		return nil, err
	}
	if !e.caller.ToCredentials().MayCreate(create.Mode) && e.isAtLeast(version.Format2) {
		return nil, fserr.FromErrno(syscall.EPERM)
	}
	if e.plan.mutation.Staging != nil {
		// The participant would probably refuse, after this shard has changed the directory's mtime.
		if err := e.checkQuota(directory.Attributes.Project, 0, 1); err != nil {
			return nil, err
		}
	}
	created, err := e.addStep(&shardpb.Step{
		Action: &shardpb.Step_CreateInode{CreateInode: e.describeNewInode(directory, create)},
	})
	if err != nil {
		return nil, err
	}
	entry := &namespacepb.Entry{Inode: created.GetInode(), Type: create.Mode & syscall.S_IFMT}
	if _, err := e.addEntryStep(&shardpb.ReplaceEntry{
		Directory: create.Directory, Name: create.Name, NewEntry: entry,
		IsCopy: create.IsCopy && e.isAtLeast(version.Format5),
	}); err != nil {
		return nil, err
	}
	return e.finishOperation(directory, entry)
}

func (e *execution) describeNewInode(directory *shardpb.InodeRecord, create *namespacepb.Create) *shardpb.CreateInode {
	parent := directory.Attributes
	file := e.caller.DescribeNewFile(parent, create)
	inode := &shardpb.CreateInode{
		Slot: uint32(getNumber(directory).Slot()), Mode: file.Mode, Uid: file.UID, Gid: file.GID, AccessAcl: file.ACL,
		Device: create.Device, Project: parent.Project, SymlinkTarget: create.SymlinkTarget,
	}
	if create.Mode&syscall.S_IFMT != syscall.S_IFDIR {
		return inode
	}
	inode.DefaultAcl = parent.DefaultAcl
	inode.Parent, inode.Depth = parent.GetVisibleInode(), directory.Depth+1
	if slot := e.plan.mutation.DirectorySlot; slot != nil {
		inode.Slot = *slot
	}
	return inode
}

func (e *execution) link(link *namespacepb.Link) (*namespacepb.MutateResponse, error) {
	directory, existing, err := e.findEntry(link.Directory, link.Name)
	if err != nil {
		return nil, err
	}
	if existing != nil {
		return nil, fserr.FromErrno(syscall.EEXIST)
	}
	replace := &shardpb.ReplaceEntry{Directory: link.Directory, Name: link.Name, NewEntry: link.Entry}
	if e.isAtLeast(version.Format4) {
		replace.SourceDirectory = link.SourceDirectory
	}
	if _, err := e.addEntryStep(replace); err != nil {
		return nil, err
	}
	if _, err := e.addStep(&shardpb.Step{Action: &shardpb.Step_AddLink{AddLink: link.Entry}}); err != nil {
		return nil, err
	}
	response, err := e.finishOperation(directory, link.Entry)
	if err != nil {
		return nil, err
	}
	return response, e.recordLink(link, directory.Attributes)
}

func (e *execution) remove(remove *namespacepb.Remove) (*namespacepb.MutateResponse, error) {
	directory, entry, err := e.findEntry(remove.Directory, remove.Name)
	if err != nil {
		return nil, err
	}
	if entry == nil {
		return nil, fserr.FromErrno(syscall.ENOENT)
	}
	if remove.ExpectedInode != 0 && remove.ExpectedInode != entry.Inode {
		return nil, fserr.FromErrno(syscall.ESTALE)
	}
	deletion := &shardpb.ReplaceEntry{
		Directory: remove.Directory, Name: remove.Name, OldEntry: entry, IsDeletion: true,
		Remover: e.describeRemover(remove),
	}
	if _, err := e.addEntryStep(deletion); err != nil {
		return nil, err
	}
	if err := e.addUnlinkStep(entry, remove.IsDirectory); err != nil {
		return nil, err
	}
	return e.finishOperation(directory, entry)
}

func (e *execution) rename(rename *namespacepb.Rename) (*namespacepb.MutateResponse, error) {
	directory, target, err := e.findEntry(rename.DestinationDirectory, rename.DestinationName)
	if err != nil {
		return nil, err
	}
	source, sourceDirectory, err := e.planRenameSource(rename, directory.Attributes.GetVisibleInode(), target)
	switch {
	case err != nil:
		return nil, err
	case e.plan.mutation.ExcludesDirectories &&
		(target.IsDirectory() || (source.IsDirectory() && e.IsLocal(ids.Inode(rename.SourceDirectory)))):
		return nil, errAffectsDirectory
	case sourceDirectory != nil && sourceDirectory.PartitionOf != rename.SourcePartitionOf:
		return nil, fserr.New(fserr.Invalid, "source_partition_of is %d, expected %d",
			rename.SourcePartitionOf, sourceDirectory.PartitionOf)
	case rename.ExpectedTarget != 0 && rename.ExpectedTarget != target.GetInode():
		return nil, fserr.FromErrno(syscall.ESTALE)
	case target != nil && rename.NoReplace:
		return nil, fserr.FromErrno(syscall.EEXIST)
	case target == nil && rename.Exchange:
		return nil, fserr.FromErrno(syscall.ENOENT)
	case source.Inode == target.GetInode():
		// POSIX: renaming one link of a file to another does nothing.
		if len(e.plan.missing) > 0 {
			return nil, errIncomplete
		}
		return &namespacepb.MutateResponse{
			Entry: source, Directory: directory.Attributes.CloneVT(),
			SourceDirectory: sourceDirectory.CloneVT(), Existed: true,
		}, nil
	case sourceDirectory != nil && !e.allowsRename(sourceDirectory.Project, directory.Attributes.Project):
		return nil, fserr.FromErrno(syscall.EXDEV)
	}
	if err := e.planRenameDestination(rename, directory.Attributes.GetVisibleInode(), source, target); err != nil {
		return nil, err
	}
	response, err := e.finishOperation(directory, source)
	if err == nil {
		err = e.recordMove(source, sourceDirectory, directory.Attributes, rename.SourceName, rename.DestinationName)
	}
	if err == nil && rename.Exchange {
		err = e.recordMove(target, directory.Attributes, sourceDirectory, rename.DestinationName, rename.SourceName)
	}
	if err != nil {
		return nil, err
	}
	if moved := ids.Inode(source.Inode); rename.TouchesSource && e.IsLocal(moved) &&
		!e.IsLocal(ids.Inode(rename.SourceDirectory)) {
		inode, err := e.getInode(moved)
		if err != nil {
			return nil, err
		}
		e.advanceChangeTime(inode)
		response.State = e.copyState(inode)
	}
	sourceState, err := e.getPlannedState(rename.SourceDirectory)
	if err != nil {
		return nil, err
	}
	response.SourceDirectory, response.Replaced = sourceState.GetAttributes(), target
	targetState, err := e.getPlannedState(target.GetInode())
	response.ReplacedAttributes = targetState.GetAttributes()
	return response, err
}

// planRenameSource plans the change of the source entry. An entry on another
// shard is assumed to equal the hint, which its step then verifies; until that
// step is prepared, the returned directory is nil. Without a hint, the step has
// no old entry, and planning continues with unknownFile.
func (e *execution) planRenameSource(
	rename *namespacepb.Rename, newParent uint64, target *namespacepb.Entry,
) (source *namespacepb.Entry, directory *namespacepb.Attributes, err error) {
	source = rename.SourceHint
	if e.IsLocal(ids.Inode(rename.SourceDirectory)) {
		if _, source, err = e.findEntry(rename.SourceDirectory, rename.SourceName); err != nil {
			return nil, nil, err
		}
		if source == nil {
			return nil, nil, fserr.FromErrno(syscall.ENOENT)
		}
	}
	replace := &shardpb.ReplaceEntry{Directory: rename.SourceDirectory, Name: rename.SourceName, OldEntry: source}
	if rename.Exchange {
		replace.NewEntry = target
		if rename.RecordsBothSources && e.isAtLeast(version.Format4) &&
			cmp.Or(rename.SourcePartitionOf, rename.SourceDirectory) != newParent {
			replace.SourceDirectory = newParent
		}
	}
	replace.TransfersLink = e.isLinkTransfer(rename, newParent, source, target)
	replace.ExpectsCopy = e.isTakeover(rename)
	directory, err = e.addEntryStep(replace)
	return cmp.Or(source, unknownFile), directory, err
}

func (e *execution) planRenameDestination(
	rename *namespacepb.Rename, newParent uint64, source, target *namespacepb.Entry,
) error {
	var sourceDirectory uint64
	if oldParent := cmp.Or(rename.SourcePartitionOf, rename.SourceDirectory); oldParent != newParent {
		if e.isAtLeast(version.Format3) {
			sourceDirectory = oldParent
		}
		if err := e.addMoveStep(source, newParent); err != nil {
			return err
		}
		if rename.Exchange {
			if err := e.addMoveStep(target, oldParent); err != nil {
				return err
			}
		}
	}
	isDeletion := target != nil && !rename.Exchange
	_, err := e.addEntryStep(&shardpb.ReplaceEntry{
		Directory: rename.DestinationDirectory, Name: rename.DestinationName, OldEntry: target,
		NewEntry: source, IsDeletion: isDeletion, SourceDirectory: sourceDirectory,
		TransfersLink: e.isLinkTransfer(rename, newParent, source, target), IsCopy: e.isTakeover(rename),
	})
	if err != nil || !isDeletion {
		return err
	}
	return e.addUnlinkStep(target, source.IsDirectory())
}

// addMoveStep plans the change of a parent pointer, if entry is a directory.
func (e *execution) addMoveStep(entry *namespacepb.Entry, newParent uint64) error {
	if !entry.IsDirectory() {
		return nil
	}
	move := &shardpb.MoveDirectory{Directory: entry.Inode, NewParent: newParent}
	_, err := e.addStep(&shardpb.Step{Action: &shardpb.Step_MoveDirectory{MoveDirectory: move}})
	return err
}
