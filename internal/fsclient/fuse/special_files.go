package fuse

import (
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// checkSpecialFileLookup enforces the mode of a FIFO, socket or device. The kernel opens those without a
// request, so only the preceding LOOKUP can check the mode.
//
// It returns EACCES if the thread is in an open that the mode forbids. Any other call
// must succeed, as stat does, but may lead to an open that the mount cannot inspect.
// Unless the mode allows every open, that call gets a node that has no peer.
func checkSpecialFileLookup(
	thread threadID, caller *namespacepb.Caller, attributes *namespacepb.Attributes,
) (needsIsolatedNode bool, err error) {
	switch attributes.GetType() {
	case syscall.S_IFREG, syscall.S_IFDIR, syscall.S_IFLNK:
		return false, nil
	case syscall.S_IFSOCK:
		return !caller.HasAccess(attributes, posix.Write), nil
	}
	if caller.HasAccess(attributes, posix.Read|posix.Write) {
		return false, nil
	}
	if flags, isOpen := systemcall.Wait(int(thread)).GetOpenFlags(); isOpen {
		return false, caller.CheckAccess(attributes, posix.GetOpenAccess(flags))
	}
	// Isolation would not restrict the owner, who can change the mode.
	return !caller.IsOwner(attributes), nil
}
