// Package placeholder substitutes an inaccessible directory for a mount point while a user other than
// root replaces its mount. fusermount3 needs an uncovered, writable directory, which would accept the
// saves of that user's jobs.
package placeholder

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// placeholderMode grants no access. The sticky bit identifies a placeholder that a killed process has left.
const placeholderMode = fs.ModeDir | fs.ModeSticky

// Install moves the directory at path, with its mounts, to stagingPath in the same parent, and atomically
// puts a placeholder at path. It needs a writable parent and a user namespace.
func Install(path string) (resolvedPath, stagingPath string, _ error) {
	path, stagingPath, err := resolvePaths(path)
	if err != nil {
		return "", "", err
	}
	if err := os.Mkdir(stagingPath, placeholderMode); err != nil {
		return "", "", err
	}
	if !isPlaceholder(stagingPath) {
		err = fmt.Errorf("the file system does not store mode %v for %q", placeholderMode, stagingPath)
	} else if err = exchangeDirectories(path, stagingPath); isPlaceholder(path) {
		return path, stagingPath, nil // A signal may have ended the child after the exchange.
	}
	err = cmp.Or(err, fmt.Errorf("another process has replaced %q", path))
	return "", "", errors.Join(err, os.Remove(stagingPath))
}

// Remove undoes Install, also a partial one of a killed process. Without a placeholder it does nothing.
func Remove(path string) error {
	path, stagingPath, err := resolvePaths(path)
	if err != nil {
		return nil //nolint:nilerr // Install would have failed too.
	}
	if isPlaceholder(path) && readCachedStatus(stagingPath).Mode != 0 {
		protectUnmountedDirectory(path, stagingPath)
		if err := exchangeDirectories(path, stagingPath); isPlaceholder(path) {
			return fmt.Errorf("move the mount point from %q back to %q: %w", stagingPath, path, err)
		}
	}
	if isPlaceholder(stagingPath) {
		_ = os.Remove(stagingPath) // The next call repeats this.
	}
	return nil
}

// resolvePaths follows the symbolic links of path. Unlike filepath.EvalSymlinks, it works on a dead mount.
func resolvePaths(path string) (resolvedPath, stagingPath string, _ error) {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", "", &os.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(descriptor)
	resolvedPath, err = os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
	parent, name := filepath.Split(resolvedPath)
	return resolvedPath, parent + "." + name + ".vulcan-restart", err
}

// protectUnmountedDirectory removes the owner's write permission from stagingPath, unless that has a mount.
func protectUnmountedDirectory(placeholderPath, stagingPath string) {
	local, staged := readCachedStatus(placeholderPath), readCachedStatus(stagingPath)
	if staged.Dev_major == local.Dev_major && staged.Dev_minor == local.Dev_minor {
		_ = unix.Chmod(stagingPath, uint32(staged.Mode)&^unix.S_IWUSR) // Another user may own it.
	}
}

func isPlaceholder(path string) bool {
	return readCachedStatus(path).Mode&^unix.S_ISGID == unix.S_IFDIR|unix.S_ISVTX
}

// readCachedStatus sends no request to a mount at path, which may not serve yet. It returns zeros after an error.
func readCachedStatus(path string) (status unix.Statx_t) {
	_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC|unix.AT_SYMLINK_NOFOLLOW, unix.STATX_MODE, &status)
	return status
}
