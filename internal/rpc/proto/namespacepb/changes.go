package namespacepb

import (
	"cmp"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
)

// PermissionBits is the part of a mode that chmod changes.
const PermissionBits = posix.PermissionBits

// AffectsPermissions reports whether the changes can alter the result of a
// permission check, and so outdate a lease on a directory's attributes (N5).
func (changes *AttributeChanges) AffectsPermissions() bool {
	return changes.Mode != nil || changes.Uid != nil || changes.Gid != nil ||
		changes.AccessAcl != nil || changes.DefaultAcl != nil
}

// ValidateACLs checks the encoding and the length of the ACLs in changes, which may be nil.
func (changes *AttributeChanges) ValidateACLs() error {
	accessACL, defaultACL := posix.ACL(changes.GetAccessAcl().GetValue()), posix.ACL(changes.GetDefaultAcl().GetValue())
	return convertErrno(cmp.Or(accessACL.Validate(), defaultACL.Validate()))
}

// CheckChanges applies the rules of chmod, chown, utimensat and setfacl.
func (caller *Caller) CheckChanges(attributes *Attributes, changes *AttributeChanges) error {
	isChown := changes.Uid != nil || changes.Gid != nil
	uid, gid := *cmp.Or(changes.Uid, &attributes.Uid), *cmp.Or(changes.Gid, &attributes.Gid)
	needsOwner := changes.Mode != nil || changes.AtimeNs != nil || changes.MtimeNs != nil ||
		changes.AccessAcl != nil || changes.DefaultAcl != nil
	switch {
	case len(changes.AccessAcl.GetValue()) > 0 && attributes.GetType() == syscall.S_IFLNK:
		return fserr.FromErrno(syscall.ENOTSUP)
	case len(changes.DefaultAcl.GetValue()) > 0 && !attributes.IsDirectory():
		return fserr.FromErrno(syscall.EACCES)
	case changes.Project != nil && !caller.IsPrivileged(),
		isChown && !caller.ToCredentials().MayChown(attributes.ToFile(), uid, gid),
		needsOwner && !caller.IsOwner(attributes):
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
	file := attributes.ToFile()
	if changes.AccessAcl != nil {
		file = caller.ToCredentials().SetACL(file, changes.AccessAcl.Value)
	}
	if changes.Mode != nil {
		file = caller.ToCredentials().SetMode(file, *changes.Mode)
	}
	attributes.Mode, attributes.AccessAcl = file.Mode, file.ACL
	if changes.DefaultAcl != nil {
		attributes.DefaultAcl = changes.DefaultAcl.Value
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
	attributes.Mode = posix.RemoveSetID(attributes.Mode)
}

// GetACLXattr returns the value of the extended attribute name, which is that of
// an ACL. It is empty if the inode has no such ACL.
func (attributes *Attributes) GetACLXattr(name string) []byte {
	if name == posix.DefaultACLXattr {
		return attributes.DefaultAcl
	}
	return posix.ACL(attributes.AccessAcl).WithMode(attributes.Mode)
}
