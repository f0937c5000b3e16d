package fuse

import (
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// A LOOKUP that must fail without dropping the kernel's directory returns that directory instead, and the
// caller's further requests for it fail until the system call ends.

// deferredErrorKey identifies the requests that a deferredError refuses.
type deferredErrorKey struct {
	thread threadID
	node   nodeID
}

// deferredError is the result of a LOOKUP by call, whose paths were walks.
type deferredError struct {
	status fuse.Status
	call   systemcall.Call
	walks  []systemcall.Walk
}

// canDeferError reports whether the caller, which is in call, certainly sends a request before it uses the
// directory at a dentry key.
func (fs *fileSystem) canDeferError(
	header *fuse.InHeader, call systemcall.Call, at dentryKey, requestTime time.Time,
) bool {
	if n := fs.directoryNodes.get(at); n != nil && n.sealed.Load() != nil {
		return false // A cached entry below it needs no request.
	}
	device, err := fs.getDevice()
	if err != nil || !call.NeedsRequestToSucceed() || call.MayEndAtDirectory(at.name) {
		return false
	}
	// At a mount point the walk leaves this file system. /proc/PID/root leads into the user's other namespaces.
	isOwnProcess := func(process threadID) bool { return procfs.IsOwnedBy(process, header.Uid) }
	return !slices.Contains(procfs.ListOwnMountPoints(device, threadID(header.Pid)), at.getPath()) &&
		(!fs.hasMounts(at, requestTime) ||
			!slices.Contains(procfs.ScanMounts(device, isOwnProcess).MountPoints, at.getPath()))
}

// deferError answers a LOOKUP by call with directory, and makes the call's requests for it fail with status.
func (fs *fileSystem) deferError(
	header *fuse.InHeader, call systemcall.Call, directory *kernelNode, status fuse.Status, out *fuse.EntryOut,
) fuse.Status {
	*out = fuse.EntryOut{}
	if !directory.replyWithAlias(out).Ok() {
		return status // The kernel has forgotten the directory.
	}
	out.SetAttrTimeout(0)
	key := deferredErrorKey{threadID(header.Pid), directory.id}
	fs.deferredErrors.replace(key, &deferredError{status, call, call.ReadWalks()})
	return fuse.OK
}

// clearDeferredError runs after a successful LOOKUP of a node.
func (fs *fileSystem) clearDeferredError(key deferredErrorKey) {
	if fs.deferredErrors.size.Load() > 0 {
		fs.deferredErrors.remove(key)
	}
}

// getDeferredError returns the status with which a request must fail, or OK.
func (fs *fileSystem) getDeferredError(header *fuse.InHeader) fuse.Status {
	if fs.deferredErrors.size.Load() == 0 {
		return fuse.OK
	}
	key := deferredErrorKey{threadID(header.Pid), nodeID(header.NodeId)}
	deferred := fs.deferredErrors.get(key)
	if deferred == nil {
		return fuse.OK
	}
	if fs.hasCallEnded(key, deferred) {
		fs.deferredErrors.remove(key)
		return fuse.OK
	}
	return deferred.status
}

// hasCallEnded reports whether the thread of key, which waits for a reply, has left the call of deferred.
func (fs *fileSystem) hasCallEnded(key deferredErrorKey, deferred *deferredError) bool {
	call := systemcall.Wait(int(key.thread))
	if !call.HasSameRegisters(deferred.call) {
		return call != systemcall.Call{}
	}
	walks := call.ReadWalks()
	if slices.Equal(walks, deferred.walks) {
		return false
	}
	// Another thread can overwrite a path, so a denial ends only for a walk that starts in the directory.
	device, _ := fs.getDevice() // canDeferError has read it.
	return deferred.status != fuse.EACCES || !slices.ContainsFunc(walks, func(walk systemcall.Walk) bool {
		start := walk.ReadStart()
		return start.Device != device || start.Inode != uint64(fs.nodes.get(key.node).inode.number)
	})
}

// removeObsoleteDeferredErrors drops the errors of exited threads and of forgotten nodes.
func (fs *fileSystem) removeObsoleteDeferredErrors() {
	for key, deferred := range fs.deferredErrors.All {
		if fs.nodes.get(key.node) == nil || procfs.HasExited(key.thread) {
			fs.deferredErrors.removeValue(key, deferred)
		}
	}
}
