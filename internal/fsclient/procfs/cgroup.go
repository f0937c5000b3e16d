package procfs

import (
	"bytes"
	"fmt"
	"os"
)

// IsInOwnCgroup reports whether thread is known to be in the same cgroups as this process.
func IsInOwnCgroup(thread ThreadID) bool {
	own, ownErr := os.ReadFile("/proc/self/cgroup")
	other, otherErr := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", thread))
	return IsAvailable() && ownErr == nil && otherErr == nil && bytes.Equal(own, other)
}
