package procfs

import (
	"path/filepath"
	"sync"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// mountTable has the mounts of the process's mount namespace, and the last components of their mount points.
type mountTable struct {
	mounts []*mountinfo.Info
	names  map[string]bool
}

// ownMountTable caches the result of readOwnMountTable.
var ownMountTable struct {
	sync.Mutex
	table *mountTable
}

// openMountTable returns a descriptor for which poll reports POLLPRI once after each change of the mount
// table. It is not an os.File, because the runtime's poller would consume that event.
var openMountTable = sync.OnceValues(func() (int, error) {
	return unix.Open("/proc/self/mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0)
})

// MayBeMountPoint reports false only if no mount point in the mount namespace of thread ends with name.
func MayBeMountPoint(thread ThreadID, name string) bool {
	return !SharesMountNamespace(thread) || IsOwnMountPointName(name)
}

// IsOwnMountPointName is MayBeMountPoint for this process.
func IsOwnMountPointName(name string) bool {
	table := readOwnMountTable()
	return table == nil || table.names[name]
}

// readOwnMountTable returns nil if the table is unreadable.
func readOwnMountTable() *mountTable {
	descriptor, err := openMountTable()
	if err != nil {
		return nil
	}
	ownMountTable.Lock()
	defer ownMountTable.Unlock()
	eventCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLPRI}}, 0)
	if err != nil || eventCount > 0 || ownMountTable.table == nil {
		ownMountTable.table = nil
		mounts, err := mountinfo.GetMounts(nil)
		if err != nil {
			return nil
		}
		ownMountTable.table = &mountTable{mounts, make(map[string]bool, len(mounts))}
		for _, mount := range mounts {
			ownMountTable.table.names[filepath.Base(mount.Mountpoint)] = true
		}
	}
	return ownMountTable.table
}

// ListMountPointsByDevice returns the mount points of fileSystemType in the mount namespace of thread.
func ListMountPointsByDevice(thread ThreadID, fileSystemType string) map[uint64][]string {
	paths := make(map[uint64][]string)
	for _, mount := range readMounts(thread) {
		if device := unix.Mkdev(uint32(mount.Major), uint32(mount.Minor)); mount.FSType == fileSystemType {
			paths[device] = append(paths[device], mount.Mountpoint)
		}
	}
	return paths
}
