package treeclient

import (
	"os"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// GetRequiredAccess returns the permissions that an open with flags needs.
func GetRequiredAccess(flags int) namespacepb.Access {
	switch flags & syscall.O_ACCMODE {
	case os.O_RDONLY:
		return namespacepb.AccessRead
	case os.O_WRONLY:
		return namespacepb.AccessWrite
	default:
		return namespacepb.AccessRead | namespacepb.AccessWrite
	}
}

// IsOwnerOrRoot reports whether the user is root or owns state.
func (c *Client) IsOwnerOrRoot(state metaclient.State) bool {
	return c.Caller.Uid == 0 || c.Caller.Uid == state.Attributes.Uid
}

// CheckAccess fails with EACCES unless the user has access to state.
func (c *Client) CheckAccess(state metaclient.State, access namespacepb.Access) error {
	if !c.Caller.HasAccess(state.Attributes, access) {
		return syscall.EACCES
	}
	return nil
}

// IsSymlink reports whether state is that of a symbolic link.
func IsSymlink(state metaclient.State) bool {
	return state.GetAttributes().GetType() == syscall.S_IFLNK
}

// IsRegularFile reports whether state is that of a regular file.
func IsRegularFile(state metaclient.State) bool {
	return state.GetAttributes().GetType() == syscall.S_IFREG
}

// CheckRegularFile returns the errno of a read or write of any other type of inode.
func CheckRegularFile(state metaclient.State) error {
	switch {
	case IsRegularFile(state):
		return nil
	case state.IsDirectory():
		return syscall.EISDIR
	default:
		return syscall.EINVAL
	}
}
