package procfs

import (
	"fmt"
	"os"
	"sync"
)

var readOwnMountNamespace = sync.OnceValues(func() (string, error) { return os.Readlink("/proc/self/ns/mnt") })

// SharesMountNamespace reports whether thread is certainly in the mount namespace of this process.
func SharesMountNamespace(thread ThreadID) bool {
	own, err := readOwnMountNamespace()
	other, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", thread))
	return err == nil && other == own && IsAvailable()
}
