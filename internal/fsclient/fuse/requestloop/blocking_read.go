package requestloop

import (
	"syscall"
	"unsafe"
)

// A goroutine in an ordinary system call keeps its processor for 10 ms, and the runtime's monitor thread polls until it
// has taken that away. A mount with a request every few milliseconds would keep that thread polling permanently
// (journal/scheduler-overhead.md). The runtime keeps these two functions accessible: see go.dev/issue/67401.

//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()

// annotateRead is nil without the race detector.
var annotateRead func(descriptor int)

// readWithoutProcessor is unix.Read that releases its processor while it waits.
func (d Device) readWithoutProcessor(buffer []byte) (int, error) {
	length, errno := readBlocking(uintptr(d), unsafe.SliceData(buffer), uintptr(len(buffer)))
	if errno != 0 {
		return -1, errno
	}
	if annotateRead != nil {
		annotateRead(int(d))
	}
	return int(length), nil
}

// readBlocking must neither grow the stack nor call the race detector while it has no processor.
//
//go:nosplit
//go:norace
//go:nocheckptr
func readBlocking(descriptor uintptr, buffer *byte, bufferBytes uintptr) (uintptr, syscall.Errno) {
	enterBlockingSystemCall()
	length, _, errno := syscall.RawSyscall6(
		syscall.SYS_READ, descriptor, uintptr(unsafe.Pointer(buffer)), bufferBytes, 0, 0, 0)
	exitSystemCall()
	return length, errno
}
