package rpc

import (
	"sync"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

// evictionSampleSize makes the cost of a new connection independent of the number of connections.
const evictionSampleSize = 128

// connectionLimit keeps the idle connections of clients from using the descriptors that a
// node needs for its files. A client dials again when it next calls.
type connectionLimit struct {
	maxCount int

	mu struct {
		sync.Mutex
		connections map[*serverConnection]bool
	}
}

// newConnectionLimit gives clients half of the process's descriptors.
func newConnectionLimit() *connectionLimit {
	var descriptors syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) // It fails only for invalid arguments.
	limit := &connectionLimit{maxCount: int(descriptors.Cur / 2)}
	limit.mu.connections = make(map[*serverConnection]bool)
	return limit
}

// addConnection closes the longest idle connection of a sample, if added exceeds the limit.
func (l *connectionLimit) addConnection(added *serverConnection) {
	if added.peer.Role&(pki.RoleMeta|pki.RoleStorage) != 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.mu.connections) >= l.maxCount {
		var oldest *serverConnection
		sampleCount := 0
		for c := range l.mu.connections { // The iteration starts at a random element.
			if c.callCount.Load() == 0 && (oldest == nil || c.lastCallTime.Load() < oldest.lastCallTime.Load()) {
				oldest = c
			}
			if sampleCount++; sampleCount == evictionSampleSize {
				break
			}
		}
		if oldest != nil {
			delete(l.mu.connections, oldest)
			oldest.close()
		}
	}
	l.mu.connections[added] = true
}

func (l *connectionLimit) removeConnection(removed *serverConnection) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.mu.connections, removed)
}
