package systemcall

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// maxIovecCount is the kernel's UIO_MAXIOV.
const maxIovecCount = 1024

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

// ReadWriteOffset returns the file offset at which a write without O_APPEND has begun. The kernel advances the position
// of a descriptor only at the end of the call. isKnown is false for RWF_APPEND, and for the offset of a 32-bit call.
func (c Call) ReadWriteOffset() (offset int64, isKnown bool) {
	switch offset = int64(c.registers[3]); {
	case c.GetWriteFlags()&unix.RWF_APPEND != 0:
		return 0, false
	case c.number == unix.SYS_WRITE, c.number == unix.SYS_WRITEV, c.number == unix.SYS_PWRITEV2 && offset == -1:
		description, err := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", c.thread, int32(c.registers[0])))
		if err == nil {
			_, err = fmt.Sscanf(string(description), "pos: %d", &offset)
		}
		return offset, err == nil
	default:
		isPositional := c.number == unix.SYS_PWRITE64 || c.number == unix.SYS_PWRITEV || c.number == unix.SYS_PWRITEV2
		return offset, isPositional && !c.hasShortPointers
	}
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

// CountWrittenPages returns how many pages the kernel pins for the data of a write from start to end. A page counts
// once for each buffer in it.
func (c Call) CountWrittenPages(start, end uint64) (count int) {
	pageBytes, offset := uint64(os.Getpagesize()), uint64(0)
	for _, buffer := range c.readWriteBuffers() {
		if first, last := max(start, offset), min(end, offset+buffer.length); first < last {
			count += int((buffer.address+last-offset-1)/pageBytes-(buffer.address+first-offset)/pageBytes) + 1
		}
		offset += buffer.length
	}
	return count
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
		// A struct iovec is an address and a length.
		wordBytes, decodeWord := 8, binary.NativeEndian.Uint64
		if c.hasShortPointers {
			wordBytes, decodeWord = 4, func(word []byte) uint64 { return uint64(binary.NativeEndian.Uint32(word)) }
		}
		iovecBytes := 2 * wordBytes
		vector := make([]byte, int(min(c.registers[2], maxIovecCount))*iovecBytes)
		if len(vector) == 0 || !c.readMemory(uintptr(c.registers[1]), vector) {
			return nil
		}
		for iovec := range slices.Chunk(vector, iovecBytes) {
			buffers = append(buffers, writeBuffer{decodeWord(iovec), decodeWord(iovec[wordBytes:])})
		}
	}
	return buffers
}
