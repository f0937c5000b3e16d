package fuse

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/handover"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/requestloop"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
)

// This is a predecessor's side of a reloaded mount. It accepts the offers for a file while a new node would make a
// difference to the file's users, and those for its directories (kept_directories.go). All other files move to
// the successor with their next LOOKUP, so that the predecessor can exit although some job always reads them.

// keptFiles is the state of those decisions.
type keptFiles struct {
	// earlyHandles has, by file, the ids of the handles from before the reload. It is constant.
	earlyHandles map[ids.Inode][]uint64

	mu sync.Mutex
	// lookupCounts has the accepted LOOKUPs that have no node yet, and under 0 the CREATEs.
	lookupCounts map[ids.Inode]int
	directories  map[ids.Inode]*keptDirectory
}

// recordEarlyHandles runs while the reading of requests is paused.
func (fs *fileSystem) recordEarlyHandles() {
	kept := &keptFiles{earlyHandles: make(map[ids.Inode][]uint64), lookupCounts: make(map[ids.Inode]int)}
	for id, h := range fs.fileHandles.All {
		kept.earlyHandles[h.GetInode()] = append(kept.earlyHandles[h.GetInode()], id)
	}
	kept.mu.Lock()
	defer kept.mu.Unlock()
	fs.kept.Store(kept)
	kept.directories = fs.findKeptDirectories()
}

func (fs *fileSystem) hasEarlyHandle(number ids.Inode) bool {
	kept := fs.kept.Load()
	return kept != nil && slices.ContainsFunc(kept.earlyHandles[number], func(id uint64) bool {
		return fs.fileHandles.get(id) != nil
	})
}

// GetInterest implements handover.Mount.
func (s *Server) GetInterest() handover.Interest {
	interest := handover.Interest{
		KeptDirectories: s.fs.kept.Load().listDirectories(), CoversAllNames: s.fs.files.HasDatabaseServer(),
	}
	interest.Directories = slices.Clone(interest.KeptDirectories)
	for number, i := range s.fs.inodes.All {
		if !i.isDirectory() {
			interest.Files = append(interest.Files, number)
			interest.Directories = append(interest.Directories, i.listDirectories()...)
		}
	}
	return interest
}

// needsOwnNode reports whether a user of the file number would notice a node of another process.
func (fs *fileSystem) needsOwnNode(number ids.Inode) bool {
	i := fs.inodes.get(number)
	if i == nil {
		return false
	}
	i.mu.Lock()
	dentries := slices.Clone(i.dentries)
	hasUntrackedUser := slices.ContainsFunc(i.nodes, func(n *kernelNode) bool {
		return n.view == nil || n.mayBeBound || n.watch != nil || n.lastEntry.isInOverlayLayer() ||
			n.mayHaveUpdateOpen()
	})
	i.mu.Unlock()
	return hasUntrackedUser || fs.hasEarlyHandle(number) || !i.file.HasOnlyPlainReaders() ||
		slices.ContainsFunc(dentries, fs.isCovered)
}

// mayBeDatabaseFile reports whether thread may use the name at a dentry key for a database of this process, outside
// its kept directories. An open database whose name begins that name may have been moved there.
func (fs *fileSystem) mayBeDatabaseFile(thread threadID, at dentryKey) bool {
	for _, h := range fs.fileHandles.All {
		if name, isFound := h.FindDatabaseName(at.parent.inode.number); isFound && strings.HasPrefix(at.name, name) {
			return true
		}
	}
	return fs.files.IsDatabaseServer(thread)
}

// hasLookedUp reports whether this process has answered a LOOKUP of a dentry key for the present call of thread.
func (fs *fileSystem) hasLookedUp(thread threadID, at dentryKey) bool {
	tracked := fs.threads.get(thread)
	return slices.ContainsFunc([]nodeID{tracked.lookupNode, tracked.earlierNode}, func(id nodeID) bool {
		n := fs.nodes.get(id)
		if n == nil {
			return false
		}
		n.inode.mu.Lock()
		defer n.inode.mu.Unlock()
		return n.lastEntry == at
	})
}

// ServeOwnRequest implements handover.Mount.
func (s *Server) ServeOwnRequest(request []byte) { s.dispatcher.serveOwnRequest(request) }

// TakeRetry implements handover.Mount.
func (s *Server) TakeRetry(thread uint32) uint8 {
	id := threadID(thread)
	if s.fs.threads.dropAbandonedRetry(id); !s.fs.threads.get(id).isRetry() {
		return uint8(requestVersionNode)
	}
	return uint8(s.fs.finishPathWalk(id, requestVersionNode).request)
}

// ServeOffer implements handover.Mount.
func (s *Server) ServeOffer(offer handover.Offer) handover.Answer {
	d, fs := s.dispatcher, s.fs.fileSystem
	request := requestloop.Request(offer.Request)
	header := requestloop.GetInput[fuse.InHeader](request)
	if header.Opcode == requestloop.OpcodeInterrupt { // A process that drains its requests may wait for this one.
		return handover.Answer{IsAccepted: d.recordInterrupt(request) || len(d.computeReply(request)) == 0}
	}
	if s.fs.useCount.Load() == 0 || !d.servingMu.TryRLock() {
		return handover.Answer{}
	}
	defer d.servingMu.RUnlock()
	acceptFailure := func(status fuse.Status) handover.Answer {
		if status.Ok() {
			return handover.Answer{}
		}
		return acceptWithError(header, status)
	}
	if err := fs.copyDirectories(offer.Directories); err != nil {
		return acceptFailure(fs.toStatus(err))
	}
	thread, parent := threadID(header.Pid), fs.nodes.get(nodeID(header.NodeId))
	var isAccepted bool
	switch header.Opcode {
	case requestloop.OpcodeLookup:
		return fs.serveOfferedLookup(header, dentryKey{parent, getName[fuse.InHeader](request)}, offer.File)
	case requestloop.OpcodeMkdir, requestloop.OpcodeRmdir:
		return acceptFailure(fs.serveDotLock(header, getName[fuse.InHeader](request)))
	case opcodeSyncFS:
		return acceptFailure(fs.syncFileSystem(header))
	case requestloop.OpcodeCreate:
		finish, isAdmitted := fs.admitName(thread, dentryKey{parent, getName[fuse.CreateIn](request)}, 0)
		if !isAdmitted {
			return handover.Answer{}
		}
		reply := d.computeReply(request)
		finish(getRepliedInode(reply))
		return handover.Answer{IsAccepted: true, Reply: reply}
	case requestloop.OpcodeUnlink:
		at := dentryKey{parent, getName[fuse.InHeader](request)}
		isAccepted = fs.hasLookedUp(thread, at) || fs.mayBeDatabaseFile(thread, at)
	case requestloop.OpcodeRename, requestloop.OpcodeRename2:
		source, _ := fs.parseRename(request)
		isAccepted = fs.hasLookedUp(thread, source)
	case requestloop.OpcodeLink:
		isAccepted = true
	}
	if !isAccepted {
		return handover.Answer{}
	}
	return handover.Answer{IsAccepted: true, Reply: d.computeReply(request)}
}

// computeReply serves a request whose reply has no payload, and returns that reply.
func (d *dispatcher) computeReply(request requestloop.Request) []byte {
	buffer := make([]byte, maxPlainReplyBytes)
	length, status := d.protocol.HandleRequest([][]byte{request}, [][]byte{buffer})
	if !status.Ok() {
		return encodeReplyHeader(buffer, requestloop.GetInput[fuse.InHeader](request), status, 0)
	}
	return buffer[:length]
}

// serveDotLock runs after the successor's MKDIR of name, or before its RMDIR.
func (fs *fileSystem) serveDotLock(header *fuse.InHeader, name string) fuse.Status {
	ctx, parent := fs.beginRequest(header)
	defer ctx.finish()
	serve := fs.files.PrepareDotUnlock
	if header.Opcode == requestloop.OpcodeMkdir {
		serve = fs.files.CompleteDotLock
	}
	return fs.toStatus(serve(ctx, ctx.thread, parent.inode.number, name))
}

// admitName reports whether this process serves the LOOKUP of the file number at a dentry key, or the CREATE if number
// is 0. If so, the caller must call finish with the file once that has its node.
func (fs *fileSystem) admitName(thread threadID, at dentryKey, number ids.Inode) (finish func(ids.Inode), _ bool) {
	kept := fs.kept.Load()
	kept.mu.Lock()
	defer kept.mu.Unlock()
	finishInDirectory, isInKeptDirectory := fs.admitToDirectoryLocked(kept, at.parent.inode.number, thread)
	isKeptFile := func() bool {
		return number != 0 && (kept.lookupCounts[number] > 0 || fs.needsOwnNode(number) ||
			fs.threads.get(thread).isRetry() && fs.inodes.get(number) != nil)
	}
	if !isInKeptDirectory && !isKeptFile() && !fs.mayBeDatabaseFile(thread, at) {
		return nil, false
	}
	kept.lookupCounts[number]++
	return func(file ids.Inode) {
		kept.mu.Lock()
		defer kept.mu.Unlock()
		if kept.lookupCounts[number]--; kept.lookupCounts[number] == 0 {
			delete(kept.lookupCounts, number)
		}
		if isInKeptDirectory {
			finishInDirectory(file)
		}
	}, true
}

func (kept *keptFiles) hasAdmittedName() bool {
	kept.mu.Lock()
	defer kept.mu.Unlock()
	return len(kept.lookupCounts) > 0
}

// serveOfferedLookup completes a LOOKUP for which the successor has found the file number at a dentry key.
func (fs *fileSystem) serveOfferedLookup(header *fuse.InHeader, at dentryKey, number ids.Inode) handover.Answer {
	ctx, _ := fs.beginRequest(header)
	defer ctx.finish()
	fs.threads.dropAbandonedRetry(ctx.thread)
	finish, isAdmitted := fs.admitName(ctx.thread, at, number)
	if !isAdmitted {
		return handover.Answer{}
	}
	defer finish(number)
	call, out := systemcall.Wait(int(ctx.thread)), new(fuse.EntryOut)
	if call.IsLink() {
		fs.refreshHelperDirectory(ctx)
	}
	// The successor's state may be older than a save of this process, and its epoch protects nothing here.
	state, err := fs.client.Meta.GetState(ctx, number)
	if errors.Is(err, syscall.ESTALE) {
		err = syscall.ENOENT
	}
	if err == nil {
		if file := fs.files.FindFile(number); file != nil {
			file.ObserveRead(state, ctx.startTime)
		}
		err = fs.replyWithEntry(ctx, ctx.thread, call, fs.getCaller(header), at, state, out)
	}
	if err != nil {
		return acceptWithError(header, fs.toStatus(err))
	}
	if n := fs.nodes.get(nodeID(out.NodeId)); n.view != nil && call.MayKeepReference() {
		fs.recordOpener(n, ctx.thread)
	}
	reply := encodeReplyHeader(nil, header, fuse.OK, len(getBytes(out)))
	return handover.Answer{IsAccepted: true, Reply: append(reply, getBytes(out)...)}
}
