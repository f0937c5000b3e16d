package blockstore

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/block"
)

const (
	hugePageSize = 2 << 20
	// writeBufferBytes holds any batch of puts with its headers. Only the used part takes memory.
	writeBufferBytes = maxLargeBatchBytes + block.MaxSize + hugePageSize
)

// writeBuffers is a memory mapping with one buffer of writeBufferBytes per appender.
//
// It asks for huge pages. A direct write is then one physical range instead of
// one per 4 KiB, which a virtual disk writes faster (journal/shared-disk.md).
type writeBuffers []byte

func mapWriteBuffers() (writeBuffers, error) {
	size := len(appenderModes)*writeBufferBytes + hugePageSize // The excess is for alignment.
	mapping, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of write buffers: %w", size, err)
	}
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // Small pages are only slower.
	return mapping, nil
}

func (buffers writeBuffers) getBuffer(id appenderID) []byte {
	paddingBytes := int(-uintptr(unsafe.Pointer(unsafe.SliceData(buffers))) % hugePageSize)
	return buffers[paddingBytes+int(id)*writeBufferBytes:][:writeBufferBytes:writeBufferBytes]
}

func (buffers writeBuffers) unmap() error {
	return unix.Munmap(buffers)
}
