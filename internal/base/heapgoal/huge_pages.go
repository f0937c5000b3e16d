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

// DisableHugePages keeps the kernel from making further huge pages, also from memory that the runtime has released.
func DisableHugePages() {
	_ = unix.Prctl(unix.PR_SET_THP_DISABLE, 1, 0, 0, 0) // Linux 3.15 and later accept these arguments.
}
