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
	switch c.number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		length = c.registers[2]
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		vector := make([]byte, min(c.registers[2], maxIovecCount)*iovecBytes)
		if len(vector) == 0 || !c.readMemory(uintptr(c.registers[1]), vector) {
			return 0
		}
		for iovec := range slices.Chunk(vector, iovecBytes) {
			length += binary.NativeEndian.Uint64(iovec[iovecLengthOffset:])
		}
	}
	maxLength := math.MaxInt32 &^ uint64(os.Getpagesize()-1) // The kernel's MAX_RW_COUNT.
	return int64(min(length, maxLength))
}
