package procfs

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// MountScan is the result of ScanMounts.
type MountScan struct {
	StartTime time.Time
	// MountPoints has the entries on which something is mounted, as paths from the root of their file system.
	MountPoints []string
	// members has one process for the ID of each mount namespace.
	members map[string]ThreadID
}

// ScanMounts reads the mounts on the file system device, in the mount namespaces of the visible processes that
// isSelected accepts.
func ScanMounts(device uint64, isSelected func(ThreadID) bool) *MountScan {
	scan := &MountScan{StartTime: time.Now(), members: make(map[string]ThreadID)}
	for process, mounts := range ListMountTables(isSelected) {
		scan.members[ReadMountNamespace(process).ID] = process
		scan.MountPoints = append(scan.MountPoints, selectMountPoints(mounts, device)...)
	}
	return scan
}

// MayHaveMounted reports false only if namespace, which existed at seenTime, has no mount on an entry called name,
// and has left none in a copy when it ended. s is nil, or any earlier scan of all processes.
func (s *MountScan) MayHaveMounted(namespace MountNamespace, seenTime time.Time, name string) bool {
	hasName := func(mountPoint string) bool { return path.Base(mountPoint) == name }
	if ReadMountNamespace(namespace.member) != namespace {
		if s == nil || slices.ContainsFunc(s.MountPoints, hasName) {
			return true
		}
		if namespace.member = s.members[namespace.ID]; namespace.member == 0 {
			return !s.StartTime.After(seenTime) // A namespace that had ended by then has mounted nothing since.
		}
		if ReadMountNamespace(namespace.member) != namespace {
			return true
		}
	}
	mounts := readMounts(namespace.member)
	return len(mounts) == 0 || slices.ContainsFunc(mounts, func(mount *mountinfo.Info) bool {
		return hasName(mount.Mountpoint)
	})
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

// ListOwnMountPoints is ScanMounts for the mount namespace of thread.
func ListOwnMountPoints(device uint64, thread ThreadID) []string {
	if SharesMountNamespace(thread) {
		if table := readOwnMountTable(); table != nil {
			return selectMountPoints(table.mounts, device)
		}
	}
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
