package namespacepb

import "slices"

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
