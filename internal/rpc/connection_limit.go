package rpc

import (
	"sync"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
)

const (
	// evictionSampleSize makes the cost of a new connection independent of the number of connections.
	evictionSampleSize = 128
	// If most connections have a call in flight, as long polls cause, the idle ones are those that have just connected
	// or been answered. Their clients would dial again immediately, so they are closed only after minContendedIdleTime.
	minContendedIdleTime = 10 * time.Second
)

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
		if oldest := l.chooseIdleConnectionLocked(); oldest != nil {
			delete(l.mu.connections, oldest)
			oldest.close()
		}
	}
	l.mu.connections[added] = true
}

// chooseIdleConnectionLocked returns nil if no connection of its sample should be closed.
func (l *connectionLimit) chooseIdleConnectionLocked() (oldest *serverConnection) {
	sampleCount, idleCount := 0, 0
	for c := range l.mu.connections { // The iteration starts at a random element.
		if c.callCount.Load() == 0 {
			if idleCount++; oldest == nil || c.lastCallTime.Load() < oldest.lastCallTime.Load() {
				oldest = c
			}
		}
		if sampleCount++; sampleCount == evictionSampleSize {
			break
		}
	}
	if oldest != nil && 2*idleCount < sampleCount &&
		time.Since(oldest.server.startTime)-time.Duration(oldest.lastCallTime.Load()) < minContendedIdleTime {
		return nil
	}
	return oldest
}

func (l *connectionLimit) removeConnection(removed *serverConnection) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.mu.connections, removed)
}
