package posix

import (
	"strings"
	"syscall"
)

// The extended attributes through which programs read and write ACLs.
const (
	AccessACLXattr  = "system.posix_acl_access"
	DefaultACLXattr = "system.posix_acl_default"
)

// IsACLXattr reports whether the extended attribute name is that of an ACL.
func IsACLXattr(name string) bool {
	return name == AccessACLXattr || name == DefaultACLXattr
}

// IsUserXattr reports whether name is in the namespace that every user can set.
func IsUserXattr(name string) bool {
	return strings.HasPrefix(name, "user.")
}

// IsRootXattr reports whether name is in a namespace that only root can set and see. Root's copies from Lustre
// include its layouts, under both prefixes.
func IsRootXattr(name string) bool {
	return strings.HasPrefix(name, "trusted.") || strings.HasPrefix(name, "lustre.")
}

// IsStoredXattr reports whether an inode can have the extended attribute name.
func IsStoredXattr(name string) bool {
	return IsUserXattr(name) || IsACLXattr(name) || IsRootXattr(name)
}

// MaySeeXattr reports whether name exists for the caller.
func (c Credentials) MaySeeXattr(name string) bool {
	return IsStoredXattr(name) && (c.UID == 0 || !IsRootXattr(name))
}

// CheckNewXattr returns the errno if no caller may add the extended attribute
// name, which is not that of an ACL, to file.
func CheckNewXattr(file File, name string) error {
	switch {
	case !IsUserXattr(name):
		return syscall.ENOTSUP
	case !file.hasType(syscall.S_IFREG) && !file.hasType(syscall.S_IFDIR):
		return syscall.EPERM
	case name == "user.":
		return syscall.EINVAL
	default:
		return nil
	}
}

// CheckXattrChange returns the errno if the caller may not set or remove the
// extended attributes of file, other than its ACLs.
func (c Credentials) CheckXattrChange(file File) error {
	switch {
	case file.hasType(syscall.S_IFDIR) && file.Mode&syscall.S_ISVTX != 0 && !c.IsOwner(file):
		return syscall.EPERM
	case !c.HasAccess(file, Write):
		return syscall.EACCES
	default:
		return nil
	}
}
