package procfs

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// HasFileOfReplacedMount reports whether the process of thread has a descriptor of a file with inode and name, in a
// mount other than ownDevice that has been detached or covered. It takes the exec lock.
func HasFileOfReplacedMount(thread ThreadID, ownDevice, inode uint64, name string) bool {
	if !IsAvailable() {
		return false
	}
	hasName := func(link string) bool {
		target, _ := os.Readlink(link) // The descriptor may have been closed.
		return filepath.Base(strings.TrimSuffix(target, " (deleted)")) == name
	}
	for file, links := range listDescriptors(thread) {
		if file.inode == inode && file.device != ownDevice && slices.ContainsFunc(links, hasName) &&
			isMountReplaced(thread, file.device) {
			return true
		}
	}
	return false
}

// isMountReplaced reports whether no mount point of thread leads to device.
func isMountReplaced(thread ThreadID, device uint64) bool {
	mounts, _ := mountinfo.GetMountsFromReader(bytes.NewReader(readProcessFile(thread, "mountinfo")), nil)
	topDevices := make(map[string]uint64)
	for _, mount := range mounts {
		topDevices[mount.Mountpoint] = unix.Mkdev(uint32(mount.Major), uint32(mount.Minor))
	}
	// The table omits a mount whose mount point is outside the root directory of the process.
	return len(mounts) > 0 && !slices.Contains(slices.Collect(maps.Values(topDevices)), device) &&
		readLinkID(thread, "root").device != device
}
