package procfs

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// nonFatalSignals is the mask of the signals whose default action does not end a process.
const nonFatalSignals = (1<<unix.SIGCHLD | 1<<unix.SIGCONT | 1<<unix.SIGURG | 1<<unix.SIGWINCH |
	1<<unix.SIGSTOP | 1<<unix.SIGTSTP | 1<<unix.SIGTTIN | 1<<unix.SIGTTOU) >> 1

// HasExited reports whether thread certainly no longer exists.
func HasExited(thread ThreadID) bool {
	return thread != 0 && errors.Is(unix.Kill(int(thread), 0), unix.ESRCH)
}

// IsKilled reports whether a signal will end thread when its system call returns, or
// has ended it, so that it is closing its descriptors. It takes the exec lock only
// of a thread that is exiting.
func IsKilled(thread ThreadID) bool {
	const exitCodeIndex = 49 // Counted from the field after the command name.
	status := ReadStatus(thread)
	if status == nil {
		return false
	}
	// An exiting thread releases its memory before it closes its descriptors.
	if isKilled := hasFatalSignal(status); isKilled || bytes.Contains(status, []byte("\nVmSize:")) {
		return isKilled
	}
	line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/stat", thread, thread))
	fields := bytes.Fields(line[bytes.LastIndexByte(line, ')')+1:])
	if len(fields) <= exitCodeIndex {
		return false
	}
	exitCode, _ := strconv.ParseUint(string(fields[exitCodeIndex]), 10, 32)
	return unix.WaitStatus(exitCode).Signaled()
}

// hasFatalSignal examines the content of a thread's status file.
func hasFatalSignal(status []byte) bool {
	parseMask := func(name string) uint64 {
		_, rest, _ := bytes.Cut(status, []byte("\n"+name+":"))
		line, _, _ := bytes.Cut(rest, []byte("\n"))
		mask, _ := strconv.ParseUint(string(bytes.TrimSpace(line)), 16, 64)
		return mask
	}
	pending := parseMask("ShdPnd")
	// Every exit_group sends SIGKILL to the other threads, and one that is already exiting never dequeues it.
	if bytes.Contains(status, []byte("\nVmSize:")) {
		pending |= parseMask("SigPnd")
	}
	return pending&^(parseMask("SigBlk")|parseMask("SigIgn")|parseMask("SigCgt")|nonFatalSignals) != 0
}
