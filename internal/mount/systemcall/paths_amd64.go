package systemcall

import (
	"maps"

	"golang.org/x/sys/unix"
)

// This architecture also has the calls without a directory descriptor, and libc
// uses them.
func init() {
	maps.Copy(pathArguments, map[uint64][]int{
		unix.SYS_ACCESS:  {0},
		unix.SYS_CREAT:   {0},
		unix.SYS_LSTAT:   {0},
		unix.SYS_MKDIR:   {0},
		unix.SYS_OPEN:    {0},
		unix.SYS_RENAME:  {0, 1},
		unix.SYS_RMDIR:   {0},
		unix.SYS_STAT:    {0},
		unix.SYS_SYMLINK: {1},
		unix.SYS_UNLINK:  {0},
	})
}
