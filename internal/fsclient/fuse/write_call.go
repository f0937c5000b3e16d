package fuse

import (
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// findCallPart returns the position of an append's request in its system call.
func (fs *fileSystem) findCallPart(h *openfile.Handle, input *fuse.WriteIn) openfile.CallPart {
	if fs.isShortRequest(h, input) {
		return openfile.LastPart
	}
	// An unknown part costs nothing until another call must follow it.
	if h.UsesDirectIO() && int(input.Size) < fs.options.limits.requestBytes/2 && input.Flags&syscall.O_DSYNC == 0 &&
		h.GetPartialAppendBytes() == 0 && h.IsOnlyHandle() {
		return openfile.UnknownPart
	}
	part := fs.locateRequest(h, input, systemcall.Wait(int(input.Pid)), h.GetPartialAppendBytes())
	if part == openfile.InnerPart && h.FollowsUnknownPart() { // The call may have begun before those bytes.
		return openfile.UnknownPart
	}
	return part
}

// findPositionalCallPart is findCallPart for any other write.
func (fs *fileSystem) findPositionalCallPart(h *openfile.Handle, input *fuse.WriteIn) openfile.CallPart {
	if fs.isShortRequest(h, input) {
		return openfile.LastPart
	}
	call := systemcall.Wait(int(input.Pid))
	length := call.ReadWriteLength()
	if length == int64(input.Size) {
		return openfile.LastPart
	}
	// Write refuses a request beyond MaxFileSize without a save.
	offset, isKnown := call.ReadWriteOffset()
	if !isKnown || uint64(offset) > input.Offset || uint64(offset+length) > namespacepb.MaxFileSize {
		return openfile.UnknownPart
	}
	return fs.locateRequest(h, input, call, int64(input.Offset)-offset)
}

// isShortRequest reports whether the kernel cannot have split a call at the end of input.
func (fs *fileSystem) isShortRequest(h *openfile.Handle, input *fuse.WriteIn) bool {
	maxBytes, pageBytes := fs.options.limits.requestBytes, os.Getpagesize()
	// The kernel ends a direct request at a number of user pages, each of which may hold one byte of a vector.
	if h.UsesDirectIO() {
		return int(input.Size) < maxBytes/pageBytes
	}
	// A cached request ends at a page boundary of the file.
	return int(input.Size) < maxBytes && (input.Offset+uint64(input.Size))%uint64(pageBytes) != 0
}

// locateRequest returns the position of input in call, whose earlier requests have had start bytes.
func (fs *fileSystem) locateRequest(
	h *openfile.Handle, input *fuse.WriteIn, call systemcall.Call, start int64,
) openfile.CallPart {
	maxBytes := fs.options.limits.requestBytes
	maxPageCount, callLength, sentBytes := maxBytes/os.Getpagesize(), call.ReadWriteLength(), start+int64(input.Size)
	switch {
	case callLength == 0:
		return openfile.UnknownPart
	case sentBytes >= callLength:
		return openfile.LastPart
	case input.Offset+uint64(input.Size) >= procfs.ReadFileSizeLimit(threadID(input.Pid)):
		return openfile.UnknownPart // The kernel may have read another limit.
	case !h.UsesDirectIO():
		return openfile.InnerPart
	case int(input.Size) < maxBytes && call.CountWrittenPages(uint64(start), uint64(sentBytes)) < maxPageCount,
		!call.IsWrittenByteReadable(uint64(sentBytes)):
		return openfile.UnknownPart // RLIMIT_FSIZE or EFAULT has shortened the call.
	default:
		return openfile.InnerPart
	}
}
