package namespacepb

import (
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// PermissionBits is the part of a mode that chmod changes.
const PermissionBits = 0o7777

// CheckChanges applies the ownership rules of chmod, chown and utimensat.
func (caller *Caller) CheckChanges(attributes *Attributes, changes *AttributeChanges) error {
	if caller.IsPrivileged() {
		return nil
	}
	needsRoot := changes.Project != nil ||
		(changes.Uid != nil && *changes.Uid != attributes.Uid) ||
		(changes.Gid != nil && *changes.Gid != attributes.Gid && !caller.IsInGroup(*changes.Gid))
	needsOwner := changes.Mode != nil || changes.Uid != nil || changes.Gid != nil || changes.AtimeNs != nil || changes.MtimeNs != nil
	switch {
	case needsRoot, needsOwner && !caller.IsOwner(attributes):
		return fserr.FromErrno(syscall.EPERM)
	case (changes.AtimeNow || changes.MtimeNow) && !caller.IsOwner(attributes):
		return caller.CheckAccess(attributes, AccessWrite)
	default:
		return nil
	}
}

// ApplyChanges makes all changes but that of the project, at the time CtimeNs.
func (attributes *Attributes) ApplyChanges(caller *Caller, changes *AttributeChanges) {
	if changes.Uid != nil || changes.Gid != nil {
		attributes.ClearSetID()
	}
	assignIfPresent(&attributes.Uid, changes.Uid)
	assignIfPresent(&attributes.Gid, changes.Gid)
	if changes.Mode != nil {
		attributes.Mode = attributes.GetType() | *changes.Mode&PermissionBits
		if !caller.MayUseGroup(attributes.Gid) {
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
}

func assignIfPresent[T any](field, value *T) {
	if value != nil {
		*field = *value
	}
}

// ClearSetID drops the privileges of an executable whose owner or content changes.
func (attributes *Attributes) ClearSetID() {
	if attributes.IsDirectory() {
		return
	}
	attributes.Mode &^= syscall.S_ISUID
	if attributes.Mode&syscall.S_IXGRP != 0 {
		attributes.Mode &^= syscall.S_ISGID
	}
}
