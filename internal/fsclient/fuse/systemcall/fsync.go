package systemcall

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

func (c Call) isFsync() bool { return c.number == unix.SYS_FSYNC || c.number == unix.SYS_FDATASYNC }

// ListConcurrentFsyncs returns the other threads of the caller's process that wait in an fsync of the
// same descriptor. It returns nil if c is any other call.
func (c Call) ListConcurrentFsyncs() (threads []procfs.ThreadID) {
	if !c.isFsync() {
		return nil
	}
	entries, _ := os.ReadDir("/proc/" + strconv.Itoa(c.thread) + "/task") // A process that has exited has none.
	for _, entry := range entries {
		thread, err := strconv.Atoi(entry.Name())
		if err != nil || thread == c.thread {
			continue
		}
		if other := Read(thread); other.isFsync() && other.registers[0] == c.registers[0] {
			threads = append(threads, procfs.ThreadID(thread))
		}
	}
	return threads
}
