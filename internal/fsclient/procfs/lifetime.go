package procfs

import (
	"bytes"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Lifetime records when a process ran, which identifies the orphans that it leaves more narrowly than an Ancestor.
type Lifetime struct {
	// Ancestry has the process, its parent, and so on.
	Ancestry []ThreadID
	// Start is when the process started, or when WatchProcess first saw it if its exec lock may have been held.
	Start        Instant
	processGroup ThreadID
	cgroups      []byte
	// end is set shortly after the exit.
	end atomic.Pointer[Instant]
}

// watchedProcesses maps the ThreadID of a running process to its *Lifetime.
var watchedProcesses sync.Map

// WatchProcess returns the lifetime of process, or nil if it is not visible. It may run during an execve of process.
func WatchProcess(process ThreadID) *Lifetime {
	if known, isKnown := watchedProcesses.Load(process); isKnown {
		return known.(*Lifetime)
	}
	l := &Lifetime{
		Ancestry: ListAncestry(process), Start: Instant{ReadInstant().Tick, process},
		processGroup: readStatus(process).processGroup, cgroups: readProcessFile(process, "cgroup"),
	}
	if len(l.Ancestry) == 0 {
		return nil
	}
	if IsExiting(process) {
		l.Start = ReadStart(process)
	}
	descriptor, err := unix.PidfdOpen(int(process), 0)
	if err != nil {
		return nil
	}
	watchedProcesses.Store(process, l)
	go func() {
		waitForExit(descriptor)
		l.end.Store(new(ReadInstant()))
		watchedProcesses.Delete(process)
	}()
	return l
}

// waitForExit waits until the pidfd descriptor is readable, without occupying a thread, and closes it.
func waitForExit(descriptor int) {
	_ = unix.SetNonblock(descriptor, true) // These calls fail only for an invalid descriptor.
	file := os.NewFile(uintptr(descriptor), "pidfd")
	defer file.Close()
	connection, _ := file.SyscallConn()
	_ = connection.Read(func(uintptr) bool {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		return readyCount > 0
	})
}

func (l *Lifetime) hasEnded() bool {
	status := readProcessFile(l.Ancestry[0], "status")
	return l.end.Load() != nil || len(status) == 0 || bytes.Contains(status, []byte("\nState:\tZ"))
}

// Orphan is a process whose present parent may have adopted it.
type Orphan struct {
	status, parent processStatus
	start          Instant
	cgroups        []byte
}

// ListOrphans returns the possible orphans in the ancestry of thread. It takes their exec locks.
func ListOrphans(thread ThreadID) (orphans []Orphan) {
	child := readStatus(thread)
	for depth := 0; child.parent != 0 && depth < maxAncestryLength; depth++ {
		parent := readStatus(child.parent)
		if parent.isInit || child.processGroup != parent.processGroup && child.processGroup != child.id {
			orphans = append(orphans, Orphan{child, parent, ReadStart(child.id), readProcessFile(child.id, "cgroup")})
		}
		child = parent
	}
	return orphans
}

// HasLeftOrphan reports whether orphan started while the process ran, in its cgroups, and in its process group or
// in a new session.
func (l *Lifetime) HasLeftOrphan(orphan Orphan) bool {
	end := l.end.Load()
	if !orphan.start.IsAfter(l.Start) || end != nil && orphan.start.IsAfter(*end) ||
		!bytes.Equal(orphan.cgroups, l.cgroups) {
		return false
	}
	hasSameGroup := orphan.status.processGroup == l.processGroup
	if hasSameGroup && orphan.parent.processGroup != l.processGroup {
		return true
	}
	// The init process of a container also has children of its own.
	return (hasSameGroup || orphan.status.session == orphan.status.id) && l.hasEnded()
}
