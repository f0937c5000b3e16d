package procfs

import (
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// lastThreadedProcess is the last process that FindProcess had to read from /proc.
var lastThreadedProcess atomic.Uint32

// FindProcess returns the process of thread, or 0 if it is not visible. The usual case takes
// one system call: signal 0 delivers nothing, and only tests whether a process has the thread.
func FindProcess(thread ThreadID) ThreadID {
	if thread == 0 {
		return 0
	}
	for _, process := range [...]ThreadID{thread, ThreadID(lastThreadedProcess.Load())} {
		if unix.Tgkill(int(process), int(thread), 0) == nil {
			return process
		}
	}
	status := ReadStatus(thread)
	if status == nil {
		return 0
	}
	process := parseStatusField(status, "\nTgid:")
	lastThreadedProcess.Store(uint32(process))
	return process
}
