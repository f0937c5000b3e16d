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

// Coverage says on how many of a file's paths in one namespace something is mounted.
type Coverage uint8

// The values of Coverage.
const (
	NotCovered Coverage = iota
	PartlyCovered
	FullyCovered
)

// FindCoverage returns the known mounts on filePath, which is absolute within the file system
// with the given device number.
func (n MountNamespace) FindCoverage(device uint64, filePath string) Coverage {
	member := n.findMember()
	if !IsAvailable() || !MayBeMountPoint(member, path.Base(filePath)) {
		return NotCovered
	}
	table, err := os.Open(fmt.Sprintf("/proc/%d/mountinfo", member))
	if err != nil {
		return NotCovered
	}
	defer table.Close()
	mounts, _ := mountinfo.GetMountsFromReader(table, nil) // This fails if member has just exited.
	var isCovered, isExposed bool
	for _, mount := range mounts {
		relativePath, isInside := strings.CutPrefix(filePath, strings.TrimSuffix(mount.Root, "/")+"/")
		if isInside && unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)) == device {
			visiblePath := path.Join(mount.Mountpoint, relativePath)
			hasCover := slices.ContainsFunc(mounts, func(child *mountinfo.Info) bool {
				return child.Parent == mount.ID && child.Mountpoint == visiblePath
			})
			hasCoveredAncestor := slices.ContainsFunc(mounts, func(child *mountinfo.Info) bool {
				return child.Parent == mount.ID && strings.HasPrefix(visiblePath, child.Mountpoint+"/")
			})
			isCovered, isExposed = isCovered || hasCover, isExposed || !hasCover && !hasCoveredAncestor
		}
		// After chroot, the table omits the mount that contains the new root.
		isCovered = isCovered || strings.HasSuffix(filePath, mount.Mountpoint) &&
			!slices.ContainsFunc(mounts, func(parent *mountinfo.Info) bool { return parent.ID == mount.Parent })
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
