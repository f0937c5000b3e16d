package systemcall

import (
	"encoding/binary"
	"math"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// A struct iovec of a 64-bit caller is an address and a length.
	iovecBytes        = 16
	iovecLengthOffset = 8
	// maxIovecCount is the kernel's UIO_MAXIOV.
	maxIovecCount = 1024
)

// ReadWriteLength returns the number of bytes that a write or one of its variants is to
// transfer. It returns 0 for any other call, and if the vector is unreadable.
func (c Call) ReadWriteLength() int64 {
	var length uint64
	for _, buffer := range c.readWriteBuffers() {
		length += buffer.length
	}
	maxLength := math.MaxInt32 &^ uint64(os.Getpagesize()-1) // The kernel's MAX_RW_COUNT.
	return int64(min(length, maxLength))
}

// IsWrittenByteReadable reports whether the byte at offset in the data of a write can be read without EFAULT.
func (c Call) IsWrittenByteReadable(offset uint64) bool {
	for _, buffer := range c.readWriteBuffers() {
		if offset < buffer.length {
			return c.readMemory(uintptr(buffer.address+offset), make([]byte, 1))
		}
		offset -= buffer.length
	}
	return false
}

// writeBuffer is a range of the caller's memory.
type writeBuffer struct {
	address, length uint64
}

func (c Call) readWriteBuffers() (buffers []writeBuffer) {
	switch c.number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		return []writeBuffer{{c.registers[1], c.registers[2]}}
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		vector := make([]byte, min(c.registers[2], maxIovecCount)*iovecBytes)
		if len(vector) == 0 || !c.readMemory(uintptr(c.registers[1]), vector) {
			return nil
		}
		for iovec := range slices.Chunk(vector, iovecBytes) {
			address, length := binary.NativeEndian.Uint64(iovec), binary.NativeEndian.Uint64(iovec[iovecLengthOffset:])
			buffers = append(buffers, writeBuffer{address, length})
		}
	}
	return buffers
}
