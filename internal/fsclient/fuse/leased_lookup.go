package fuse

import (
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/requestloop"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Most requests look up a directory that the kernel already has under that name, and that a lease confirms. Nearly
// all steps of Lookup do nothing for those, so they take the short path here. See journal/mount-cpu.md.

// serveLeasedLookup reports whether it has answered request. It never blocks.
func (d *dispatcher) serveLeasedLookup(request requestloop.Request) bool {
	if !d.servingMu.TryRLock() {
		return false
	}
	defer d.servingMu.RUnlock()
	return d.tryLeasedLookup(request, false)
}

// tryLeasedLookup is serveLeasedLookup that may inspect the caller, and so block, if canInspect is set.
func (d *dispatcher) tryLeasedLookup(request requestloop.Request, canInspect bool) bool {
	header, fs := requestloop.GetInput[fuse.InHeader](request), d.fs
	if header.Opcode != opcodeLookup || !fs.isOrdinaryRequest(header) ||
		fs.client.GetThrottle().HasCallCapOfUID(header.Uid) { // admitNameChange may have to wait.
		return false
	}
	// Only the request's buffer has the name, so nothing below may keep it.
	nameBytes := request[unsafe.Sizeof(*header) : len(request)-1]
	at := dentryKey{fs.nodes.get(nodeID(header.NodeId)), unsafe.String(unsafe.SliceData(nameBytes), len(nameBytes))}
	directory, now := fs.directoryNodes.get(at), time.Now()
	if directory == nil || directory.inode.lastRename.isRecent(now) || at.parent.sealed.Load() != nil ||
		directory.inode.hasDisplacedNode.Load() {
		return false
	}
	storedKey := directory.dentryKey.Load()
	if *storedKey != at || fs.moves.mayAffectLookup(at, header.Unique) {
		return false
	}
	var reply struct {
		header fuse.OutHeader
		entry  fuse.EntryOut
	}
	if !fs.lookUpLeasedDirectory(header, *storedKey, directory, now, canInspect, &reply.entry) {
		return false
	}
	reply.header = fuse.OutHeader{Length: uint32(unsafe.Sizeof(reply)), Unique: header.Unique}
	fs.metrics.requestCounts[opcodeLookup].Inc()
	d.reportReplyError(header, d.device.WriteLookupReply((*[unsafe.Sizeof(reply)]byte)(unsafe.Pointer(&reply))[:]))
	return true
}

// isOrdinaryRequest reports whether a request comes from a visible program, and no rare state of the mount concerns it.
func (fs *fileSystem) isOrdinaryRequest(header *fuse.InHeader) bool {
	_, isCacheHelper := fs.helpers.FindCall(header.Pid)
	return header.Pid != 0 && !isCacheHelper && fs.moves.findHelperNode(threadID(header.Pid)) == nil &&
		!fs.isStopping.Load() && !fs.options.TraceRequests
}

// lookUpLeasedDirectory is lookUpName for the known node of a dentry key. After false, lookUpName must follow.
func (fs *fileSystem) lookUpLeasedDirectory(
	header *fuse.InHeader, at dentryKey, directory *kernelNode, now time.Time, canInspect bool, out *fuse.EntryOut,
) bool {
	thread := threadID(header.Pid)
	tracked := fs.threads.get(thread)
	current := tracked.descent
	isContinued := current.isContinuedBy(at.parent, at.name, now)
	if !isContinued && !canInspect || tracked.isRetry() || tracked.earlyRead != nil ||
		fs.deferredErrors.get(deferredErrorKey{thread, at.parent.id}) != nil {
		return false
	}
	caller := fs.getGrouplessCaller(header)
	if isContinued && current.caller != nil && current.caller.Uid == header.Uid && current.caller.Gid == header.Gid {
		caller = current.caller
	} else if canInspect && (!canSearch(caller, at.parent) || !canSearch(caller, directory)) {
		caller = fs.getCaller(header)
	}
	state, isLeased := fs.readLeasedDirectory(caller, at)
	if !isLeased || state.GetInode() != directory.inode.number {
		return false
	}
	if !isContinued {
		if current = inspectDescent(thread); current.mayLeaveThroughParent() {
			return false
		}
	}
	if !fs.addLeasedReference(directory, at, state, thread, out) {
		return false
	}
	tracked.unleasedRead, tracked.staleParent = nil, 0
	tracked.recordFoundEntry(newFoundEntry(at, state), now)
	if caller.GroupSource == uint32(posix.GroupsListed) {
		current.caller = caller
	}
	tracked.descent = current.extendTo(directory, at.name, now)
	fs.threads.set(thread, tracked)
	fs.clearDeferredError(deferredErrorKey{thread, directory.id})
	return true
}

// readLeasedDirectory returns the directory at a dentry key, if it is leased and caller can search it and its parent.
func (fs *fileSystem) readLeasedDirectory(caller *namespacepb.Caller, at dentryKey) (metaclient.State, bool) {
	state, isLeased := fs.client.Meta.LookUpLeasedDirectory(caller, at.parent.inode.number, at.name)
	return state, isLeased && caller.HasAccess(state.Attributes, namespacepb.AccessExecute)
}

// canSearch uses the attributes of directory that the mount has seen last.
func canSearch(caller *namespacepb.Caller, directory *kernelNode) bool {
	return caller.HasAccess(directory.loadAttributes(), namespacepb.AccessExecute)
}

// addLeasedReference is replyWithDirectory, unless that would wait or select another node than directory.
func (fs *fileSystem) addLeasedReference(
	directory *kernelNode, at dentryKey, state metaclient.State, thread threadID, out *fuse.EntryOut,
) bool {
	if !directory.inode.mu.TryLock() {
		return false
	}
	defer directory.inode.mu.Unlock()
	if directory.lookupCount == 0 || *directory.dentryKey.Load() != at {
		return false
	}
	if directory.inode.file.Observe(state); directory.hasEndedSeal() {
		return false
	}
	fs.fillEntry(directory, thread, out)
	fs.markSealedRoot(directory, out)
	return true
}
