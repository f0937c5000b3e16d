package fuse

import (
	"bytes"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
)

// The functions of this file run while the inspected thread waits for the
// daemon, possibly inside execve. They must not open the files of /proc that
// take the thread's exec lock, such as stat and maps.

// readSupplementaryGroups returns the groups of a thread, or nil if the thread
// is not visible in /proc.
func readSupplementaryGroups(thread threadID) []uint32 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", thread))
	if err != nil || !systemcall.HasOwnProcFileSystem() {
		return nil
	}
	_, rest, _ := bytes.Cut(status, []byte("\nGroups:"))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	var groups []uint32
	for field := range bytes.FieldsSeq(line) {
		if group, err := strconv.ParseUint(string(field), 10, 32); err == nil {
			groups = append(groups, uint32(group))
		}
	}
	return groups
}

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
