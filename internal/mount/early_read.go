package mount

import (
	"context"
	"path"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/metaclient"
	"github.com/vulcan-fs/vulcan/internal/mount/systemcall"
	"github.com/vulcan-fs/vulcan/internal/proto/namespacepb"
)

// The kernel looks up the last component of a path while it holds the parent's
// lock, and both names of a rename while it holds the mount's only rename lock.
// A round trip in such a LOOKUP delays every thread that waits for the lock. So
// the mount takes the names from the caller's system call and reads them as soon
// as the walk has reached their parents, which is before the wait.
//
// An early read is linearizable like any other (N2), because it starts inside the
// system call that gets its result. It answers one LOOKUP of its own position, and
// only if the thread is in the same call and has not begun another walk. A wrong
// name therefore costs a round trip, never an answer. A repeated call has the same
// registers, so a walk also drops its reads at a failed LOOKUP.

// earlyRead is the read of a path's last component.
type earlyRead struct {
	// call and paths identify the system call. A program may reuse a path's buffer.
	call  systemcall.Call
	paths []string
	// parentName is the path's component before at.name. The read starts, and
	// at.parent is set, when a LOOKUP of that name returns a directory.
	parentName string
	at         position

	// done is closed when state and err are set.
	done  chan struct{}
	state metaclient.State
	err   error
}

// pathWalk follows a thread's consecutive LOOKUPs.
type pathWalk struct {
	// directory is what the last LOOKUP returned, unless that ended the walk.
	directory  *node
	earlyReads []*earlyRead
}

// canReadEarly reports whether the mount sees each LOOKUP of the thread's walks. Threads
// with the id 0 are indistinguishable, and a cached entry hides a part of a walk.
func (fs *fileSystem) canReadEarly(thread threadID) bool {
	return thread != 0 && !fs.options.EntryCache
}

// readEntry returns the state at a position for a LOOKUP of thread.
func (fs *fileSystem) readEntry(ctx context.Context, thread threadID, caller *namespacepb.Caller, at position) (_ metaclient.State, err error) {
	if fs.canReadEarly(thread) {
		defer func() {
			if err != nil {
				fs.dropEarlyReads(thread)
			}
		}()
		if read := fs.takeEarlyRead(ctx, thread, caller, at); read != nil && fs.waitForEarlyRead(read) {
			fs.metrics.earlyReadCount.Inc()
			return read.state, read.err
		}
	}
	return fs.client.Meta.Lookup(ctx, caller, at.parent.inode.number, at.name)
}

func (fs *fileSystem) dropEarlyReads(thread threadID) {
	if state := fs.threads.get(thread); len(state.walk.earlyReads) > 0 {
		state.walk.earlyReads = nil
		fs.threads.set(thread, state)
	}
}

// takeEarlyRead records the start of a LOOKUP, and returns its early read or nil.
func (fs *fileSystem) takeEarlyRead(ctx context.Context, thread threadID, caller *namespacepb.Caller, at position) *earlyRead {
	state := fs.threads.get(thread)
	previous, reads := state.walk.directory, state.walk.earlyReads
	var taken *earlyRead
	switch index := slices.IndexFunc(reads, func(read *earlyRead) bool { return read.at == at }); {
	case index >= 0:
		taken = reads[index]
		reads = slices.Delete(reads, index, index+1)
	case previous == at.parent:
	case previous == nil:
		reads = nil
	default:
		// One walk stopped at a directory and another begins, as in a rename. A
		// directory with another name is the result of an earlier call.
		if reads = planEarlyReads(thread, 2); reads != nil && reads[0].parentName == previous.position.Load().name {
			fs.startEarlyRead(ctx, caller, reads[0], previous)
		}
	}
	state.walk = pathWalk{earlyReads: reads}
	fs.threads.set(thread, state)
	return taken
}

// waitForEarlyRead reports whether the result of read may answer a LOOKUP.
func (fs *fileSystem) waitForEarlyRead(read *earlyRead) bool {
	if !read.call.IsInProgress() || !slices.Equal(read.call.ReadPaths(), read.paths) {
		return false
	}
	<-read.done
	// The lock's previous holder may have put a directory there. Denying it would
	// make the kernel drop its dentry, which breaks getcwd and detaches mounts.
	known := fs.positions.get(read.at)
	return known == nil || read.err == nil && read.state.GetInode() == known.inode.number
}

// enterDirectory records that a LOOKUP of name returns directory to thread.
func (fs *fileSystem) enterDirectory(ctx context.Context, thread threadID, caller *namespacepb.Caller, name string, directory *node) {
	if !fs.canReadEarly(thread) {
		return
	}
	state := fs.threads.get(thread)
	state.walk.directory = directory
	if len(state.walk.earlyReads) == 0 && directory.hasKernelLock.Load() {
		state.walk.earlyReads = planEarlyReads(thread, 1)
	}
	for _, read := range state.walk.earlyReads {
		if read.at.parent == nil && read.parentName == name {
			fs.startEarlyRead(ctx, caller, read, directory)
		}
	}
	fs.threads.set(thread, state)
}

// planEarlyReads returns an unstarted read for each path of the thread's system
// call, or nil unless the call has pathCount paths.
func planEarlyReads(thread threadID, pathCount int) []*earlyRead {
	call := systemcall.Read(int(thread))
	paths := call.ReadPaths()
	if len(paths) != pathCount {
		return nil
	}
	reads := make([]*earlyRead, pathCount)
	for index, argument := range paths {
		parent, name := path.Split(path.Clean(argument))
		reads[index] = &earlyRead{call: call, paths: paths, parentName: path.Base(parent), at: position{name: name}, done: make(chan struct{})}
	}
	return reads
}

func (fs *fileSystem) startEarlyRead(ctx context.Context, caller *namespacepb.Caller, read *earlyRead, parent *node) {
	read.at.parent = parent
	go func() {
		defer close(read.done)
		read.state, read.err = fs.client.Meta.Lookup(ctx, caller, parent.inode.number, read.at.name)
	}()
}

// recordKernelLock records that the kernel holds the lock of directory for the
// current request, until the caller calls recordUnlock.
func recordKernelLock(directory *node) (recordUnlock func()) {
	directory.hasKernelLock.Store(true)
	return func() { directory.hasKernelLock.Store(false) }
}
