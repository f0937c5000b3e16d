package procfs

import (
	"bytes"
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

// Coverage says on how many of a file's paths in one namespace something is mounted.
type Coverage uint8

// The values of Coverage.
const (
	NotCovered Coverage = iota
	PartlyCovered
	FullyCovered
)

// WalkStart is the directory at which the walk of a relative path starts. The zero value means none.
type WalkStart struct {
	Device, Inode uint64
	mountID       int
	// directory and target, which is the end of the walk unless that meets a symbolic link, are absolute paths.
	directory, target string
}

// ReadWalkStart describes the walk of relativePath from directoryLink, a link in /proc. It causes no FUSE request.
func ReadWalkStart(directoryLink, relativePath string) WalkStart {
	var status unix.Statx_t
	directory, err := os.Readlink(directoryLink)
	if err != nil ||
		unix.Statx(unix.AT_FDCWD, directoryLink, unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &status) != nil {
		return WalkStart{}
	}
	device := unix.Mkdev(status.Dev_major, status.Dev_minor)
	return WalkStart{device, status.Ino, int(status.Mnt_id), directory, path.Join(directory, relativePath)}
}

// ReadWorkingDirectory describes the working directory of thread.
func ReadWorkingDirectory(thread ThreadID) WalkStart {
	return ReadWalkStart(fmt.Sprintf("/proc/%d/cwd", thread), ".")
}

// skipsMount reports whether the walk reaches target beneath mount, because it starts in the tree that mount hides.
func (s WalkStart) skipsMount(mount *mountinfo.Info, target string) bool {
	return mount.Parent == s.mountID && target == s.target && strings.HasPrefix(s.directory+"/", mount.Mountpoint+"/")
}

// readMounts returns the mount table of thread, or nil if it has exited.
func readMounts(thread ThreadID) []*mountinfo.Info {
	table, _ := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", thread))
	mounts, _ := mountinfo.GetMountsFromReader(bytes.NewReader(table), nil)
	return mounts
}

// mayHaveRootOn reports false only if the root directory of thread is known to be on another device.
func mayHaveRootOn(thread ThreadID, device uint64) bool {
	root := ReadWalkStart(fmt.Sprintf("/proc/%d/root", thread), ".")
	return root == WalkStart{} || root.Device == device
}

// FindCoverage returns the known mounts on filePath, which is absolute within the file system
// with the given device number. readStart describes the caller's path walk.
func (n MountNamespace) FindCoverage(device uint64, filePath string, readStart func() WalkStart) Coverage {
	if !IsAvailable() || n.IsOwn() && !IsOwnMountPointName(path.Base(filePath)) {
		return NotCovered
	}
	member := n.findMember()
	mounts := readMounts(member)
	var isCovered, isExposed bool
	for _, mount := range mounts {
		relativePath, isInside := strings.CutPrefix(filePath, strings.TrimSuffix(mount.Root, "/")+"/")
		if isInside && unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == device {
			visiblePath := path.Join(mount.Mountpoint, relativePath)
			hasCover := slices.ContainsFunc(mounts, func(child *mountinfo.Info) bool {
				return child.Parent == mount.ID && child.Mountpoint == visiblePath
			})
			hasCoveredAncestor := slices.ContainsFunc(mounts, func(child *mountinfo.Info) bool {
				return child.Parent == mount.ID && strings.HasPrefix(visiblePath, child.Mountpoint+"/") &&
					!readStart().skipsMount(child, visiblePath)
			})
			isCovered, isExposed = isCovered || hasCover, isExposed || !hasCover && !hasCoveredAncestor
		}
		// After chroot, the table omits the mount that contains the new root.
		isCovered = isCovered || strings.HasSuffix(filePath, mount.Mountpoint) &&
			!slices.ContainsFunc(mounts, func(parent *mountinfo.Info) bool { return parent.ID == mount.Parent }) &&
			mayHaveRootOn(member, device)
	}
	switch {
	case !isCovered:
		return NotCovered
	case isExposed:
		return PartlyCovered
	default:
		return FullyCovered
	}
}
