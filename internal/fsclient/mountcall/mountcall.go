// Package mountcall sends a request from a local process to the daemon of a mount,
// through an open directory of that mount. The kernel thereby identifies the
// caller, who needs no credentials; see journal/self-service.md.
//
// A call has three steps:
//
//  1. SubmitIoctl attaches the request to the directory handle, and returns the handle's id.
//  2. Setting WritableXattr to that id allows changes. The kernel refuses this
//     step on a read-only mount, which it does not do for an ioctl.
//  3. The first ReceiveIoctl starts the request. Each one returns the next part of
//     the response, or EAGAIN while the request runs. An empty part is the end.
//
// Closing the directory cancels the request.
package mountcall

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// FrameBytes is the size of the argument of both ioctls: a 16-bit length, a payload and padding.
	FrameBytes  = 1<<14 - 1
	lengthBytes = 2

	// SubmitIoctl is _IOWR('V', 0xe0, FrameBytes).
	SubmitIoctl = 3<<30 | FrameBytes<<16 | 'V'<<8 | 0xe0
	// ReceiveIoctl is _IOWR('V', 0xe1, FrameBytes).
	ReceiveIoctl = SubmitIoctl + 1
	// WritableXattr is in the system namespace, for which the kernel does not check the directory's mode.
	WritableXattr = "system.vulcan.writable"
)

// Context is what the mount has established about a call.
type Context struct {
	Core   *fsclient.Client
	Files  *openfile.Table
	Caller *namespacepb.Caller
	// Directory received the call, which must not reach anything outside it.
	Directory ids.Inode
	// MountRoot is Directory or the ancestor of it that the mount shows at its mount point.
	MountRoot  ids.Inode
	IsWritable bool
}

// Handler serves a request in the daemon, and returns the response.
type Handler func(ctx context.Context, call Context, request []byte) []byte

// EncodeFrame copies as much of payload into frame as fits, and returns that byte count.
func EncodeFrame(frame, payload []byte) int {
	byteCount := copy(frame[lengthBytes:], payload)
	binary.LittleEndian.PutUint16(frame, uint16(byteCount))
	clear(frame[lengthBytes+byteCount:]) // The daemon reuses buffers between users.
	return byteCount
}

// DecodeFrame returns a copy of the payload of frame.
func DecodeFrame(frame []byte) ([]byte, error) {
	if len(frame) != FrameBytes || binary.LittleEndian.Uint16(frame) > FrameBytes-lengthBytes {
		return nil, syscall.EINVAL
	}
	return bytes.Clone(frame[lengthBytes:][:binary.LittleEndian.Uint16(frame)]), nil
}

// Call sends request through directory, which serves one call, and returns the response.
func Call(ctx context.Context, directory *os.File, request []byte) ([]byte, error) {
	handleID, err := exchangeFrame(directory, SubmitIoctl, request)
	if err != nil {
		return nil, err
	}
	err = unix.Fsetxattr(int(directory.Fd()), WritableXattr, handleID, 0)
	if err != nil && !errors.Is(err, syscall.EROFS) {
		return nil, err
	}
	var response []byte
	for ctx.Err() == nil {
		part, err := exchangeFrame(directory, ReceiveIoctl, nil)
		if len(part) == 0 && !errors.Is(err, syscall.EAGAIN) {
			return response, err
		}
		response = append(response, part...)
	}
	return nil, ctx.Err()
}

func exchangeFrame(directory *os.File, command uintptr, payload []byte) ([]byte, error) {
	frame := make([]byte, FrameBytes)
	if EncodeFrame(frame, payload) < len(payload) {
		return nil, syscall.ENAMETOOLONG
	}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, directory.Fd(), command, uintptr(unsafe.Pointer(&frame[0])))
	if errno != 0 {
		return nil, errno
	}
	return DecodeFrame(frame)
}
