package posix

import "syscall"

// PermissionBits is the part of a mode that chmod changes.
const PermissionBits = 0o7777

// MaySetGID reports whether file keeps a setgid bit that the caller sets.
func (c Credentials) MaySetGID(file File) bool {
	return c.hasGroupRights(file.GID) || c.hasCapability(CapFileSetID, file)
}

// RemoveSetID returns mode without the bits that give a program the privileges of
// its owner or group. A directory keeps them.
func RemoveSetID(mode uint32) uint32 {
	if mode&syscall.S_IFMT == syscall.S_IFDIR {
		return mode
	}
	if mode&syscall.S_IXGRP != 0 {
		mode &^= syscall.S_ISGID
	}
	return mode &^ syscall.S_ISUID
}

// GetModeAfterWrite returns the mode of a regular file after the caller has
// changed its content or size.
func (c Credentials) GetModeAfterWrite(file File) uint32 {
	switch {
	case c.isRoot():
		return file.Mode
	case c.MaySetGID(file):
		return RemoveSetID(file.Mode)
	default:
		return file.Mode &^ (syscall.S_ISUID | syscall.S_ISGID)
	}
}

// DescribeNewFile returns the inode that the caller creates with mode in the
// directory parent. A default ACL of parent replaces umask.
func (c Credentials) DescribeNewFile(parent File, defaultACL ACL, mode, umask uint32) File {
	file := File{Mode: mode, UID: c.UID, GID: c.GID}
	if parent.Mode&syscall.S_ISGID != 0 {
		file.GID = parent.GID
		if file.hasType(syscall.S_IFDIR) {
			file.Mode |= syscall.S_ISGID
		} else if mode&syscall.S_IXGRP != 0 && !c.MaySetGID(parent) {
			file.Mode &^= syscall.S_ISGID
		}
	}
	if len(defaultACL) > 0 && !file.hasType(syscall.S_IFLNK) {
		umask, file.ACL = ^defaultACL.getPermissionBits(), defaultACL.dropIfMinimal()
	}
	file.Mode &^= umask & 0o777
	return file
}

// SetACL returns file after the caller has replaced its access ACL. Removing the
// ACL leaves the mode as it is.
func (c Credentials) SetACL(file File, acl ACL) File {
	file.ACL = acl.dropIfMinimal()
	if len(acl) > 0 {
		file = c.SetMode(file, file.Mode&^0o777|acl.getPermissionBits())
	}
	return file
}

// SetMode returns file after the caller's chmod.
func (c Credentials) SetMode(file File, mode uint32) File {
	file.Mode = file.Mode&syscall.S_IFMT | mode&PermissionBits
	if !c.MaySetGID(file) {
		file.Mode &^= syscall.S_ISGID
	}
	return file
}
