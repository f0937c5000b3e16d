package procfs

import (
	"encoding/binary"
	"maps"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// killRetention is how long WasRecentlyKilled reports a process.
const killRetention = 2 * time.Second

// exitEventType is PROC_EVENT_EXIT.
const exitEventType = 0x80000000

// exitEvent is a message with the exit variant of struct proc_event.
type exitEvent struct {
	_                       connectorHeader
	Type                    uint32
	_                       [3]uint32
	Thread, Process, Status uint32
}

// exitMonitor receives exit statuses from the kernel's process connector. /proc has none for a reaped process.
type exitMonitor struct {
	mu     sync.Mutex
	socket int
	// killTimes is nil until socket is subscribed.
	killTimes map[ThreadID]time.Time
}

var processExits exitMonitor

// StartExitMonitor enables WasRecentlyKilled for later exits. It does nothing if it has succeeded before.
func StartExitMonitor() error {
	m := &processExits
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.killTimes != nil {
		return nil
	}
	connector, err := openForkConnector()
	if err != nil {
		return err
	}
	socket := connector.getDescriptor()
	m.socket, m.killTimes = socket, make(map[ThreadID]time.Time)
	go func() {
		for {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(socket), Events: unix.POLLIN}}, -1) // It can only be interrupted.
			m.mu.Lock()
			m.receiveEventsLocked()
			m.mu.Unlock()
		}
	}()
	return nil
}

// receiveEventsLocked empties the socket's queue, and removes the expired entries of killTimes.
func (m *exitMonitor) receiveEventsLocked() {
	maps.DeleteFunc(m.killTimes, func(_ ThreadID,
		killTime time.Time) bool {
		return time.Since(killTime) > killRetention
	})
	var event exitEvent
	buffer := make([]byte, binary.Size(event))
	for {
		length, sender, err := unix.Recvfrom(m.socket, buffer, unix.MSG_DONTWAIT)
		if err != nil {
			return
		}
		if address, isNetlink := sender.(*unix.SockaddrNetlink); !isNetlink || address.Pid != 0 {
			continue // Only the kernel has port 0.
		}
		_, err = binary.Decode(buffer[:length], binary.NativeEndian, &event)
		isProcessExit := err == nil && event.Type == exitEventType && event.Thread == event.Process
		if isProcessExit && unix.WaitStatus(event.Status).Signaled() {
			m.killTimes[ThreadID(event.Process)] = time.Now()
		}
	}
}

// WasRecentlyKilled reports whether process is reaped, and a signal is known to have ended it within killRetention.
// The kernel reports exits only to its initial namespaces.
func WasRecentlyKilled(process ThreadID) bool {
	m := &processExits
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.killTimes == nil || !HasExited(process) {
		return false
	}
	m.receiveEventsLocked()
	_, wasKilled := m.killTimes[process]
	return wasKilled
}
