package requestloop

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Opcodes of <linux/fuse.h>, which go-fuse does not export.
const (
	OpcodeLookup      = 1
	OpcodeForget      = 2
	OpcodeGetAttr     = 3
	OpcodeSetAttr     = 4
	OpcodeSymlink     = 6
	OpcodeMknod       = 8
	OpcodeMkdir       = 9
	OpcodeUnlink      = 10
	OpcodeRmdir       = 11
	OpcodeRename      = 12
	OpcodeLink        = 13
	OpcodeOpen        = 14
	OpcodeRead        = 15
	OpcodeWrite       = 16
	OpcodeStatFs      = 17
	OpcodeRelease     = 18
	OpcodeFsync       = 20
	OpcodeSetXattr    = 21
	OpcodeGetXattr    = 22
	OpcodeListXattr   = 23
	OpcodeRemoveXattr = 24
	OpcodeReadDir     = 28
	OpcodeReleaseDir  = 29
	OpcodeAccess      = 34
	OpcodeCreate      = 35
	OpcodeInterrupt   = 36
	OpcodeIoctl       = 39
	OpcodeBatchForget = 42
	OpcodeFallocate   = 43
	OpcodeRename2     = 45
	OpcodeLseek       = 46

	OpcodeCopyFileRange   = 47
	OpcodeCopyFileRange64 = 53
)

// Device is a blocking descriptor of /dev/fuse. It must stay open until Loop.Run returns.
type Device int

// IsDisconnected reports whether the kernel has ended the connection.
func (d Device) IsDisconnected() bool {
	readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(d)}}, 0) // POLLERR needs no request.
	return readyCount > 0
}

// WriteReply sends the concatenation of parts as one message.
func (d Device) WriteReply(parts ...[]byte) error {
	_, err := unix.Writev(int(d), parts)
	return err
}

// WriteLookupReply sends the reply to a LOOKUP. That never blocks, so the thread keeps its processor.
func (d Device) WriteLookupReply(reply []byte) error {
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(d), uintptr(unsafe.Pointer(&reply[0])), uintptr(len(reply)))
	if errno != 0 {
		return errno
	}
	return nil
}
