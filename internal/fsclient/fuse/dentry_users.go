package fuse

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/mountpoint"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// Only a scan of all processes finds the mounts and working directories below a directory. Most directories need none,
// because a LOOKUP precedes each new mount, and an ACCESS each chdir.

const (
	// maxMountDelay is the longest expected time from the LOOKUP of a mount point until the mount is attached.
	maxMountDelay = 2 * time.Second
	// maxMountScanAge bounds the time for which a mount that took longer than maxMountDelay remains unnoticed.
	maxMountScanAge = time.Second
)

// directoryUse has the events after which a directory may have new mounts or working directories.
type directoryUse struct {
	// lastWalk is the last LOOKUP of or below the directory. lastMove is the last change of its dentry key.
	lastWalk, lastMove eventTime
	// mayBeEntered is set once a process may have called chdir on or below the directory.
	mayBeEntered atomic.Bool
}

// mountScan has the mount points of all visible mount namespaces.
type mountScan struct {
	startTime   time.Time
	mountPoints []string
}

func (s *mountScan) hasMountsWithin(path string) bool {
	return slices.ContainsFunc(s.mountPoints, func(mountPoint string) bool {
		return mountpoint.IsWithin(mountPoint, path)
	})
}

// isCurrentFor reports whether the scan, which may be nil, has all mounts below directory.
func (s *mountScan) isCurrentFor(directory *kernelNode, now time.Time) bool {
	if s == nil || directory == nil || now.Sub(s.startTime) > maxMountScanAge {
		return false
	}
	mayMiss := func(event *eventTime) bool {
		last := event.Load()
		return last != nil && s.startTime.Sub(*last) < maxMountDelay
	}
	mayMissMove := func(n *kernelNode) bool { return mayMiss(&n.inode.use.lastMove) }
	return !mayMiss(&directory.inode.use.lastWalk) && !slices.ContainsFunc(directory.listAncestry(), mayMissMove)
}

// recordWalk notes that a path walk has reached the directory n.
func (n *kernelNode) recordWalk(now time.Time) {
	for _, ancestor := range n.listAncestry() {
		ancestor.inode.use.lastWalk.Store(&now)
	}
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
	path, scan := at.getPath(), fs.lastMountScan.Load()
	if err != nil || scan.isCurrentFor(fs.directoryNodes.get(at), time.Now()) && !scan.hasMountsWithin(path) {
		return false
	}
	scan = &mountScan{time.Now(), procfs.ListMountPoints(device, func(threadID) bool { return true })}
	fs.lastMountScan.Store(scan)
	return scan.hasMountsWithin(path)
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
