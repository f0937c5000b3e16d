// Package procfs answers questions about the processes that use a mount.
//
// Its functions run while the inspected thread waits for the mount, possibly inside
// execve. Those that take a process's exec lock say so: execve holds that lock
// while it closes descriptors, so their callers must hold nothing that a close needs.
package procfs

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

const maxAncestryLength = 64

// ThreadID is the kernel's id of a thread. A process has the id of its first thread.
// It is 0 for a thread outside this PID namespace, and for the kernel's own writes.
type ThreadID uint32

// IsAvailable reports whether /proc shows the PID namespace of this process. If
// not, the thread id of a request names an unrelated thread there.
var IsAvailable = sync.OnceValue(func() bool {
	self, err := os.Readlink("/proc/self")
	return err == nil && self == strconv.Itoa(os.Getpid())
})

// HasThread reports whether both threads exist and belong to one process.
func HasThread(process, thread ThreadID) bool {
	return process != 0 && thread != 0 && IsAvailable() &&
		unix.Access(fmt.Sprintf("/proc/%d/task/%d", process, thread), unix.F_OK) == nil
}

// AreSeparateProcesses reports whether both threads exist and belong to different processes.
func AreSeparateProcesses(first, second ThreadID) bool {
	return first != second && !HasThread(first, second) && HasThread(first, first) && HasThread(second, second)
}

// ListAncestry returns the process of thread, its parent, and so on.
func ListAncestry(thread ThreadID) (processes []ThreadID) {
	for next := thread; next != 0 && len(processes) < maxAncestryLength && IsAvailable(); {
		status := ReadStatus(next)
		if status == nil {
			break
		}
		processes = append(processes, parseStatusField(status, "\nTgid:"))
		next = parseStatusField(status, "\nPPid:")
	}
	return processes
}

func parseStatusField(status []byte, prefix string) ThreadID {
	_, rest, _ := bytes.Cut(status, []byte(prefix))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	value, _ := strconv.ParseUint(string(bytes.TrimSpace(line)), 10, 32)
	return ThreadID(value)
}
