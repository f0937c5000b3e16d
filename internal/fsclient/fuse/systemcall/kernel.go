package systemcall

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

var (
	hasExecUpdateLock = sync.OnceValue(func() bool { return releaseHasExecUpdateLock(readRelease()) })
	// IsUnmapSynchronous reports whether munmap waits for the replies to its WRITE requests. Linux
	// before 6.16 writes back from temporary pages.
	IsUnmapSynchronous = sync.OnceValue(func() bool { return IsKernelAtLeast(6, 16) })
)

// IsKernelAtLeast reports whether this machine runs that version of Linux or a later one.
func IsKernelAtLeast(major, minor int) bool { return isReleaseAtLeast(readRelease(), major, minor) }

func readRelease() string {
	var name unix.Utsname
	_ = unix.Uname(&name) // An empty release counts as the oldest.
	return unix.ByteSliceToString(name.Release[:])
}

// releaseHasExecUpdateLock reports whether release is Linux 5.7 or later. Before
// that, /proc/TID/syscall takes cred_guard_mutex, which execve holds during the
// LOOKUP and OPEN of the program, so Read would deadlock.
func releaseHasExecUpdateLock(release string) bool {
	return isReleaseAtLeast(release, 5, 7)
}

func isReleaseAtLeast(release string, minMajor, minMinor int) bool {
	var major, minor int
	_, err := fmt.Sscanf(release, "%d.%d", &major, &minor)
	return err == nil && (major > minMajor || major == minMajor && minor >= minMinor)
}
