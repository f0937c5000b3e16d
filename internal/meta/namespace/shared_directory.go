package namespace

import (
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// changesSharedMark reports whether set marks or unmarks a shared directory.
func (e *execution) changesSharedMark(set *namespacepb.SetXattr) bool {
	return string(set.Name) == namespacepb.SharedDirectoryXattr && e.isAtLeast(version.Format5)
}

// checkSharedMark allows only the owner of a directory to change its mark.
func (e *execution) checkSharedMark(attributes *namespacepb.Attributes, set *namespacepb.SetXattr) error {
	switch {
	case !e.changesSharedMark(set):
		return nil
	case attributes.GetType() != syscall.S_IFDIR && !set.Remove:
		return fserr.FromErrno(syscall.ENOTDIR)
	case e.caller.GetCheckPermissions() && !e.caller.IsOwner(attributes):
		return fserr.FromErrno(syscall.EPERM)
	default:
		return nil
	}
}

// checkWritingMount fails with EBUSY if request would add a version of a file whose LOCK_CLASS_MOUNT lock belongs to
// another session. That covers the writers that do not know of the mark: Go clients, and opens of another hard link.
func (e *execution) checkWritingMount(inode *shardpb.InodeRecord, request *namespacepb.MutateRequest) error {
	addsVersion := request.GetCommit() != nil && !request.GetCommit().Draft
	if !addsVersion || !inode.Attributes.WasLockedExclusively || !e.isAtLeast(version.Format5) {
		return nil
	}
	probe := namespacepb.NewLockProbe(namespacepb.LockClass_LOCK_CLASS_MOUNT)
	holder := e.machine.FindLockConflict(getNumber(inode), probe)
	if holder != nil && holder.Session != uint64(e.session) {
		return fserr.FromErrno(syscall.EBUSY)
	}
	return nil
}
