package systemcall

import (
	"bytes"

	"golang.org/x/sys/unix"
)

// chunkBytes divides every page size, so that reading a path touches only the
// pages that the kernel has just read.
const chunkBytes = 256

// openPathIndexes has the index of the path argument of each call that opens a
// file. It omits openat2 and io_uring_enter, whose flags are not in registers.
var openPathIndexes = map[uint64]int{unix.SYS_OPENAT: 1, unix.SYS_EXECVE: 0}

// GetWriteFlags returns the RWF flags of a pwritev2, and 0 for any other call.
func (c Call) GetWriteFlags() uint64 {
	if c.number != unix.SYS_PWRITEV2 {
		return 0
	}
	return c.registers[5]
}

// ReadExclusiveRenamePaths returns the paths of a renameat2 with RENAME_NOREPLACE,
// and empty strings for any other call.
func (c Call) ReadExclusiveRenamePaths() (source, destination string) {
	if c.number != unix.SYS_RENAMEAT2 || c.registers[4]&unix.RENAME_NOREPLACE == 0 {
		return "", ""
	}
	return c.readPath(1), c.readPath(3)
}

// readPath returns the string to which an argument points, or "" if it is unreadable.
func (c Call) readPath(argumentIndex int) string {
	var path string
	var buffer [chunkBytes]byte
	for len(path) < unix.PathMax {
		address := uintptr(c.registers[argumentIndex]) + uintptr(len(path))
		chunk := buffer[address%chunkBytes:]
		local := unix.Iovec{Base: &chunk[0]}
		local.SetLen(len(chunk))
		if _, err := unix.ProcessVMReadv(c.thread, []unix.Iovec{local}, []unix.RemoteIovec{{Base: address, Len: len(chunk)}}, 0); err != nil {
			break
		}
		prefix, _, isTerminated := bytes.Cut(chunk, []byte{0})
		if path += string(prefix); isTerminated {
			return path
		}
	}
	return ""
}
