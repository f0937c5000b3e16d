package systemcall

import (
	"bytes"

	"golang.org/x/sys/unix"
)

// chunkBytes divides every page size, so that reading a path touches only the
// pages that the kernel has just read. Another page could belong to a mapped
// file of this mount.
const chunkBytes = 512

// pathArguments has the indexes of the path arguments, by system call number.
var pathArguments = map[uint64][]int{
	unix.SYS_FACCESSAT:  {1},
	unix.SYS_FACCESSAT2: {1},
	unix.SYS_MKDIRAT:    {1},
	unix.SYS_MKNODAT:    {1},
	unix.SYS_NEWFSTATAT: {1},
	unix.SYS_OPENAT:     {1},
	unix.SYS_RENAMEAT:   {1, 3},
	unix.SYS_RENAMEAT2:  {1, 3},
	unix.SYS_STATX:      {1},
	unix.SYS_SYMLINKAT:  {2},
	unix.SYS_UNLINKAT:   {1},
}

// ReadPaths returns the paths that a common call resolves: the source and the
// destination of a rename, or else one path. It returns nil for other calls.
// The result is a hint, because another thread can overwrite the memory.
func (c Call) ReadPaths() []string {
	if c == (Call{}) {
		return nil
	}
	var paths []string
	for _, index := range pathArguments[c.number] {
		path, isRead := readString(c.thread, uintptr(c.registers[index]))
		if !isRead {
			return nil
		}
		paths = append(paths, path)
	}
	return paths
}

func readString(thread int, address uintptr) (string, bool) {
	var text []byte
	for len(text) < unix.PathMax {
		chunk := make([]byte, chunkBytes-address%chunkBytes)
		local := unix.Iovec{Base: &chunk[0]}
		local.SetLen(len(chunk))
		if _, err := unix.ProcessVMReadv(thread, []unix.Iovec{local}, []unix.RemoteIovec{{Base: address, Len: len(chunk)}}, 0); err != nil {
			break
		}
		prefix, _, isTerminated := bytes.Cut(chunk, []byte{0})
		if text = append(text, prefix...); isTerminated {
			return string(text), true
		}
		address += uintptr(len(chunk))
	}
	return "", false
}
