package client

import (
	"strings"

	"github.com/vulcan-fs/vulcan/internal/fsclient/mountcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
)

// NewForMountCall is for Vulcan's mount; other programs use Connect. The result acts as
// the user who made call, in the mount's session, and must not be closed. It reaches only
// the call's directory, which that user knows as directoryPath.
func NewForMountCall(call mountcall.Context, directoryPath string) *Client {
	return &Client{tree: &treeclient.Client{
		Core: call.Core, Meta: call.Core.Meta, Files: call.Files, Caller: call.Caller, Parallelism: defaultParallelism,
		Root:        treeclient.Root{Inode: call.Directory, Prefix: strings.TrimRight(directoryPath, "/")},
		IsMountCall: true, MountRoot: call.MountRoot,
	}}
}
