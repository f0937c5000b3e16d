package fuse

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
)

// The functions of this file run while the inspected thread waits for the
// daemon, possibly inside execve. They must not open the files of /proc that
// take the thread's exec lock, such as stat and maps.

// areSeparateProcesses reports whether both threads certainly exist and belong
// to different processes.
func areSeparateProcesses(first, second threadID) bool {
	if first == second || first == 0 || second == 0 || !systemcall.HasOwnProcFileSystem() {
		return false
	}
	hasThread := func(process, thread threadID) bool {
		return unix.Access(fmt.Sprintf("/proc/%d/task/%d", process, thread), unix.F_OK) == nil
	}
	return !hasThread(first, second) && hasThread(first, first) && hasThread(second, second)
}
