package fuse

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
)

// The kernel locks a directory during a create or removal in it, and the whole mount during a rename between
// directories. If such a request waited for a cap on calls, other users would wait too. The kernel holds no lock while
// it revalidates the directories on the way, so the caller waits there. A wrong guess only moves the wait.

// admitNameChange makes a capped caller wait for an admission, if the LOOKUP of a dentry key precedes such a lock.
func (fs *fileSystem) admitNameChange(ctx *requestContext, header *fuse.InHeader, at dentryKey) fuse.Status {
	throttle := fs.client.GetThrottle()
	if !throttle.HasCallCapOfUID(header.Uid) || !fs.isOrdinaryRequest(header) || fs.directoryNodes.get(at) == nil ||
		fs.threads.get(ctx.thread).admission.IsUnused() ||
		!systemcall.Wait(int(ctx.thread)).LocksDirectoryAfter(at.name) {
		return fuse.OK
	}
	admission, err := throttle.WaitForAdmission(ctx)
	if err != nil {
		return fuse.EINTR // The caller has been killed.
	}
	tracked := fs.threads.get(ctx.thread)
	tracked.admission = admission
	fs.threads.set(ctx.thread, tracked)
	return fuse.OK
}
