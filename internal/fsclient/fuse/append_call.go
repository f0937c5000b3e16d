package fuse

import (
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// findCallPart returns the position of an append's request in its system call.
func (fs *fileSystem) findCallPart(h *openfile.Handle, input *fuse.WriteIn) openfile.CallPart {
	maxBytes, pageBytes := fs.options.limits.requestBytes, os.Getpagesize()
	maxPageCount, end := maxBytes/pageBytes, input.Offset+uint64(input.Size)
	// The kernel ends a direct request at maxPageCount user pages, each of which may hold one byte of a vector.
	// A cached request ends at a page boundary of the file.
	if h.UsesDirectIO() && int(input.Size) < maxPageCount ||
		!h.UsesDirectIO() && int(input.Size) < maxBytes && end%uint64(pageBytes) != 0 {
		return openfile.LastPart
	}
	// An unknown part costs nothing until another call must follow it.
	if h.UsesDirectIO() && int(input.Size) < maxBytes/2 && input.Flags&syscall.O_DSYNC == 0 &&
		h.GetPartialAppendBytes() == 0 && h.IsOnlyHandle() {
		return openfile.UnknownPart
	}
	call := systemcall.Wait(int(input.Pid))
	callLength, start := call.ReadWriteLength(), h.GetPartialAppendBytes()
	sentBytes := start + int64(input.Size)
	switch {
	case callLength == 0:
		return openfile.UnknownPart
	case sentBytes >= callLength:
		return openfile.LastPart
	case h.FollowsUnknownPart(): // The call may have begun before start.
		return openfile.UnknownPart
	case end >= procfs.ReadFileSizeLimit(threadID(input.Pid)):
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
