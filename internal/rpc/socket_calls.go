package rpc

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A socket never blocks, so its reads and writes do not tell the scheduler that they are system calls. That would wake
// the runtime's monitor thread in an idle process, and let it hand the processor to another thread during a long
// write (journal/data-path.md).

// maxWriteChunkCount bounds the time for which one write cannot be preempted.
const maxWriteChunkCount = 16

// socketReader is net.Conn.Read with such calls. One goroutine uses it.
type socketReader struct {
	connection net.Conn
	raw        syscall.RawConn
	// attempt is tryRead, bound once because that allocates.
	attempt     func(descriptor uintptr) (isDone bool)
	destination []byte
	byteCount   uintptr
	errno       syscall.Errno
}

func newSocketReader(connection net.Conn, raw syscall.RawConn) *socketReader {
	r := &socketReader{connection: connection, raw: raw}
	r.attempt = r.tryRead
	return r
}

func (r *socketReader) tryRead(descriptor uintptr) (isDone bool) {
	for r.errno = unix.EINTR; r.errno == unix.EINTR; {
		r.byteCount, _, r.errno = unix.RawSyscall6(unix.SYS_RECVFROM, descriptor,
			uintptr(unsafe.Pointer(&r.destination[0])), uintptr(len(r.destination)), 0, 0, 0)
	}
	return r.errno != unix.EAGAIN
}

func (r *socketReader) Read(destination []byte) (int, error) {
	if len(destination) == 0 {
		return 0, nil
	}
	r.destination = destination
	err := r.raw.Read(r.attempt)
	switch r.destination = nil; {
	case err != nil:
		return 0, err
	case r.errno != 0:
		return 0, &net.OpError{
			Op: "read", Net: "tcp", Source: r.connection.LocalAddr(), Addr: r.connection.RemoteAddr(),
			Err: os.NewSyscallError("recvfrom", r.errno),
		}
	case r.byteCount == 0:
		return 0, io.EOF
	default:
		return int(r.byteCount), nil
	}
}

// writeAvailable writes as much of chunks, none of which is empty, as the kernel accepts at once. It ignores errors.
func writeAvailable(descriptor uintptr, chunks [][]byte) (writtenBytes int) {
	var vectors [maxWriteChunkCount]unix.Iovec
	chunks = chunks[:min(len(chunks), len(vectors))]
	for index, chunk := range chunks {
		vectors[index].Base = &chunk[0]
		vectors[index].SetLen(len(chunk))
	}
	message := unix.Msghdr{Iov: &vectors[0]}
	message.SetIovlen(len(chunks))
	byteCount, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&message)),
		unix.MSG_NOSIGNAL)
	if errno != 0 {
		return 0
	}
	return int(byteCount)
}

// absentDescriptor is the syscall.RawConn of a connection without a file descriptor.
type absentDescriptor struct{}

func (absentDescriptor) Control(func(uintptr)) error    { return errors.ErrUnsupported }
func (absentDescriptor) Read(func(uintptr) bool) error  { return errors.ErrUnsupported }
func (absentDescriptor) Write(func(uintptr) bool) error { return errors.ErrUnsupported }
