package fuse

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"syscall"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/handover"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/requestloop"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/mountcall"
)

// This is the reader's side of a reloaded mount. A request for a predecessor's node or handle is forwarded to it. A
// request for a name is offered to the predecessors, so that all users of a file have one process (kept_files.go).

// predecessors is constant from the first request on. It includes those that have exited since.
type predecessors []*handover.Predecessor

func (all predecessors) hasRunningProcess() bool {
	return slices.ContainsFunc(all, func(p *handover.Predecessor) bool { return !p.HasExited() })
}

// mayKeepFileIn reports whether a running predecessor is known to have used a name in directory.
func (all predecessors) mayKeepFileIn(directory *kernelNode) bool {
	return slices.ContainsFunc(all, func(p *handover.Predecessor) bool {
		return !p.HasExited() && p.IsInterested(directory.inode.number)
	})
}

// sortForFile returns the order of the offers for the file number. A process can accept a file because of its
// directory, so those that may have the file come first. The newest of them has taken it from the others.
func (all predecessors) sortForFile(number ids.Inode) (sorted predecessors) {
	for _, p := range all {
		if p.MayHaveFile(number) {
			sorted = slices.Insert(sorted, 0, p)
		} else {
			sorted = append(sorted, p)
		}
	}
	return sorted
}

// findCreator returns the predecessor that has created a node or handle, or nil.
func (all predecessors) findCreator(id uint64) *handover.Predecessor {
	for _, p := range all {
		if id-p.FirstID < handover.IDCount {
			return p
		}
	}
	return nil
}

// knowsDirectory reports whether p has a node for id, a directory of the reader. It has those that precede its reload.
func knowsDirectory(p *handover.Predecessor, id uint64) bool {
	return p != nil && (id == fuse.FUSE_ROOT_ID || int64(id-p.FirstID) < handover.IDCount)
}

// getBytes returns the memory of a structure of <linux/fuse.h>.
func getBytes[Structure any](structure *Structure) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(structure)), unsafe.Sizeof(*structure))
}

// getName returns the name that follows the Input of request.
func getName[Input any](request requestloop.Request) string {
	var input *Input
	name, _, _ := bytes.Cut(request[unsafe.Sizeof(*input):], []byte{0})
	return string(name)
}

// findForeignID returns the id of a node or handle of another process that request needs, or 0.
func (fs *fileSystem) findForeignID(request requestloop.Request) uint64 {
	header, handleID := requestloop.GetInput[fuse.InHeader](request), uint64(0)
	switch header.Opcode {
	case requestloop.OpcodeForget, requestloop.OpcodeBatchForget, requestloop.OpcodeInterrupt:
		return 0
	case requestloop.OpcodeLookup:
		for _, p := range fs.predecessors {
			// A directory can have the hidden name that a predecessor has given it. Only root has aliases.
			if header.Uid == 0 && bytes.HasPrefix(request[unsafe.Sizeof(*header):], []byte(p.AliasPrefix)) &&
				fs.directoryNodes.get(
					dentryKey{fs.nodes.get(nodeID(header.NodeId)), getName[fuse.InHeader](request)}) == nil {
				handleID = p.FirstID
			}
		}
	case requestloop.OpcodeReadDir:
		handleID = requestloop.GetInput[fuse.ReadIn](request).Fh
	case requestloop.OpcodeReleaseDir:
		handleID = requestloop.GetInput[fuse.ReleaseIn](request).Fh
	case requestloop.OpcodeIoctl:
		handleID = requestloop.GetInput[fuse.IoctlIn](request).Fh
	case requestloop.OpcodeSetXattr:
		const nameOffset = unsafe.Sizeof(*header) + 8 // The mount does not request FUSE_SETXATTR_EXT.
		if value, isFound := bytes.CutPrefix(request[nameOffset:], []byte(mountcall.WritableXattr+"\x00")); isFound {
			handleID, _ = strconv.ParseUint(string(value), 10, 64) // markCallWritable refuses other values.
		}
	}
	switch {
	case fs.nodes.get(nodeID(header.NodeId)) == nil:
		return header.NodeId
	case knowsDirectory(fs.predecessors.findCreator(handleID), header.NodeId): // A user can choose that id.
		return handleID
	default:
		return 0
	}
}

// forwardRequest reports whether request belongs to another process, and has been served.
func (d *dispatcher) forwardRequest(request requestloop.Request) bool {
	fs, header := d.fs, requestloop.GetInput[fuse.InHeader](request)
	if header.Opcode == requestloop.OpcodeCopyFileRange || header.Opcode == requestloop.OpcodeCopyFileRange64 {
		destination := requestloop.GetInput[fuse.CopyFileRangeIn](request).NodeIdOut
		if (header.NodeId-fs.firstID)/handover.IDCount != (destination-fs.firstID)/handover.IDCount {
			d.sendReply(header, encodeReplyHeader(nil, header, fuse.EXDEV, 0)) // The kernel then copies the bytes.
			return true
		}
	}
	id := fs.findForeignID(request)
	if id == 0 {
		return false
	}
	fs.requests.EnsureReader()
	if p := fs.predecessors.findCreator(id); p == nil || !p.ServeOwnRequest(request) {
		// The node of an exited process has no user, so the kernel repeats the path walk that has found it.
		d.sendReply(header, encodeReplyHeader(nil, header, fuse.Status(syscall.ESTALE), 0))
	}
	return true
}

// forwardForget must not block.
func (fs *fileSystem) forwardForget(id, count uint64) {
	if p := fs.predecessors.findCreator(id); p != nil {
		input := &fuse.ForgetIn{InHeader: fuse.InHeader{Opcode: requestloop.OpcodeForget, NodeId: id}, Nlookup: count}
		go p.ServeOwnRequest(getBytes(input))
	}
}

// offerRequest reports whether a predecessor has accepted request, and sends its reply.
func (d *dispatcher) offerRequest(request requestloop.Request) bool {
	fs, header := d.fs, requestloop.GetInput[fuse.InHeader](request)
	offer, parent := handover.Offer{Request: request}, fs.nodes.get(nodeID(header.NodeId))
	var answer handover.Answer
	switch header.Opcode {
	case requestloop.OpcodeInterrupt, opcodeSyncFS:
		answer = fs.makeOffer(fs.predecessors, offer)
	case requestloop.OpcodeCreate, requestloop.OpcodeUnlink, requestloop.OpcodeRmdir:
		answer = fs.makeOffer(fs.predecessors, offer, parent)
	case requestloop.OpcodeRename, requestloop.OpcodeRename2:
		if source, destination := fs.parseRename(request); fs.directoryNodes.get(source) == nil &&
			fs.directoryNodes.get(destination) == nil {
			answer = fs.makeOffer(fs.predecessors, offer, source.parent, destination.parent)
		}
	case requestloop.OpcodeLink:
		id := requestloop.GetInput[fuse.LinkIn](request).Oldnodeid
		if fs.nodes.get(nodeID(id)) != nil {
			return false
		}
		if p := fs.predecessors.findCreator(id); p != nil {
			p.AddInterests(parent.inode.number)
			answer = fs.makeOffer(predecessors{p}, offer, parent)
		}
		if !answer.IsAccepted {
			answer = acceptWithError(header, fuse.Status(syscall.ESTALE))
		}
	}
	if len(answer.Reply) > 0 {
		fs.finishPathWalk(threadID(header.Pid), requestVersionNode)
		d.sendReply(header, answer.Reply)
	}
	return answer.IsAccepted
}

// parseRename returns the dentry keys of a RENAME or RENAME2.
func (fs *fileSystem) parseRename(request requestloop.Request) (source, destination dentryKey) {
	input := requestloop.GetInput[struct {
		fuse.InHeader
		Newdir uint64
	}](request)
	names := request[unsafe.Sizeof(*input):]
	if input.Opcode == requestloop.OpcodeRename2 {
		names = request[unsafe.Sizeof(fuse.RenameIn{}):]
	}
	parts := bytes.Split(names, []byte{0})
	return dentryKey{fs.nodes.get(nodeID(input.NodeId)), string(parts[0])},
		dentryKey{fs.nodes.get(nodeID(input.Newdir)), string(parts[1])}
}

// makeOffer returns the answer of the first of candidates that accepts offer, whose request names directories.
func (fs *fileSystem) makeOffer(
	candidates predecessors, offer handover.Offer, directories ...*kernelNode,
) (answer handover.Answer) {
	numbers := []ids.Inode{offer.File}
	for _, directory := range directories {
		numbers = append(numbers, directory.inode.number)
	}
	header := requestloop.GetInput[fuse.InHeader](offer.Request)
	for _, p := range candidates.sortForFile(offer.File) {
		if p.HasExited() || len(directories) > 0 && !p.IsInterested(numbers...) {
			continue
		}
		fs.requests.EnsureReader()
		var err error
		if offer.Directories, err = fs.encodeDirectories(directories...); err != nil {
			return acceptWithError(header, fs.toStatus(err))
		}
		if answer = p.ServeOffer(offer); !answer.IsAccepted {
			if offer.File != 0 {
				p.RemoveKeptDirectory(directories[0].inode.number)
			}
			continue
		}
		p.AddInterests(numbers[1:]...)
		if file := getRepliedInode(answer.Reply); file != 0 {
			p.AddInterests(file)
			for _, other := range fs.predecessors {
				if other != p {
					other.RemoveFile(file)
				}
			}
		}
		for _, directory := range directories {
			directory.recordUse(math.MaxUint32) // Only the predecessor knows the references to its files.
		}
		break
	}
	return answer
}

// getRepliedInode returns the file for which reply has a node, or 0.
func getRepliedInode(reply []byte) ids.Inode {
	if len(reply) < replyHeaderBytes+int(unsafe.Sizeof(fuse.EntryOut{})) {
		return 0
	}
	return ids.Inode(requestloop.GetInput[fuse.EntryOut](reply[replyHeaderBytes:]).Ino)
}

// completeDotLock follows the MKDIR with header of a dentry key.
func (fs *fileSystem) completeDotLock(ctx *requestContext, header *fuse.InHeader, at dentryKey) error {
	if status, hasFailed := fs.offerName(header, at, 0, new(fuse.EntryOut)); hasFailed {
		return syscall.Errno(status)
	}
	return fs.files.CompleteDotLock(ctx, ctx.thread, at.parent.inode.number, at.name)
}

// offerLookup reports whether a predecessor has completed the LOOKUP that has found state at a dentry key.
func (fs *fileSystem) offerLookup(
	header *fuse.InHeader, at dentryKey, state metaclient.State, out *fuse.EntryOut,
) (_ fuse.Status, isAccepted bool) {
	if len(fs.predecessors) == 0 || state.IsDirectory() {
		return fuse.OK, false
	}
	// A file of this process may have been renamed or linked into a predecessor's directory.
	keepsDirectory := func(p *handover.Predecessor) bool { return p.KeepsDirectory(at.parent.inode.number) }
	if fs.inodes.get(state.GetInode()) != nil && (!slices.ContainsFunc(fs.predecessors, keepsDirectory) ||
		fs.needsOwnNode(state.GetInode()) || fs.threads.get(threadID(header.Pid)).isRetry()) {
		return fuse.OK, false
	}
	return fs.offerName(header, at, state.GetInode(), out)
}

// adoptRetry precedes this process's reply to the LOOKUP of the file number by call. If a predecessor has refused that
// open, this is its only repetition, which needs a node that cannot be refused.
func (fs *fileSystem) adoptRetry(thread threadID, call systemcall.Call, number ids.Inode) {
	if len(fs.predecessors) == 0 || thread == 0 || fs.threads.get(thread).isRetry() {
		return
	}
	if _, isOpen := call.GetOpenFlags(); !isOpen && call != (systemcall.Call{}) {
		return
	}
	for _, p := range fs.predecessors {
		if p.HasExited() || !p.MayHaveFile(number) {
			continue
		}
		if request := nodeRequest(p.TakeRetry(uint32(thread))); request != requestVersionNode {
			tracked := fs.threads.get(thread)
			tracked.request, tracked.requestCall = request, call
			fs.threads.set(thread, tracked)
			return
		}
	}
}

// acceptWithError returns the answer that fails the request with header.
func acceptWithError(header *fuse.InHeader, status fuse.Status) handover.Answer {
	return handover.Answer{IsAccepted: true, Reply: encodeReplyHeader(nil, header, status, 0)}
}

// offerName offers a step of the request with header, whose predecessor needs only the name at a dentry key. file
// is the result of a LOOKUP, whose reply it stores in out.
func (fs *fileSystem) offerName(
	header *fuse.InHeader, at dentryKey, file ids.Inode, out *fuse.EntryOut,
) (_ fuse.Status, isAccepted bool) {
	if !fs.predecessors.hasRunningProcess() {
		return fuse.OK, false
	}
	request := append(append(bytes.Clone(getBytes(header)), at.name...), 0)
	answer := fs.makeOffer(fs.predecessors, handover.Offer{Request: request, File: file}, at.parent)
	if !answer.IsAccepted {
		return fuse.OK, false
	}
	copy(getBytes(out), answer.Reply[replyHeaderBytes:])
	return fuse.Status(-requestloop.GetInput[fuse.OutHeader](answer.Reply).Status), true
}
