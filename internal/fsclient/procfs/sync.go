package procfs

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// SyncDescriptors calls fsync on each descriptor that process has of a file with this name and inode number, except
// on excludedDevice. It fails if it may not trace process. It takes the exec lock.
func SyncDescriptors(process ThreadID, name string, inode, excludedDevice uint64) (err error) {
	if _, err := os.Readlink(fmt.Sprintf("/proc/%d/root", process)); errors.Is(err, fs.ErrPermission) {
		return err // The links of the descriptors need the same permission.
	}
	for file, links := range listDescriptors(process) {
		if file.inode != inode || file.device == excludedDevice {
			continue
		}
		for _, link := range links {
			if target, _ := os.Readlink(link); filepath.Base(strings.TrimSuffix(target, " (deleted)")) == name {
				descriptor, _ := strconv.Atoi(filepath.Base(link))
				err = cmp.Or(err, syncDescriptor(process, descriptor))
			}
		}
	}
	return err
}

func syncDescriptor(process ThreadID, descriptor int) error {
	pidfd, err := unix.PidfdOpen(int(process), 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(pidfd)
	duplicate, err := unix.PidfdGetfd(pidfd, descriptor, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_getfd", err)
	}
	defer unix.Close(duplicate)
	return os.NewSyscallError("fsync", unix.Fsync(duplicate))
}
