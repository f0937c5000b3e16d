package namespacepb

import (
	"errors"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
)

// The methods of this file apply the rules of package posix to messages.

// Access is a set of permission bits, as in access(2).
type Access = posix.Access

// The permissions.
const (
	AccessExecute = posix.Execute
	AccessWrite   = posix.Write
	AccessRead    = posix.Read
)

// ToFile returns what the permission rules need of the attributes.
func (attributes *Attributes) ToFile() posix.File {
	return posix.File{
		Mode: attributes.GetMode(), UID: attributes.GetUid(), GID: attributes.GetGid(), ACL: attributes.GetAccessAcl(),
	}
}

// getIdentity returns the caller's own credentials, whether or not they are checked.
func (caller *Caller) getIdentity() posix.Credentials {
	namespace := caller.GetUserNamespace()
	return posix.Credentials{
		UID: caller.GetUid(), GID: caller.GetGid(),
		Groups: caller.GetGroups(), GroupSource: posix.GroupSource(caller.GetGroupSource()),
		Namespace: posix.UserNamespace{
			Capabilities: posix.Capability(namespace.GetCapabilities()),
			UIDs:         namespace.GetUidRanges(),
			GIDs:         namespace.GetGidRanges(),
		},
	}
}

// ToCredentials returns the credentials that restrict the caller. They are
// root's unless CheckPermissions is set.
func (caller *Caller) ToCredentials() posix.Credentials {
	if !caller.GetCheckPermissions() {
		return posix.Credentials{}
	}
	return caller.getIdentity()
}

// HasAccess reports whether the inode's mode and ACL grant the caller all of access.
// It ignores CheckPermissions.
func (caller *Caller) HasAccess(attributes *Attributes, access Access) bool {
	return caller.getIdentity().HasAccess(attributes.ToFile(), access)
}

// IsPrivileged reports whether no ownership is checked for the caller.
func (caller *Caller) IsPrivileged() bool {
	return !caller.GetCheckPermissions() || caller.Uid == 0
}

// IsOwner reports whether the caller has the rights of the inode's owner.
func (caller *Caller) IsOwner(attributes *Attributes) bool {
	return caller.ToCredentials().IsOwner(attributes.ToFile())
}

// PassesLinkProtection reports whether the caller's machine lets it make a hard link to the inode.
func (caller *Caller) PassesLinkProtection(attributes *Attributes) bool {
	return !caller.GetProtectsHardLinks() || caller.ToCredentials().MayLinkProtected(attributes.ToFile())
}

// CheckAccess returns EACCES if CheckPermissions is set and the caller lacks access.
func (caller *Caller) CheckAccess(attributes *Attributes, access Access) error {
	if caller.GetCheckPermissions() && !caller.HasAccess(attributes, access) {
		return fserr.FromErrno(syscall.EACCES)
	}
	return nil
}

// CheckXattrChange checks that the caller may set or remove an extended attribute.
func (caller *Caller) CheckXattrChange(attributes *Attributes) error {
	return convertErrno(caller.ToCredentials().CheckXattrChange(attributes.ToFile()))
}

// CheckNewXattr checks that the inode can have an extended attribute of this name.
func (attributes *Attributes) CheckNewXattr(name []byte) error {
	return convertErrno(posix.CheckNewXattr(attributes.ToFile(), string(name)))
}

// DescribeNewFile returns the mode, owner and ACL of the inode that create makes in parent.
func (caller *Caller) DescribeNewFile(parent *Attributes, create *Create) posix.File {
	identity := caller.getIdentity()
	if !caller.GetCheckPermissions() {
		identity.GroupSource = posix.GroupsCheckedByKernel
	}
	return identity.DescribeNewFile(parent.ToFile(), parent.DefaultAcl, create.Mode, create.Umask)
}

// convertErrno makes the errno from a rule a definite result of a call.
func convertErrno(err error) error {
	if errno, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		return fserr.FromErrno(errno)
	}
	return err
}
