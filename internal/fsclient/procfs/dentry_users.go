package procfs

import (
	"fmt"
	"os"
	"path"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// ListMountPoints returns the entries of the file system device on which something is mounted, as paths from that
// file system's root. It reads the mount namespaces of the visible processes that isSelected accepts.
func ListMountPoints(device uint64, isSelected func(ThreadID) bool) (paths []string) {
	for _, mounts := range ListMountTables(isSelected) {
		paths = append(paths, selectMountPoints(mounts, device)...)
	}
	return paths
}

// ListMountTables returns each distinct mount table of the visible processes that isSelected accepts, by one of them.
func ListMountTables(isSelected func(ThreadID) bool) map[ThreadID][]*mountinfo.Info {
	tables := make(map[ThreadID][]*mountinfo.Info)
	type mountTableID struct{ namespace, root string }
	isRead := make(map[mountTableID]bool)
	hasProcess(func(process ThreadID) bool {
		namespace := ReadMountNamespace(process).ID
		// Only the table of a process that has called chroot omits mounts.
		if isRead[mountTableID{namespace, "/"}] || !isSelected(process) {
			return false
		}
		root, _ := os.Readlink(fmt.Sprintf("/proc/%d/root", process)) // The namespace is unreadable too after an error.
		if table := (mountTableID{namespace, root}); !isRead[table] {
			mounts := readMounts(process)
			isRead[table] = table.namespace != "" && len(mounts) > 0
			tables[process] = mounts
		}
		return false
	})
	return tables
}

// ListOwnMountPoints is ListMountPoints for the mount namespace of thread.
func ListOwnMountPoints(device uint64, thread ThreadID) []string {
	return selectMountPoints(readMounts(thread), device)
}

func selectMountPoints(mounts []*mountinfo.Info, device uint64) (paths []string) {
	for _, parent := range mounts {
		if unix.Mkdev(uint32(parent.Major), uint32(parent.Minor)) != device {
			continue
		}
		for _, child := range mounts {
			if child.Parent == parent.ID && child != parent {
				paths = append(paths, path.Join(parent.Root, strings.TrimPrefix(child.Mountpoint, parent.Mountpoint)))
			}
		}
	}
	return paths
}

// IsOwnedBy reports whether userID owns the directory of process in /proc, and so may follow its link "root".
func IsOwnedBy(process ThreadID, userID uint32) bool {
	var status unix.Stat_t
	return unix.Stat(fmt.Sprint("/proc/", process), &status) == nil && status.Uid == userID
}

// ListWorkingDirectories returns the inode numbers of the visible working directories on the file system device.
// It sends no FUSE request. It returns nil if another file system, such as NFS in an outage, blocks the scan.
func ListWorkingDirectories(device uint64) map[uint64]bool {
	result := make(chan map[uint64]bool, 1)
	go func() {
		inodes := make(map[uint64]bool)
		hasProcess(func(process ThreadID) bool {
			var status unix.Statx_t
			link := fmt.Sprintf("/proc/%d/cwd", process)
			if unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status) == nil &&
				unix.Mkdev(status.Dev_major, status.Dev_minor) == device {
				inodes[status.Ino] = true
			}
			return false
		})
		result <- inodes
	}()
	select {
	case inodes := <-result:
		return inodes
	case <-time.After(descriptorScanTimeout):
		return nil
	}
}
