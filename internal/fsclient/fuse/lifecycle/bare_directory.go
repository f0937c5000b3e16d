package lifecycle

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/placeholder"
)

// The bare directory is the local one beneath a mount. A job that saved there would get no error, and the next mount
// would hide its files. So the directory refuses new files from its first mount on, also after an unmount.

const (
	writePermissions = 0o222
	// immutableFlag is FS_IMMUTABLE_FL.
	immutableFlag = 0x10
)

// mountWithPlaceholder is mountOnBareDirectory, but keeps path inaccessible while fusermount3 needs a writable
// directory. If that is impossible, it refuses to uncover a dead mount, whose jobs may still be running.
func mountWithPlaceholder(path string, mount func(mountPoint string) error) (hiddenNames []string, err error) {
	if isRestart := isDeadMount(path); isRestart || isWriteProtected(path) {
		resolvedPath, stagingPath, err := placeholder.Install(path)
		if err == nil {
			hiddenNames, err = mountOnBareDirectory(stagingPath, func() error { return mount(stagingPath) })
			return hiddenNames, errors.Join(err, placeholder.Remove(resolvedPath))
		}
		if isRestart {
			return nil, fmt.Errorf("this restart would let jobs save to the local directory: %w; stop the jobs and "+
				"run '%s -u %s' first, or use a mount point whose parent you can write", err, fusermountProgram, path)
		}
	}
	return mountOnBareDirectory(path, func() error { return mount(path) })
}

// isWriteProtected reports whether path has the mode that an earlier mount of a user has left.
func isWriteProtected(path string) bool {
	info, err := os.Stat(path)
	return err == nil && os.Getuid() != 0 && info.Mode()&unix.S_IWUSR == 0
}

// mountOnBareDirectory detaches any dead mounts at path, calls mount, and removes the directory's write permissions.
// It returns some of the local names that the mount hides.
func mountOnBareDirectory(path string, mount func() error) (hiddenNames []string, _ error) {
	const maxNameCount = 10
	wasProtected := isDeadMount(path) || isWriteProtected(path)
	if err := detachDeadMounts(path); err != nil {
		return nil, err
	}
	directory, openErr := os.Open(path)
	if openErr != nil {
		return nil, mount() // A mount point need not be readable.
	}
	defer directory.Close()
	info, err := directory.Stat()
	if err != nil {
		return nil, err
	}
	// Chmod fails on a read-only file system, and if another user owns the directory.
	_ = directory.Chmod(info.Mode() | unix.S_IWUSR)
	if err = mount(); err == nil || wasProtected {
		_ = directory.Chmod(info.Mode() &^ writePermissions)
	}
	if err == nil {
		hiddenNames, _ = directory.Readdirnames(maxNameCount) // An empty directory gives io.EOF.
	}
	return hiddenNames, err
}

// MakeDirectoryImmutable makes the bare directory refuse root's files too, as chattr +i does. It must precede Attach,
// and does nothing while an earlier mount covers the directory.
func (m *Mount) MakeDirectoryImmutable() error {
	if m.coversMount {
		return nil
	}
	directory, err := os.Open(m.path)
	if err != nil {
		return err
	}
	defer directory.Close()
	flags, err := unix.IoctlGetUint32(int(directory.Fd()), unix.FS_IOC_GETFLAGS)
	if err == nil {
		err = unix.IoctlSetPointerInt(int(directory.Fd()), unix.FS_IOC_SETFLAGS, int(flags|immutableFlag))
	}
	return err
}
