package procfs

import (
	"strconv"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// ThreadFiles reads one file of /proc/TID, which the kernel must produce in a single read. It keeps recent
// descriptors, because open and close cost more than the read. Such a descriptor fails once its thread has exited,
// even if the id is reused, and the kernel checks the permission at each read.
type ThreadFiles struct {
	Name      string
	idleFiles [512]atomic.Pointer[threadFile]
}

type threadFile struct {
	thread     ThreadID
	descriptor int
}

var statusFiles, commandNameFiles = ThreadFiles{Name: "status"}, ThreadFiles{Name: "comm"}

// Read copies the start of the file of thread into buffer, and returns the length.
func (f *ThreadFiles) Read(thread ThreadID, buffer []byte) (int, error) {
	slot := &f.idleFiles[int(thread)%len(f.idleFiles)]
	if file := slot.Swap(nil); file != nil && file.thread != thread {
		_ = unix.Close(file.descriptor)
	} else if file != nil {
		if length, err := file.readAndCache(slot, buffer); err == nil {
			return length, nil
		}
	}
	descriptor, err := unix.Open("/proc/"+strconv.Itoa(int(thread))+"/"+f.Name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	return (&threadFile{thread, descriptor}).readAndCache(slot, buffer)
}

// readAll returns the file of thread, or nil if it is not visible.
func (f *ThreadFiles) readAll(thread ThreadID, expectedBytes int) []byte {
	for ; thread != 0 && IsAvailable(); expectedBytes *= 4 {
		buffer := make([]byte, expectedBytes)
		if length, err := f.Read(thread, buffer); err != nil {
			break
		} else if length < len(buffer) {
			return buffer[:length]
		}
	}
	return nil
}

// ReadStatus returns /proc/TID/status, or nil if thread is not visible.
func ReadStatus(thread ThreadID) []byte { return statusFiles.readAll(thread, 2048) }

// readAndCache passes f to slot after a successful read, or else closes it.
func (f *threadFile) readAndCache(slot *atomic.Pointer[threadFile], buffer []byte) (int, error) {
	length, err := unix.Pread(f.descriptor, buffer, 0)
	if err != nil || !slot.CompareAndSwap(nil, f) {
		_ = unix.Close(f.descriptor)
	}
	return length, err
}
