package systemcall

import "golang.org/x/sys/unix"

// linkCalls has the calls that add a hard link.
var linkCalls = map[uint64]bool{unix.SYS_LINKAT: true}

// unlinkCalls has the calls that remove a name of a file.
var unlinkCalls = map[uint64]bool{unix.SYS_UNLINKAT: true}

// IsUnlink reports whether the call is one of those.
func (c Call) IsUnlink() bool { return unlinkCalls[c.number] }

// MayRename reports whether the call is a rename or is unknown.
func (c Call) MayRename() bool {
	_, isRename := renamePathIndexes[c.number]
	return isRename || c == Call{}
}

// IsLink reports whether the call is known to add a hard link.
func (c Call) IsLink() bool { return linkCalls[c.number] }

// MayLink reports whether the call adds a hard link or is unknown.
func (c Call) MayLink() bool { return c.IsLink() || c == Call{} }

// UsesStoredAttributes reports whether the call is known to check the mode and owner that the kernel has
// stored, even if they are invalidated, and to return no attributes.
func (c Call) UsesStoredAttributes() bool { return c.IsLink() || c.number == unix.SYS_EXECVE }

// MayPrepareMount reports whether the call mounts on a path, or opens an O_PATH descriptor, through which
// container runtimes mount.
func (c Call) MayPrepareMount() bool {
	flags, _ := c.GetOpenFlags()
	return c.number == unix.SYS_MOUNT || c.number == unix.SYS_MOVE_MOUNT || c.number == unix.SYS_OPEN_TREE ||
		flags&unix.O_PATH != 0
}

// IsUnmount reports whether the call is umount2.
func (c Call) IsUnmount() bool { return c.number == unix.SYS_UMOUNT2 }

// AddsWatch reports whether the call is inotify_add_watch.
func (c Call) AddsWatch() bool { return c.number == unix.SYS_INOTIFY_ADD_WATCH }
