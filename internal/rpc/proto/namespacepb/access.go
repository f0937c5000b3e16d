package namespacepb

import (
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

// Access is a set of permission bits, as in access(2).
type Access uint32

// The permissions.
const (
	AccessExecute Access = 1 << iota
	AccessWrite
	AccessRead
)

// IsInGroup reports whether gid is the caller's primary or a supplementary group.
func (caller *Caller) IsInGroup(gid uint32) bool {
	return caller.GetGid() == gid || slices.Contains(caller.GetGroups(), gid)
}

// HasAccess reports whether the inode's mode grants the caller all of access.
// It ignores CheckPermissions.
func (caller *Caller) HasAccess(attributes *Attributes, access Access) bool {
	mode := attributes.GetMode()
	switch {
	case caller.GetUid() == 0:
		return access&AccessExecute == 0 || attributes.IsDirectory() || mode&0o111 != 0
	case caller.GetUid() == attributes.GetUid():
		mode >>= 6
	case caller.IsInGroup(attributes.GetGid()):
		mode >>= 3
	}
	return Access(mode)&access == access
}

// IsPrivileged reports whether no ownership is checked for the caller.
func (caller *Caller) IsPrivileged() bool {
	return !caller.GetCheckPermissions() || caller.Uid == 0
}

// IsOwner reports whether the caller has the rights of the inode's owner.
func (caller *Caller) IsOwner(attributes *Attributes) bool {
	return caller.IsPrivileged() || caller.Uid == attributes.Uid
}

// MayUseGroup reports whether the caller may make an inode setgid to gid.
func (caller *Caller) MayUseGroup(gid uint32) bool {
	return caller.IsPrivileged() || caller.IsInGroup(gid)
}

// CheckAccess returns EACCES if CheckPermissions is set and the caller lacks access.
func (caller *Caller) CheckAccess(attributes *Attributes, access Access) error {
	if caller.GetCheckPermissions() && !caller.HasAccess(attributes, access) {
		return fserr.FromErrno(syscall.EACCES)
	}
	return nil
}
