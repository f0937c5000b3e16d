package posix

import "syscall"

// Access is a set of permission bits, as in access(2).
type Access uint32

// The permissions.
const (
	Execute Access = 1 << iota
	Write
	Read

	allAccess = Read | Write | Execute
)

// The offsets of each class's permission bits in a mode.
const (
	ownerShift = 6
	groupShift = 3
	otherShift = 0
)

// File is what the rules need to know of an inode of any type.
type File struct {
	// Mode has the S_IFMT type and the permission bits.
	Mode     uint32
	UID, GID uint32
	// ACL is the access ACL. If there is one, the group bits of Mode are its mask.
	ACL ACL
}

func (file File) hasType(fileType uint32) bool {
	return file.Mode&syscall.S_IFMT == fileType
}

func (granted Access) includes(access Access) bool {
	return granted&access == access
}

// GetOpenAccess returns the permissions that the access mode in open flags needs.
func GetOpenAccess(flags int) Access {
	switch flags & syscall.O_ACCMODE {
	case syscall.O_RDONLY:
		return Read
	case syscall.O_WRONLY:
		return Write
	default:
		return Read | Write
	}
}

// HasAccess reports whether the caller has all of access to file.
func (c Credentials) HasAccess(file File, access Access) bool {
	return c.overridesMode(file, access) || !c.isRoot() && c.isGranted(file, access)
}

func (c Credentials) overridesMode(file File, access Access) bool {
	if file.hasType(syscall.S_IFDIR) {
		access &^= Execute
	}
	if c.hasCapability(CapDACOverride, file) {
		return access&Execute == 0 || file.Mode&0o111 != 0
	}
	return Read.includes(access) && c.hasCapability(CapDACReadSearch, file)
}

// isGranted is the access check algorithm of acl(5).
func (c Credentials) isGranted(file File, access Access) bool {
	if c.UID == file.UID {
		return Access(file.Mode >> ownerShift).includes(access)
	}
	mask := Access(file.Mode>>groupShift) & allAccess
	// One group that grants all of access suffices. A member of any of the file's
	// groups does not get the permissions of other users.
	var isGrantedByGroup, isInGroupClass bool
	matchGroup := func(gid uint32, granted Access) {
		isGrantedByGroup = isGrantedByGroup || (granted&mask).includes(access) && c.hasGroupRights(gid)
		isPossiblyDenied := c.GroupSource == GroupsUnknown && !(granted & mask).includes(access)
		isInGroupClass = isInGroupClass || isPossiblyDenied || c.isListedMember(gid)
	}
	// Linux ignores an ACL whose mask is empty.
	if len(file.ACL) == 0 || mask == 0 {
		file.ACL = nil
		matchGroup(file.GID, mask)
	}
	for index := range file.ACL.countEntries() {
		switch entry := file.ACL.getEntry(index); {
		case entry.Tag == TagUser && entry.ID == c.UID:
			return (entry.Access & mask).includes(access)
		case entry.Tag == TagOwningGroup:
			matchGroup(file.GID, entry.Access)
		case entry.Tag == TagGroup:
			matchGroup(entry.ID, entry.Access)
		}
	}
	return isGrantedByGroup || !isInGroupClass && Access(file.Mode>>otherShift).includes(access)
}

// MayLink reports whether the caller may make a hard link to file, whatever fs.protected_hardlinks says.
func (c Credentials) MayLink(file File) bool {
	return c.IsOwner(file) || c.HasAccess(file, Read)
}

// MayLinkProtected reports whether fs.protected_hardlinks lets the caller link to file.
func (c Credentials) MayLinkProtected(file File) bool {
	return c.IsOwner(file) ||
		file.hasType(syscall.S_IFREG) && RemoveSetID(file.Mode) == file.Mode && c.HasAccess(file, Read|Write)
}

// MayRemoveAnyFromSticky reports whether the caller may remove every entry of a sticky directory.
func (c Credentials) MayRemoveAnyFromSticky(directory File) bool {
	return c.isRoot() || c.UID == directory.UID
}

// MayRemoveFromSticky reports whether the caller may remove file from another user's sticky directory.
func (c Credentials) MayRemoveFromSticky(file File) bool {
	return c.UID == file.UID || c.hasCapability(CapFileOwner, file)
}

// MayCreate reports whether the caller may create an inode of the type in mode.
func (c Credentials) MayCreate(mode uint32) bool {
	fileType := mode & syscall.S_IFMT
	return c.isRoot() || fileType != syscall.S_IFCHR && fileType != syscall.S_IFBLK
}

// MayChown reports whether the caller may give file the owner uid and the group gid.
func (c Credentials) MayChown(file File, uid, gid uint32) bool {
	if c.hasCapability(CapChown, file) && c.hasCapability(CapChown, File{UID: uid, GID: gid}) {
		return true
	}
	return c.UID == file.UID && uid == file.UID && (gid == file.GID || c.hasGroupRights(gid))
}
