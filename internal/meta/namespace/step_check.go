package namespace

import (
	"fmt"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// entryMismatchError reports that a coordinator's hint of an entry was wrong.
type entryMismatchError struct {
	actual *namespacepb.Entry
}

func (e *entryMismatchError) Error() string {
	return fmt.Sprintf("the entry has changed to inode %d", e.actual.Inode)
}

// checkStep checks a step on this shard without changing anything. If it
// succeeds, so do beginStep and finishStep. It returns what addStep does.
func (e *execution) checkStep(step *shardpb.Step) (*namespacepb.Attributes, error) {
	if create := step.GetCreateInode(); create != nil {
		return e.checkCreateInode(create)
	}
	inode, err := e.getInode(step.GetInode())
	if isReclaimed(err) {
		return nil, fserr.FromErrno(syscall.ENOENT)
	}
	if err != nil {
		return nil, err
	}
	// The partitions of a frozen directory follow its project. Only a root has a name that can move.
	if err := inode.Attributes.CheckMutable(); err != nil &&
		step.GetUpdatePartition() == nil && step.GetMoveDirectory() == nil {
		return nil, err
	}
	switch action := step.Action.(type) {
	case *shardpb.Step_ReplaceEntry:
		err = e.checkReplaceEntry(inode, action.ReplaceEntry)
	case *shardpb.Step_AddLink:
		err = e.checkAddLink(inode, action.AddLink)
	case *shardpb.Step_RemoveLink:
		err = checkRemoveLink(inode)
	case *shardpb.Step_MoveDirectory:
		err = e.checkDirectoryIsIdle(inode, namespacepb.AccessWrite)
	case *shardpb.Step_RemoveDirectory:
		if err = e.checkDirectoryIsIdle(inode, 0); err == nil {
			err = e.checkDirectoryIsEmpty(inode)
		}
	case *shardpb.Step_UpdatePartition:
		err = e.checkDirectoryIsIdle(inode, 0)
	case *shardpb.Step_CheckOwner:
		if !e.mayRemoveFromSticky(inode.Attributes) {
			err = fserr.FromErrno(syscall.EPERM)
		}
	default:
		err = fmt.Errorf("unknown step %T", action)
	}
	return inode.Attributes, err
}

func (e *execution) checkCreateInode(create *shardpb.CreateInode) (*namespacepb.Attributes, error) {
	if err := e.checkQuota(create.Project, 0, 1); err != nil && create.PartitionOf == 0 {
		return nil, err
	}
	slot, err := e.getSlot(ids.Slot(create.Slot))
	if err != nil {
		return nil, err
	}
	return &namespacepb.Attributes{Inode: uint64(ids.MakeInode(ids.Slot(create.Slot), e.getNextCounter(slot)))}, nil
}

func (e *execution) checkReplaceEntry(directory *shardpb.InodeRecord, replace *shardpb.ReplaceEntry) error {
	if err := checkDirectory(directory, nil, e.caller, namespacepb.AccessExecute); err != nil {
		return err
	}
	if err := checkIntent(directory.RemoveIntent); err != nil {
		return err
	}
	if err := e.checkNewSubdirectory(directory, replace); err != nil {
		return err
	}
	actual, err := e.getEntry(directory, replace.Name)
	// Only the deciding shard creates names, so a prepared step needs an entry.
	mustExist := replace.OldEntry != nil || e.plan.mutation == nil
	switch {
	case err != nil:
		return err
	case actual == nil && mustExist:
		return fserr.FromErrno(syscall.ENOENT)
	case !actual.EqualVT(replace.OldEntry):
		return &entryMismatchError{actual: actual}
	case getLinkDelta(replace) > 0 && directory.Attributes.LinkCount >= namespacepb.MaxLinkCount:
		return fserr.FromErrno(syscall.EMLINK)
	}
	if err := e.checkExpectedCopy(replace); err != nil {
		return err
	}
	return e.caller.CheckAccess(directory.Attributes, namespacepb.AccessWrite)
}

func (e *execution) checkAddLink(inode *shardpb.InodeRecord, entry *namespacepb.Entry) error {
	switch attributes := inode.Attributes; {
	case attributes.IsDirectory(),
		!e.caller.ToCredentials().MayLink(attributes.ToFile()) && e.isAtLeast(version.Format2),
		!e.caller.PassesLinkProtection(attributes) && e.isAtLeast(version.Format3):
		return fserr.FromErrno(syscall.EPERM)
	case attributes.GetType() != entry.Type:
		return fserr.New(fserr.Invalid, "inode %d has type %#o, not %#o",
			attributes.Inode, attributes.GetType(), entry.Type)
	case attributes.LinkCount >= namespacepb.MaxLinkCount:
		return fserr.FromErrno(syscall.EMLINK)
	}
	return checkHasLink(inode)
}

// checkRemoveLink keeps the last link until pending links are decided. They
// would otherwise revive the inode after its unlink had returned.
func checkRemoveLink(inode *shardpb.InodeRecord) error {
	if countStableLinks(inode) == 1 && len(inode.LinkIntents) > 0 {
		return checkIntent(inode.LinkIntents[0])
	}
	return checkHasLink(inode)
}

// checkHasLink checks that the inode has a link however its intents are resolved.
func checkHasLink(inode *shardpb.InodeRecord) error {
	if countStableLinks(inode) > 0 {
		return nil
	}
	if pending := listInodeIntents(inode); len(pending) > 0 {
		return checkIntent(pending[0])
	}
	return fserr.FromErrno(syscall.ENOENT)
}

func countStableLinks(inode *shardpb.InodeRecord) int {
	return int(inode.Attributes.LinkCount) - len(inode.LinkIntents) - len(inode.UnlinkIntents)
}

// checkDirectoryIsIdle checks that no transaction is moving or removing a directory.
func (e *execution) checkDirectoryIsIdle(directory *shardpb.InodeRecord, access namespacepb.Access) error {
	if err := checkDirectory(directory, nil, e.caller, access); err != nil {
		return err
	}
	if err := checkIntent(directory.MoveIntent); err != nil {
		return err
	}
	return checkIntent(directory.RemoveIntent)
}

// checkDirectoryIsEmpty is blocked if other transactions may be removing all entries.
func (e *execution) checkDirectoryIsEmpty(directory *shardpb.InodeRecord) error {
	if directory.EntryCount == 0 {
		return nil
	}
	var blocker *shardpb.Transaction
	entries := e.makeInodeKey(tableEntry, getNumber(directory)).getPrefixRange()
	err := scanRecords(e.database, entries, func(_ key, entry *shardpb.EntryRecord) error {
		if blocker = entry.Intent; blocker == nil || e.isOwnIntent(blocker) {
			return fserr.FromErrno(syscall.ENOTEMPTY)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return checkIntent(blocker)
}

// getLinkDelta returns the change of the directory's link count, which counts its subdirectories.
func getLinkDelta(replace *shardpb.ReplaceEntry) int {
	switch wasDirectory, isDirectory := replace.OldEntry.IsDirectory(), replace.NewEntry.IsDirectory(); {
	case isDirectory && !wasDirectory:
		return 1
	case wasDirectory && !isDirectory:
		return -1
	default:
		return 0
	}
}
