package mount

import (
	"bytes"
	"hash/maphash"
	"strconv"

	"golang.org/x/sys/unix"
)

// systemCall is a hash of the number, arguments, stack pointer and program
// counter of a thread's system call. 0 means that the call is unknown.
//
// An open by name sends LOOKUP and OPEN. So does a stat by name that is followed
// by an open of /proc/self/fd/N or of a bind mount, which must see any save in
// between. FUSE does not mark the end of a system call, but /proc shows it.
type systemCall uint64

// maxSystemCallLineBytes exceeds one decimal and eight hexadecimal numbers.
const maxSystemCallLineBytes = 256

var systemCallSeed = maphash.MakeSeed()

// readSystemCall returns the call in which thread waits for a LOOKUP or OPEN. It
// needs the permission to trace the thread. It takes the thread's exec lock, which
// execve holds during FLUSH, but not during those two requests.
func readSystemCall(thread threadID) systemCall {
	// The os package would double the system calls of this function.
	descriptor, err := unix.Open("/proc/"+strconv.Itoa(int(thread))+"/syscall", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(descriptor)
	var buffer [maxSystemCallLineBytes]byte
	length, err := unix.Read(descriptor, buffer[:])
	if err != nil {
		return 0
	}
	return parseSystemCall(buffer[:length])
}

// parseSystemCall returns 0 unless different opens would give different lines.
func parseSystemCall(line []byte) systemCall {
	field, _, _ := bytes.Cut(line, []byte(" "))
	number, err := strconv.Atoi(string(field))
	switch {
	case err != nil, number < 0: // The thread is not asleep yet, or is in no call.
		return 0
	case number == unix.SYS_OPENAT2, number == unix.SYS_IO_URING_ENTER: // The flags are in memory.
		return 0
	case bytes.HasSuffix(line, []byte(" 0x0\n")): // An io_uring worker never runs user code.
		return 0
	}
	return systemCall(maphash.Bytes(systemCallSeed, line))
}

// isInProgress reports whether thread is still in the call.
func (call systemCall) isInProgress(thread threadID) bool {
	return call != 0 && call == readSystemCall(thread)
}
