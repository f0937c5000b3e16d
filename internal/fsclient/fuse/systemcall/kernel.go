package systemcall

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

var hasExecUpdateLock = sync.OnceValue(func() bool {
	var name unix.Utsname
	return unix.Uname(&name) == nil && releaseHasExecUpdateLock(unix.ByteSliceToString(name.Release[:]))
})

// releaseHasExecUpdateLock reports whether release is Linux 5.7 or later. Before
// that, /proc/TID/syscall takes cred_guard_mutex, which execve holds during the
// LOOKUP and OPEN of the program, so Read would deadlock.
func releaseHasExecUpdateLock(release string) bool {
	var major, minor int
	_, err := fmt.Sscanf(release, "%d.%d", &major, &minor)
	return err == nil && (major > 5 || major == 5 && minor >= 7)
}
