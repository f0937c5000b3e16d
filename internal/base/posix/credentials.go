// Package posix has the permission and mode rules of Linux as pure functions. The
// shards, the mount, the Go API and leased lookups all decide with them, through
// the methods of namespacepb.Caller.
//
// The shards call these functions while they apply their logs, so a change of a
// result needs a new format version.
package posix

import "slices"

// Credentials identify a caller. The zero value is root, whom no rule restricts.
type Credentials struct {
	UID, GID uint32
	// Groups has the supplementary groups, if GroupSource is GroupsListed.
	Groups      []uint32
	GroupSource GroupSource
	Namespace   UserNamespace
}

// GroupSource says what is known of a caller's supplementary groups. FUSE does not
// send them, and /proc has them only for callers in the mount's PID namespace.
type GroupSource uint32

// The group sources. Log entries contain these values.
const (
	// GroupsListed means that Credentials.Groups is complete.
	GroupsListed GroupSource = iota
	// GroupsUnknown grants only what every set of groups would grant.
	GroupsUnknown
	// GroupsCheckedByKernel grants what any set of groups would grant, because
	// the kernel has already checked the call with the real set.
	GroupsCheckedByKernel
)

// Capability is a set of Linux capabilities, with the kernel's bit numbers.
type Capability uint32

// The capabilities that affect files.
const (
	CapChown Capability = 1 << iota
	CapDACOverride
	CapDACReadSearch
	CapFileOwner
	CapFileSetID

	FileCapabilities = CapChown | CapDACOverride | CapDACReadSearch | CapFileOwner | CapFileSetID
)

// UserNamespace describes a caller such as root of a rootless container. Its
// capabilities apply only to files whose owner and group the namespace maps.
type UserNamespace struct {
	Capabilities Capability
	UIDs, GIDs   IDRanges
}

// IDRanges is a set of user or group ids, as pairs of a first id and a count.
type IDRanges []uint32

// Contains reports whether id is in one of the ranges.
func (ranges IDRanges) Contains(id uint32) bool {
	for ; len(ranges) >= 2; ranges = ranges[2:] {
		if first, count := ranges[0], ranges[1]; id >= first && id-first < count {
			return true
		}
	}
	return false
}

func (c Credentials) isRoot() bool {
	return c.UID == 0
}

// hasCapability reports whether capability is effective for file.
func (c Credentials) hasCapability(capability Capability, file File) bool {
	return c.isRoot() || c.Namespace.Capabilities&capability != 0 &&
		c.Namespace.UIDs.Contains(file.UID) && c.Namespace.GIDs.Contains(file.GID)
}

// isListedMember reports whether the caller is certainly in the group gid.
func (c Credentials) isListedMember(gid uint32) bool {
	return c.GID == gid || slices.Contains(c.Groups, gid)
}

// hasGroupRights reports whether the caller may do what needs membership of gid.
func (c Credentials) hasGroupRights(gid uint32) bool {
	return c.isListedMember(gid) || c.GroupSource == GroupsCheckedByKernel
}

// IsOwner reports whether the caller has the rights of the file's owner.
func (c Credentials) IsOwner(file File) bool {
	return c.isRoot() || c.UID == file.UID ||
		c.Namespace.Capabilities&CapFileOwner != 0 && c.Namespace.UIDs.Contains(file.UID)
}
