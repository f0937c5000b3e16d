package namespace

import (
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// checkDirectory checks that the result of reading an inode is a directory that
// has not been removed and that grants access.
func checkDirectory(
	directory *shardpb.InodeRecord, readErr error, caller *namespacepb.Caller, access namespacepb.Access,
) error {
	switch {
	case isReclaimed(readErr):
		return fserr.FromErrno(syscall.ENOENT)
	case readErr != nil:
		return readErr
	case !directory.Attributes.IsDirectory():
		return fserr.FromErrno(syscall.ENOTDIR)
	case directory.Attributes.LinkCount == 0:
		return fserr.FromErrno(syscall.ENOENT)
	case directory.UpdateIntent != nil:
		return checkIntent(directory.UpdateIntent)
	}
	return caller.CheckAccess(directory.Attributes, access)
}

func (e *execution) setAttributes(inode *shardpb.InodeRecord, changes *namespacepb.AttributeChanges) error {
	if err := e.caller.CheckChanges(inode.Attributes, changes); err != nil {
		return err
	}
	if project := inode.Attributes.Project; changes.ExpectedProject != nil && project != *changes.ExpectedProject &&
		project != changes.GetProject() && e.isAtLeast(version.Format4) {
		return fserr.FromErrno(syscall.ESTALE)
	}
	if err := e.updatePartitions(inode, changes); err != nil {
		return err
	}
	if e.isDryRun() {
		return errDryRunEnd
	}
	if e.advanceChangeTime(inode); inode.Attributes.Seal != nil {
		e.countChange(inode.Attributes)
	}
	return e.applyChanges(inode, changes)
}

// applyChanges changes an inode that the command has touched.
func (e *execution) applyChanges(inode *shardpb.InodeRecord, changes *namespacepb.AttributeChanges) error {
	if changes == nil {
		return nil
	}
	if err := e.retirePermissions(inode, changes); err != nil {
		return err
	}
	inode.Attributes.ApplyChanges(e.caller, changes)
	if (changes.AtimeNs != nil || changes.AtimeNow) && e.isAtLeast(version.Format5) {
		inode.Attributes.AtimeSetNs = inode.Attributes.CtimeNs
	}
	e.recordSetIDTime(inode, changes)
	if changes.RemovesSetId && e.isAtLeast(version.Format3) {
		e.removeSetIDAfterWrite(inode.Attributes)
	}
	if changes.Project != nil {
		return e.setProject(inode, *changes.Project, changes.EndsScopes)
	}
	return nil
}

func (e *execution) checkXattrName(attributes *namespacepb.Attributes, set *namespacepb.SetXattr) error {
	switch {
	case posix.IsRootXattr(string(set.Name)) && e.isAtLeast(version.Format6):
		if !e.caller.ToCredentials().MaySeeXattr(string(set.Name)) {
			return fserr.FromErrno(syscall.EPERM)
		}
		return nil
	case set.Remove || !e.isAtLeast(version.Format2): // Format1 accepted any name on any inode.
		return nil
	default:
		return attributes.CheckNewXattr(set.Name)
	}
}

func (e *execution) setXattr(inode *shardpb.InodeRecord, set *namespacepb.SetXattr) error {
	attributes := inode.Attributes
	if err := e.checkXattrName(attributes, set); err != nil {
		return err
	}
	if err := e.caller.CheckXattrChange(attributes); err != nil {
		return err
	}
	if err := e.checkSharedMark(attributes, set); err != nil {
		return err
	}
	xattrKey := e.makeInodeKey(tableXattr, getNumber(inode)).addBytes(set.Name...)
	oldValue, exists, err := readValue(e.batch, xattrKey)
	switch {
	case err != nil:
		return err
	case exists && set.MustCreate:
		return fserr.FromErrno(syscall.EEXIST)
	case !exists && (set.MustExist || set.Remove):
		return fserr.FromErrno(syscall.ENODATA)
	case !exists && attributes.XattrCount >= namespacepb.MaxXattrCount:
		return fserr.FromErrno(syscall.ENOSPC)
	}
	oldBytes := 0
	if exists {
		oldBytes = len(set.Name) + len(oldValue)
	}
	if err := e.chargeXattr(inode, set, oldBytes); err != nil {
		return err
	}
	e.advanceChangeTime(inode)
	if e.changesSharedMark(set) {
		attributes.IsSharedDirectory = !set.Remove
	}
	if set.Remove {
		attributes.XattrCount--
		return e.batch.Delete(xattrKey, nil)
	}
	if !exists {
		attributes.XattrCount++
	}
	if e.isAtLeast(version.Format3) {
		inode.XattrSetNs = e.getHistoryTime()
	}
	return e.batch.Set(xattrKey, set.Value, nil)
}
