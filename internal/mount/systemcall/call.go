// Package systemcall inspects the system call in which a thread waits for the
// reply to a FUSE request. FUSE says neither which call sent a request nor where
// a call ends, but /proc does.
//
// It needs Linux 5.7 and the permission to trace the thread. Without those, or if
// the thread is not asleep yet, the call is unknown. A caller must be correct in
// that case too.
package systemcall

import (
	"bytes"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	argumentCount = 6
	// maxLineBytes exceeds one decimal and eight hexadecimal numbers.
	maxLineBytes = 256
)

// Call is one thread's system call. The zero value is an unknown call.
type Call struct {
	thread int
	number uint64
	// registers are the arguments, the stack pointer and the program counter.
	registers [argumentCount + 2]uint64
}

// Read returns the call in which thread waits for a LOOKUP or OPEN. It takes the
// thread's exec lock, which execve holds during FLUSH, but not during those two
// requests.
func Read(thread int) Call {
	if !hasExecUpdateLock() || !HasOwnProcFileSystem() {
		return Call{}
	}
	// The os package would double the system calls of this function.
	descriptor, err := unix.Open("/proc/"+strconv.Itoa(thread)+"/syscall", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return Call{}
	}
	defer unix.Close(descriptor)
	var buffer [maxLineBytes]byte
	length, err := unix.Read(descriptor, buffer[:])
	if err != nil {
		return Call{}
	}
	return parseLine(thread, buffer[:length])
}

// parseLine returns an unknown call unless different opens would give different lines.
func parseLine(thread int, line []byte) Call {
	call := Call{thread: thread}
	field, rest, _ := bytes.Cut(bytes.TrimSpace(line), []byte(" "))
	var err error
	if call.number, err = strconv.ParseUint(string(field), 10, 64); err != nil {
		return Call{} // The thread is not asleep yet, or is in no call.
	}
	for index := range call.registers {
		field, rest, _ = bytes.Cut(rest, []byte(" "))
		if call.registers[index], err = strconv.ParseUint(string(field), 0, 64); err != nil {
			return Call{}
		}
	}
	hasFlagsInMemory := call.number == unix.SYS_OPENAT2 || call.number == unix.SYS_IO_URING_ENTER
	// An io_uring worker never runs user code, so its program counter is 0.
	if hasFlagsInMemory || call.registers[len(call.registers)-1] == 0 {
		return Call{}
	}
	return call
}

// IsInProgress reports whether the thread is still in the call, or in a later
// one that has the same registers.
func (c Call) IsInProgress() bool {
	return c != Call{} && c == Read(c.thread)
}
