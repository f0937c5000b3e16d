package systemcall

import (
	"strconv"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// procFile is an open /proc/TID/syscall. It fails once its thread has exited, even
// if the id is reused, and the kernel checks the permission at each read.
type procFile struct {
	thread, descriptor int
}

// idleFiles is a direct-mapped cache, because open and close cost more than the read.
var idleFiles [512]atomic.Pointer[procFile]

// readProcFile reads /proc/TID/syscall into buffer, and returns the length.
func readProcFile(thread int, buffer []byte) (int, error) {
	slot := &idleFiles[thread%len(idleFiles)]
	if file := slot.Swap(nil); file != nil && file.thread != thread {
		_ = unix.Close(file.descriptor)
	} else if file != nil {
		if length, err := file.readAndCache(slot, buffer); err == nil {
			return length, nil
		}
	}
	descriptor, err := unix.Open("/proc/"+strconv.Itoa(thread)+"/syscall", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	return (&procFile{thread, descriptor}).readAndCache(slot, buffer)
}

// readAndCache passes f to slot after a successful read, or else closes it.
func (f *procFile) readAndCache(slot *atomic.Pointer[procFile], buffer []byte) (int, error) {
	length, err := unix.Pread(f.descriptor, buffer, 0)
	if err != nil || !slot.CompareAndSwap(nil, f) {
		_ = unix.Close(f.descriptor)
	}
	return length, err
}
