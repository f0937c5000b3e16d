package fuse

import (
	"slices"
	"sync/atomic"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/mountpoint"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// Only a scan of all processes finds the mounts and working directories below a directory. An ACCESS precedes each
// chdir. No request precedes a mount through a descriptor, so a scan of the mounts cannot be reused.

// directoryUse has the events after which a directory may have new working directories.
type directoryUse struct {
	// mayBeEntered is set once a process may have called chdir on or below the directory.
	mayBeEntered atomic.Bool
}

// recordEntering notes that a working directory may be on or below the directory n from now on.
func (n *kernelNode) recordEntering() {
	for _, ancestor := range n.listAncestry() {
		ancestor.inode.use.mayBeEntered.Store(true)
	}
}

// hasMounts reports whether something is mounted on or below a dentry key, in any visible mount namespace.
func (fs *fileSystem) hasMounts(at dentryKey) bool {
	device, err := fs.getDevice()
	if err != nil {
		return false
	}
	path := at.getPath()
	isWithinPath := func(mountPoint string) bool { return mountpoint.IsWithin(mountPoint, path) }
	return slices.ContainsFunc(procfs.ListMountPoints(device, func(threadID) bool { return true }), isWithinPath)
}

// listWorkingDirectories returns inode numbers that include all visible working directories on or below directory.
func (fs *fileSystem) listWorkingDirectories(directory *kernelNode) map[uint64]bool {
	// With KernelPermissions, chdir sends no ACCESS.
	if !directory.inode.use.mayBeEntered.Load() && !fs.options.KernelPermissions {
		return nil
	}
	device, _ := fs.getDevice() // After an error, no directory has this device number.
	return procfs.ListWorkingDirectories(device)
}

// hasWorkingDirectory reports whether a visible process works in or below directory.
func (fs *fileSystem) hasWorkingDirectory(directory *kernelNode) bool {
	for number := range fs.listWorkingDirectories(directory) {
		for _, n := range fs.listNodes(ids.Inode(number)) {
			if slices.Contains(n.listAncestry(), directory) {
				return true
			}
		}
	}
	return false
}
