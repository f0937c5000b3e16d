package procfs

import (
	"os"
	"sync"
)

var readOwnMountNamespace = sync.OnceValues(func() (string, error) { return os.Readlink("/proc/self/ns/mnt") })

// SharesMountNamespace reports whether thread is certainly in the mount namespace of this process.
func SharesMountNamespace(thread ThreadID) bool {
	own, err := readOwnMountNamespace()
	return err == nil && ReadMountNamespace(thread).ID == own && IsAvailable()
}
