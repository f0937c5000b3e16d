// Package treeclient resolves paths and walks trees for a client without a mount. The Go API and its operations on
// whole trees are built on it.
package treeclient

import (
	"context"
	"os"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Client acts as one user, below one directory. Its copies share the session.
type Client struct {
	Core   *fsclient.Client
	Meta   *metaclient.Client
	Files  *openfile.Table
	Caller *namespacepb.Caller
	// Parallelism bounds the concurrent calls of one Walk.
	Parallelism int
	Root        Root
	// IsMountCall is set if the user does not hold the session's credentials.
	IsMountCall bool
	// MountRoot is the top directory of the mount that received the call.
	MountRoot ids.Inode
}

// AsRoot returns a copy of c that acts as user 0.
func (c *Client) AsRoot() *Client {
	derived := *c
	derived.Caller = &namespacepb.Caller{CheckPermissions: true}
	return &derived
}

// OpenHandle opens an inode. The creator of a file may open it whatever its mode.
func (c *Client) OpenHandle(
	ctx context.Context, state metaclient.State, flags int, isCreated bool,
) (*openfile.Handle, error) {
	access := GetRequiredAccess(flags)
	isWritable := access&namespacepb.AccessWrite != 0
	if err := CheckRegularFile(state); err != nil && (isWritable || !state.IsDirectory()) {
		return nil, err
	}
	if err := c.CheckAccess(state, access); err != nil && !isCreated {
		return nil, err
	}
	if !isWritable {
		flags &^= os.O_TRUNC
	}
	request := openfile.OpenRequest{Actor: openfile.Actor{Caller: c.Caller}, Flags: flags, IsCreator: isCreated}
	return c.Files.OpenState(ctx, state, request)
}
