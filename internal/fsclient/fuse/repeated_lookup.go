package fuse

import (
	"errors"
	"strings"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/fsclient/sealedtree"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// If a name has another node than the kernel remembers, the kernel discards the reply and looks the
// name up again, under the directory's lock. Names that other mounts keep replacing have no lease, so
// that would be a second read, during which this mount cannot change the directory.
//
// Two calls of stat look like one that repeats its LOOKUP. A plain read-only open normally ends with
// an OPEN, but a security module can refuse it earlier, so walksThroughParent has to hold too.

// maxReuseAge bounds the wait for the directory's lock after which the name is read again.
const maxReuseAge = 2 * time.Second

// nameRead is the result of a read of a name that began at startTime.
type nameRead struct {
	state     metaclient.State
	startTime time.Time
	// isReusable is set if the read made a call, and has not been reused yet.
	isReusable bool
	// sealed is set for a name from a manifest. isCacheable lets the kernel cache that name, also if it is absent.
	sealed      *sealedtree.Node
	isCacheable bool
}

// readName returns the state at a dentry key, as of an instant during the request's system call.
func (fs *fileSystem) readName(ctx *requestContext, caller *namespacepb.Caller, at dentryKey) (nameRead, error) {
	if directory := at.parent.sealed.Load(); directory != nil {
		if read, err := fs.readSealedName(ctx, caller, at, directory); !errors.Is(err, sealedtree.ErrNoManifest) {
			return read, err
		}
	}
	tracked := fs.threads.get(ctx.thread)
	if early := tracked.earlyRead; early != nil {
		tracked.earlyRead = nil
		fs.threads.set(ctx.thread, tracked)
		if fs.keepsDirectory(at, early.nameRead) && early.answersLookup(ctx.thread, at) &&
			fs.walksThroughParent(ctx.thread, early.call, early.prefix, at) {
			fs.metrics.earlyReadCount.Inc()
			return early.nameRead, early.err
		}
	}
	if previous := tracked.unleasedRead; previous != nil {
		tracked.unleasedRead = nil
		fs.threads.set(ctx.thread, tracked)
		if !fs.options.KernelPermissions && time.Since(previous.startTime) < maxReuseAge &&
			fs.keepsDirectory(at, *previous) && tracked.isOpening(at) &&
			fs.walksThroughParent(ctx.thread, tracked.lookupCall, tracked.lookupCall.GetOpenPath(), at) {
			return *previous, nil
		}
	}
	state, err := fs.client.Meta.Lookup(ctx, caller, at.parent.inode.number, at.name)
	if err == nil && !state.IsDirectory() {
		if file := fs.files.FindFile(state.GetInode()); file != nil {
			file.ObserveRead(state, ctx.startTime)
		}
	}
	return nameRead{state: state, startTime: ctx.startTime, isReusable: !state.IsEntryLeased}, err
}

// keepsDirectory reports whether a reply with read leaves the kernel's directory at a dentry key, if any.
// That may be newer than read, and getcwd fails in a directory that the kernel has dropped.
func (fs *fileSystem) keepsDirectory(at dentryKey, read nameRead) bool {
	known := fs.directoryNodes.get(at)
	return known == nil || uint64(known.inode.number) == read.state.GetAttributes().GetInode()
}

// recordFileRead records the result of read after the LOOKUP has selected n, the node of a regular file, for
// it.
func (fs *fileSystem) recordFileRead(thread threadID, n *kernelNode, read nameRead) {
	if read.isReusable && thread != 0 {
		// The selection may have waited for a save, of which the mount keeps no record once the kernel forgets n.
		tracked := fs.threads.get(thread)
		tracked.unleasedRead = &nameRead{state: n.inode.file.GetState(), startTime: read.startTime}
		fs.threads.set(thread, tracked)
	}
}

// isOpening reports whether the thread's last LOOKUP was for the last component of a read-only
// open that is still in progress, and was at the given dentry key.
func (state threadState) isOpening(at dentryKey) bool {
	const refusableFlags = syscall.O_ACCMODE | syscall.O_CREAT | syscall.O_TRUNC | syscall.O_NOATIME
	flags, isOpen := state.lookupCall.GetOpenFlags()
	return state.lookupNode != 0 && state.lookupPosition == at && isOpen && flags&refusableFlags == 0 &&
		state.lookupCall.IsOpenInProgress()
}

// walksThroughParent reports whether prefix, with which the path of call begins, ends at a dentry key
// and makes the kernel look up the key's parent first. That LOOKUP discards the thread's earlier reads,
// so none of them belongs to an earlier call with the same arguments. A bind mount or a directory
// descriptor would skip it.
func (fs *fileSystem) walksThroughParent(thread threadID, call systemcall.Call, prefix string, at dentryKey) bool {
	return at.parent.dentryKey.Load() != nil && strings.Contains(prefix, "/") &&
		at.hasPath(fs.options.Path, call.MakePrefixAbsolute(prefix)) && procfs.SharesMountNamespace(thread)
}
