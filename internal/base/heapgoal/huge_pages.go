package heapgoal

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// UseHugePages asks the kernel to back the next sizeBytes of the heap with transparent huge pages. It touches no
// memory. That suits a heap that is searched at random, and not one of buffers (journal/shared-disk.md).
func UseHugePages(sizeBytes int) {
	// The runtime keeps the mapping of a freed object, and allocates from the lowest free addresses.
	_ = unix.Madvise(make([]byte, sizeBytes), unix.MADV_HUGEPAGE) // It fails on a kernel without huge pages.
	debug.FreeOSMemory()
}
