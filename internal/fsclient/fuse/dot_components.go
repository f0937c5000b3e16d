package fuse

import (
	"context"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The kernel resolves "." and ".." from its own dentries, without a request. The LOOKUP before them
// finds them in the caller's path.

// checkSearchBeforeDot returns EACCES if the caller's path continues with "." or ".." in the directory at a dentry
// key, whose attributes do not let the caller search it.
func (fs *fileSystem) checkSearchBeforeDot(
	ctx context.Context, header *fuse.InHeader, at dentryKey, attributes *namespacepb.Attributes,
) error {
	if fs.checkAccess(header, attributes, namespacepb.AccessExecute) == nil {
		return nil
	}
	isOwnPath := func(prefix string) bool { return at.hasPath(fs.options.Path, prefix) }
	hasDot := func(walk systemcall.Walk) bool {
		return slices.ContainsFunc(walk.ListPrefixesBeforeDot(at.name), isOwnPath)
	}
	if !slices.ContainsFunc(systemcall.Wait(int(header.Pid)).ReadWalks(), hasDot) {
		return nil
	}
	state, err := fs.client.Meta.GetDirectoryPermissions(ctx, ids.Inode(attributes.Inode))
	if err != nil {
		return err
	}
	return fs.checkAccess(header, state.Attributes, namespacepb.AccessExecute)
}
