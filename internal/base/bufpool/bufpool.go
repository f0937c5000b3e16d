// Package bufpool recycles the byte buffers of the data path.
//
// Capacities are a power of two plus 1/16, at most 8 KiB, so that a block or a
// 64 KiB range of one stays in its size class when the hash tree is added.
package bufpool

import (
	"math/bits"
	"sync"
	"unsafe"
)

const (
	minShift = 9  // 512 B
	maxShift = 23 // 8 MiB

	maxSlackBytes = 8 << 10
)

// pools[shift] holds pointers to the first byte of buffers of getCapacity(shift)
// bytes. A pointer, unlike a slice, fits in an interface without an allocation.
var pools [maxShift + 1]sync.Pool

func getCapacity(shift int) int {
	return 1<<shift + min(1<<(shift-4), maxSlackBytes)
}

// getShift returns the smallest size class that holds length bytes.
func getShift(length int) int {
	shift := max(bits.Len(uint(length))-1, minShift)
	if length > getCapacity(shift) {
		shift++
	}
	return shift
}

// Get returns a buffer of the given length with arbitrary contents.
func Get(length int) []byte {
	shift := getShift(length)
	if shift > maxShift {
		return make([]byte, length)
	}
	if first, ok := pools[shift].Get().(*byte); ok {
		return unsafe.Slice(first, getCapacity(shift))[:length]
	}
	return make([]byte, length, getCapacity(shift))
}

// Put recycles a buffer that the caller no longer references. It ignores nil
// and any buffer whose capacity is not that of a size class.
func Put(buffer []byte) {
	shift := getShift(cap(buffer))
	if shift <= maxShift && cap(buffer) == getCapacity(shift) {
		pools[shift].Put(unsafe.SliceData(buffer))
	}
}
