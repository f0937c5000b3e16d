package fuse

import (
	"path/filepath"
	"strings"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The kernel looks up the two names of a rename while it holds the mount's only rename lock, but it
// walks to their directories before it takes that lock. So the LOOKUP of either directory leases
// both names. Only a lease answers the later LOOKUPs, so a wrong guess costs a read and is never stale.
// The destination that a file replaces needs no lease, because the RENAME does not depend on it.

// prefetchRenamedNames leases both names if call, which has found directory, is a rename there.
func (fs *fileSystem) prefetchRenamedNames(
	ctx *requestContext, caller *namespacepb.Caller, directory *kernelNode, call systemcall.Call,
) {
	dentryKeys := fs.guessDentryKeys(directory, call.ReadRenamePaths())
	if len(dentryKeys) == 2 && call.IsReplacingRename() && fs.directoryNodes.get(dentryKeys[0]) == nil {
		dentryKeys = dentryKeys[:1]
	}
	var calls sync.WaitGroup
	for _, at := range dentryKeys {
		calls.Go(func() { fs.client.Meta.PrefetchName(ctx, caller, at.parent.inode.number, at.name) })
	}
	calls.Wait()
}

// isReplacedDestination reports whether thread looks up a dentry key as the destination of a rename without
// flags, whose source it has just found to be a regular file. If the name is reported absent, the kernel
// sends RENAME, and the shards replace or refuse whatever is there.
func (fs *fileSystem) isReplacedDestination(thread threadID, at dentryKey) bool {
	tracked := fs.threads.get(thread)
	source, call := tracked.lookupPosition, tracked.lookupCall
	// An absent name would make the kernel drop its directory there, with any mounts.
	if tracked.lastEntry.dentryKey != source || at == source || !call.IsReplacingRename() ||
		fs.directoryNodes.get(at) != nil || call != systemcall.Wait(int(thread)) {
		return false
	}
	paths := call.ReadRenamePaths()
	return filepath.Base(paths[0]) == source.name && at.isDestination(source, paths[0], paths[1]) &&
		!procfs.MayBeMountPoint(thread, at.name)
}

// guessDentryKeys returns the dentry keys of those absolute paths whose directories the kernel knows,
// provided that one of them seems to be in directory.
func (fs *fileSystem) guessDentryKeys(directory *kernelNode, paths []string) (dentryKeys []dentryKey) {
	directoryPath := ""
	for _, path := range paths {
		if parent := filepath.Dir(path); filepath.Base(parent) == directory.dentryKey.Load().name {
			directoryPath = parent
		}
	}
	for _, path := range paths {
		relativePath, err := filepath.Rel(directoryPath, filepath.Dir(path))
		if err != nil {
			continue
		}
		if parent := fs.findDirectory(directory, relativePath); parent != nil {
			dentryKeys = append(dentryKeys, dentryKey{parent, filepath.Base(path)})
		}
	}
	return dentryKeys
}

// findDirectory follows a clean relative path through the kernel's directories. It returns nil if one is unknown.
func (fs *fileSystem) findDirectory(n *kernelNode, relativePath string) *kernelNode {
	for name := range strings.SplitSeq(relativePath, "/") {
		switch at := n.dentryKey.Load(); {
		case name == ".":
		case name == ".." && at != nil:
			n = at.parent
		default:
			if n = fs.directoryNodes.get(dentryKey{n, name}); n == nil {
				return nil
			}
		}
	}
	return n
}
