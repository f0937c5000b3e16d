package procfs

import (
	"os"
	"sync"
)

var readOwnMountNamespace = sync.OnceValues(func() (string, error) { return os.Readlink("/proc/self/ns/mnt") })

// SharesMountNamespace reports whether thread is certainly in the mount namespace of this process.
func SharesMountNamespace(thread ThreadID) bool {
	return ReadMountNamespace(thread).IsOwn()
}

// IsOwn reports whether n is certainly the mount namespace of this process.
func (n MountNamespace) IsOwn() bool {
	own, err := readOwnMountNamespace()
	return err == nil && n.ID == own && IsAvailable()
}
