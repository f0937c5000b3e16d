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
	// mayBeMountTarget is set once a call may have kept a reference on or below the directory without an open request.
	mayBeMountTarget atomic.Bool
}

// recordEntering notes that a working directory may be on or below the directory n from now on.
func (n *kernelNode) recordEntering() {
	for _, ancestor := range n.listAncestry() {
		ancestor.inode.use.mayBeEntered.Store(true)
	}
}

// recordMountTarget notes that something may be mounted on or below the directory n from now on, without a request.
func (n *kernelNode) recordMountTarget() {
	for _, ancestor := range n.listAncestry() {
		ancestor.inode.use.mayBeMountTarget.Store(true)
	}
}

// mayGetMounts reports whether a process may have a descriptor on or below directory, or be mounting there.
// Such a mount can follow any scan.
func (fs *fileSystem) mayGetMounts(directory *kernelNode) bool {
	if directory.inode.use.mayBeMountTarget.Load() {
		return true
	}
	for _, handle := range fs.directoryHandles.All {
		if slices.Contains(handle.node.listAncestry(), directory) {
			return true
		}
	}
	for _, handle := range fs.fileHandles.All {
		for _, n := range fs.listNodes(handle.GetInode()) {
			n.inode.mu.Lock()
			parent := n.lastEntry.parent
			n.inode.mu.Unlock()
			if parent != nil && slices.Contains(parent.listAncestry(), directory) {
				return true
			}
		}
	}
	return false
}

// hasMounts reports whether something is mounted on or below a dentry key, in any visible mount namespace.
func (fs *fileSystem) hasMounts(at dentryKey) bool {
	device, err := fs.getDevice()
	if err != nil {
		return false
	}
	path := at.getPath()
	scan := procfs.ScanMounts(device, func(threadID) bool { return true })
	fs.lastMountScan.Store(scan)
	isWithinPath := func(mountPoint string) bool {
		return mountpoint.IsWithin(mountPoint, path) || mountpoint.IsWithin(mountPoint, at.getPath())
	}
	return slices.ContainsFunc(scan.MountPoints, isWithinPath) || fs.moves.mayHideMounts(at, scan.StartTime)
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
