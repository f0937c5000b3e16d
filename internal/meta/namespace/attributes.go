package namespace

import (
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fserr"
	"github.com/vulcan-fs/vulcan/internal/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/proto/shardpb"
)

const permissionBits = 0o7777

// isPrivileged reports whether the shard checks no ownership for the caller.
func isPrivileged(caller *namespacepb.Caller) bool {
	return !caller.GetCheckPermissions() || caller.Uid == 0
}

func isOwner(caller *namespacepb.Caller, attributes *namespacepb.Attributes) bool {
	return isPrivileged(caller) || caller.Uid == attributes.Uid
}

func mayUseGroup(caller *namespacepb.Caller, gid uint32) bool {
	return isPrivileged(caller) || caller.IsInGroup(gid)
}

func checkAccess(caller *namespacepb.Caller, attributes *namespacepb.Attributes, access namespacepb.Access) error {
	if caller.GetCheckPermissions() && !caller.HasAccess(attributes, access) {
		return fserr.FromErrno(syscall.EACCES)
	}
	return nil
}

// checkDirectory checks that the result of reading an inode is a directory that
// has not been removed and that grants access.
func checkDirectory(directory *shardpb.InodeRecord, readErr error, caller *namespacepb.Caller, access namespacepb.Access) error {
	switch {
	case isReclaimed(readErr):
		return fserr.FromErrno(syscall.ENOENT)
	case readErr != nil:
		return readErr
	case !directory.Attributes.IsDirectory():
		return fserr.FromErrno(syscall.ENOTDIR)
	case directory.Attributes.LinkCount == 0:
		return fserr.FromErrno(syscall.ENOENT)
	}
	return checkAccess(caller, directory.Attributes, access)
}

func (e *execution) setAttributes(inode *shardpb.InodeRecord, changes *namespacepb.AttributeChanges) error {
	if err := checkChanges(e.caller, inode.Attributes, changes); err != nil {
		return err
	}
	e.advanceChangeTime(inode)
	return e.applyChanges(inode, changes)
}

// checkChanges applies the ownership rules of chmod, chown and utimensat.
func checkChanges(caller *namespacepb.Caller, attributes *namespacepb.Attributes, changes *namespacepb.AttributeChanges) error {
	if isPrivileged(caller) {
		return nil
	}
	needsRoot := changes.Project != nil ||
		(changes.Uid != nil && *changes.Uid != attributes.Uid) ||
		(changes.Gid != nil && *changes.Gid != attributes.Gid && !caller.IsInGroup(*changes.Gid))
	needsOwner := changes.Mode != nil || changes.Uid != nil || changes.Gid != nil || changes.AtimeNs != nil || changes.MtimeNs != nil
	switch {
	case needsRoot, needsOwner && !isOwner(caller, attributes):
		return fserr.FromErrno(syscall.EPERM)
	case (changes.AtimeNow || changes.MtimeNow) && !isOwner(caller, attributes):
		return checkAccess(caller, attributes, namespacepb.AccessWrite)
	default:
		return nil
	}
}

// applyChanges changes an inode that the command has touched.
func (e *execution) applyChanges(inode *shardpb.InodeRecord, changes *namespacepb.AttributeChanges) error {
	if changes == nil {
		return nil
	}
	attributes := inode.Attributes
	if changes.Uid != nil || changes.Gid != nil {
		clearSetID(attributes)
	}
	assignIfPresent(&attributes.Uid, changes.Uid)
	assignIfPresent(&attributes.Gid, changes.Gid)
	if changes.Mode != nil {
		attributes.Mode = attributes.GetType() | *changes.Mode&permissionBits
		if !mayUseGroup(e.caller, attributes.Gid) {
			attributes.Mode &^= syscall.S_ISGID
		}
	}
	assignIfPresent(&attributes.AtimeNs, changes.AtimeNs)
	assignIfPresent(&attributes.MtimeNs, changes.MtimeNs)
	if changes.AtimeNow {
		attributes.AtimeNs = attributes.CtimeNs
	}
	if changes.MtimeNow {
		attributes.MtimeNs = attributes.CtimeNs
	}
	if changes.Project != nil {
		return e.setProject(inode, *changes.Project)
	}
	return nil
}

func assignIfPresent[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

// clearSetID drops the privileges of an executable whose owner or content changes.
func clearSetID(attributes *namespacepb.Attributes) {
	if attributes.IsDirectory() {
		return
	}
	attributes.Mode &^= syscall.S_ISUID
	if attributes.Mode&syscall.S_IXGRP != 0 {
		attributes.Mode &^= syscall.S_ISGID
	}
}

func (e *execution) setXattr(inode *shardpb.InodeRecord, set *namespacepb.SetXattr) error {
	attributes := inode.Attributes
	if attributes.IsDirectory() && attributes.Mode&syscall.S_ISVTX != 0 && !isOwner(e.caller, attributes) {
		return fserr.FromErrno(syscall.EPERM)
	}
	if err := checkAccess(e.caller, attributes, namespacepb.AccessWrite); err != nil {
		return err
	}
	xattrKey := e.makeInodeKey(tableXattr, getNumber(inode)).addBytes(set.Name...)
	_, exists, err := readValue(e.batch, xattrKey)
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
	e.advanceChangeTime(inode)
	if set.Remove {
		attributes.XattrCount--
		return e.batch.Delete(xattrKey, nil)
	}
	if !exists {
		attributes.XattrCount++
	}
	return e.batch.Set(xattrKey, set.Value, nil)
}
