package procfs

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// MountNamespace identifies a mount namespace without keeping it alive.
type MountNamespace struct {
	// ID is "" if this process may not trace member.
	ID     string
	member ThreadID
}

// ReadMountNamespace returns the mount namespace of thread.
func ReadMountNamespace(thread ThreadID) MountNamespace {
	id, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", thread))
	return MountNamespace{id, thread}
}

// findMember returns a thread that is in the namespace now, or 0.
func (n MountNamespace) findMember() ThreadID {
	if ReadMountNamespace(n.member) == n {
		return n.member
	}
	entries, _ := os.ReadDir("/proc") // Without /proc no mount table is readable either.
	for _, entry := range entries {
		if process, err := strconv.Atoi(entry.Name()); err == nil && ReadMountNamespace(ThreadID(process)).ID == n.ID {
			return ThreadID(process)
		}
	}
	return 0
}

// HasMountOn reports whether the namespace is known to have a mount on filePath, which is
// absolute within the file system with the given device number.
func (n MountNamespace) HasMountOn(device uint64, filePath string) bool {
	member := n.findMember()
	if !IsAvailable() || !MayBeMountPoint(member, path.Base(filePath)) {
		return false
	}
	table, err := os.Open(fmt.Sprintf("/proc/%d/mountinfo", member))
	if err != nil {
		return false
	}
	defer table.Close()
	mounts, _ := mountinfo.GetMountsFromReader(table, nil) // This fails if member has just exited.
	return slices.ContainsFunc(mounts, func(mount *mountinfo.Info) bool {
		if path.Base(mount.Mountpoint) != path.Base(filePath) {
			return false
		}
		parentIndex := slices.IndexFunc(mounts, func(parent *mountinfo.Info) bool { return parent.ID == mount.Parent })
		if parentIndex < 0 { // After chroot, the table omits the mount that contains the new root.
			return strings.HasSuffix(filePath, mount.Mountpoint)
		}
		parent := mounts[parentIndex]
		return unix.Mkdev(uint32(parent.Major), uint32(parent.Minor)) == device &&
			path.Join(parent.Root, strings.TrimPrefix(mount.Mountpoint, parent.Mountpoint)) == filePath
	})
}
