package fuse

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/mountpoint"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// Only a scan of all processes finds the mounts and working directories below a directory. Both need a reference,
// which the kernel gives only after a request, so a directory without such a request needs no scan. No request
// precedes a mount through a descriptor, so a request needs a scan of the mounts that has begun after its arrival.

// directoryUse is a set of the ways in which a process may have got a reference on or below a directory node.
type directoryUse = uint32

const (
	// useEntered stands for chdir, which sends ACCESS.
	useEntered directoryUse = 1 << iota
	// useUntracked stands for a reference whose end sends no request, such as an O_PATH descriptor or a mount.
	useUntracked
	// useOpened stands for any other descriptor, and for the entries that the kernel caches in a sealed tree.
	useOpened
)

// recordUse adds use to the directory n and its ancestors. It precedes the reply that grants the reference.
func (n *kernelNode) recordUse(use directoryUse) {
	// The bound ends a walk that concurrent renames keep in a cycle.
	for range unix.PathMax {
		if n.use.Load()&use != use {
			n.use.Or(use)
		}
		at := n.dentryKey.Load()
		if at == nil {
			return
		}
		n = at.parent
	}
}

// getUse returns the uses of directory.
func (fs *fileSystem) getUse(directory *kernelNode) directoryUse {
	use := directory.use.Load()
	if fs.options.KernelPermissions { // chdir sends no ACCESS.
		use |= useEntered
	}
	if directory.sealed.Load() != nil {
		use |= useOpened
	}
	return use
}

// classifyUse returns the use of a directory by call, which has looked up a file of fileType there.
func classifyUse(call systemcall.Call, fileType uint32) directoryUse {
	switch {
	case call.MayKeepReference():
		return useUntracked
	case !call.OpensFile():
		return 0
	case fileType == syscall.S_IFREG:
		return useOpened
	case fileType == syscall.S_IFLNK:
		return 0
	default: // The open of a special file sends no request.
		return useUntracked
	}
}

// mayGetMounts reports whether a process may have a descriptor on or below directory, or be mounting there.
// Such a mount can follow any scan.
func (fs *fileSystem) mayGetMounts(directory *kernelNode) bool {
	if use := fs.getUse(directory); use == 0 || use&useUntracked != 0 {
		return use != 0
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

// mountScanner lets concurrent requests share a scan.
type mountScanner struct {
	mu       sync.Mutex
	lastScan atomic.Pointer[procfs.MountScan]
}

// scanMounts returns a scan of all processes that has begun after minStartTime.
func (s *mountScanner) scanMounts(device uint64, minStartTime time.Time) *procfs.MountScan {
	if scan := s.lastScan.Load(); scan != nil && scan.StartTime.After(minStartTime) {
		return scan
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if scan := s.lastScan.Load(); scan == nil || !scan.StartTime.After(minStartTime) {
		s.lastScan.Store(procfs.ScanMounts(device, func(threadID) bool { return true }))
	}
	return s.lastScan.Load()
}

// hasMounts reports whether something is mounted on or below a dentry key, in any visible mount namespace, at an
// instant after requestTime.
func (fs *fileSystem) hasMounts(at dentryKey, requestTime time.Time) bool {
	if n := fs.directoryNodes.get(at); n != nil && fs.getUse(n) == 0 && !fs.moves.mayHideMounts(at, time.Time{}) {
		return false
	}
	return fs.findsMounts(at, requestTime) || fs.moves.mayHideMounts(at, requestTime)
}

// findsMounts is hasMounts that can miss the mounts of a moving directory.
func (fs *fileSystem) findsMounts(at dentryKey, requestTime time.Time) bool {
	device, err := fs.getDevice()
	if err != nil {
		return false
	}
	path := at.getPath()
	scan := fs.mountScanner.scanMounts(device, requestTime)
	return slices.ContainsFunc(scan.MountPoints, func(mountPoint string) bool {
		return mountpoint.IsWithin(mountPoint, path) || mountpoint.IsWithin(mountPoint, at.getPath())
	})
}

// seesMounts is hasMounts for the mount namespace of thread. It needs no scan.
func (fs *fileSystem) seesMounts(thread threadID, at dentryKey) bool {
	device, _ := fs.getDevice() // After an error, no mount has this device number.
	path := at.getPath()
	return slices.ContainsFunc(procfs.ListOwnMountPoints(device, thread), func(mountPoint string) bool {
		return mountpoint.IsWithin(mountPoint, path)
	})
}

// listWorkingDirectories returns inode numbers that include all visible working directories on or below directory.
func (fs *fileSystem) listWorkingDirectories(directory *kernelNode) map[uint64]bool {
	if fs.getUse(directory)&useEntered == 0 {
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
