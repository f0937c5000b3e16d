package procfs

import (
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// descriptorScanTimeout bounds a scan that waits for the exec lock of a process.
const descriptorScanTimeout = 5 * time.Second

// MayHaveOpenFile reports whether a, or a possible descendant, has a descriptor of the file with device and inode.
func (a Ancestor) MayHaveOpenFile(device, inode uint64) bool {
	isOpen := make(chan bool, 1)
	go func() {
		if hasOpenFile(a.Process, device, inode) {
			isOpen <- true
			return
		}
		entries, _ := os.ReadDir("/proc")
		isOpen <- slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
			process := parseStatusField([]byte(entry.Name()), "")
			return process != 0 && hasOpenFile(process, device, inode) && a.MayHaveDescendant(process)
		})
	}()
	select {
	case result := <-isOpen:
		return result
	case <-time.After(descriptorScanTimeout):
		return true
	}
}

// hasOpenFile sends no request to any file system, so it also works for a mount whose process has died.
func hasOpenFile(process ThreadID, device, inode uint64) bool {
	directory := fmt.Sprintf("/proc/%d/fd/", process)
	entries, _ := os.ReadDir(directory) // The process may have exited.
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		var status unix.Statx_t
		err := unix.Statx(unix.AT_FDCWD, directory+entry.Name(), unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status)
		return err == nil && status.Ino == inode && unix.Mkdev(status.Dev_major, status.Dev_minor) == device
	})
}
