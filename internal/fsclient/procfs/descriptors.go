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

// AnyFlags stands for the flags of an open whose access mode is unknown.
const AnyFlags = -1

// MayHaveOpenFile reports whether a, or a possible descendant, has a descriptor or a mapping of the file with
// device and inode. It ignores descriptors with another access mode than that of flags.
func (a Ancestor) MayHaveOpenFile(device, inode uint64, flags int) bool {
	return runScan(func() bool {
		return hasOpenFile(a.Process, device, inode, flags) || hasProcess(func(process ThreadID) bool {
			return hasOpenFile(process, device, inode, flags) && a.MayHaveDescendant(process)
		})
	})
}

// runScan returns the result of scan, or true after descriptorScanTimeout.
func runScan(scan func() bool) bool {
	result := make(chan bool, 1)
	go func() { result <- scan() }()
	select {
	case isFound := <-result:
		return isFound
	case <-time.After(descriptorScanTimeout):
		return true
	}
}

// hasProcess reports whether isSelected accepts a visible process.
func hasProcess(isSelected func(ThreadID) bool) bool {
	directory, err := os.Open("/proc")
	if err != nil {
		return false
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0) // An error leaves the names that precede it.
	return slices.ContainsFunc(names, func(name string) bool {
		process := parseStatusField([]byte(name), "")
		return process != 0 && isSelected(process)
	})
}

// fileID has the st_dev and st_ino of a file.
type fileID struct{ device, inode uint64 }

func hasOpenFile(process ThreadID, device, inode uint64, flags int) bool {
	file := fileID{device, inode}
	// The permissions of a descriptor's link show its access mode.
	permissions := map[int]os.FileMode{unix.O_RDONLY: 0o500, unix.O_WRONLY: 0o300, unix.O_RDWR: 0o700}
	hasAccessMode := func(link string) bool {
		info, err := os.Lstat(link)
		return err == nil && (flags == AnyFlags || info.Mode().Perm() == permissions[flags&unix.O_ACCMODE])
	}
	return slices.ContainsFunc(listDescriptors(process)[file], hasAccessMode) ||
		slices.ContainsFunc(listMappings(process, inode), func(m fileMapping) bool { return m.fileID == file })
}

// listDescriptors returns the links in /proc of each file that the process of thread has open. It sends no request
// to any file system, so it also works for a mount whose process has died.
func listDescriptors(thread ThreadID) map[fileID][]string {
	directory, links := fmt.Sprintf("/proc/%d/fd/", thread), make(map[fileID][]string)
	entries, _ := os.ReadDir(directory) // The process may have exited.
	for _, entry := range entries {
		var status unix.Statx_t
		if unix.Statx(unix.AT_FDCWD, directory+entry.Name(), unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status) == nil {
			file := fileID{unix.Mkdev(status.Dev_major, status.Dev_minor), status.Ino}
			links[file] = append(links[file], directory+entry.Name())
		}
	}
	return links
}
