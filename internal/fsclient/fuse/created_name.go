package fuse

import (
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The kernel holds a directory's lock during both the LOOKUP and the CREATE of a new file. In a
// directory that many mounts change, no lease answers that LOOKUP. But it needs no read either: if the
// name exists, the CREATE opens it or gives EEXIST, as it does for the loser of a race.

// isCreatedName reports whether the request looks up an unleased name that its caller probably creates,
// and for which the kernel certainly sends a CREATE if it is reported absent.
func (fs *fileSystem) isCreatedName(ctx *requestContext, caller *namespacepb.Caller, at dentryKey) bool {
	directory := at.parent.inode
	if !directory.lastCreate.isRecent(ctx.startTime) || fs.options.KernelPermissions ||
		fs.directoryNodes.get(at) != nil || fs.predecessors.mayKeepFileIn(at.parent) ||
		fs.client.Meta.IsNameLeased(caller, directory.number, at.name) || fs.threads.get(ctx.thread).isRetry() {
		return false
	}
	call := systemcall.Read(int(ctx.thread))
	flags, _ := call.GetOpenFlags()
	isSticky := at.parent.loadAttributes().Mode&syscall.S_ISVTX != 0
	// An absent name would detach a mount on it. That test also excludes other mount namespaces,
	// where the path may be read-only, so that the kernel sends no CREATE.
	return expectsNewFile(flags, isSticky) && at.hasPath(fs.options.Path, call.ReadAbsoluteOpenPath()) &&
		!procfs.MayBeMountPoint(ctx.thread, at.name)
}

// expectsNewFile reports whether an open with flags can do without the kernel's knowledge of an existing
// file. In a sticky directory the kernel needs that for fs.protected_regular.
func expectsNewFile(flags int, isDirectorySticky bool) bool {
	const rewrite = syscall.O_WRONLY | syscall.O_TRUNC
	return flags&(syscall.O_CREAT|syscall.O_DIRECTORY|unix.O_PATH) == syscall.O_CREAT &&
		(flags&syscall.O_EXCL != 0 || flags&(syscall.O_ACCMODE|syscall.O_TRUNC) == rewrite && !isDirectorySticky)
}

// hasPath reports whether path spells out the dentry key from the mount point. Such a path
// has no symbolic link before its last component, so no earlier LOOKUP of its walk has that dentry key.
func (at *dentryKey) hasPath(mountPoint, path string) bool {
	for hasName := false; at != nil; at = at.parent.dentryKey.Load() {
		if path, hasName = strings.CutSuffix(path, "/"+at.name); !hasName {
			return false
		}
	}
	return path == mountPoint
}
