package systemcall

import "golang.org/x/sys/unix"

// C libraries use these calls, which newer architectures lack.
func init() {
	openPathIndexes[unix.SYS_OPEN] = 0
	linkCalls[unix.SYS_LINK], unlinkCalls[unix.SYS_UNLINK] = true, true
	pathStatCalls[unix.SYS_STAT], pathStatCalls[unix.SYS_LSTAT] = true, true
	renamePathIndexes[unix.SYS_RENAME] = [2]int{0, 1}
	for _, number := range []uint64{
		unix.SYS_STAT, unix.SYS_LSTAT, unix.SYS_ACCESS, unix.SYS_UNLINK, unix.SYS_MKDIR, unix.SYS_RMDIR,
	} {
		singlePathIndexes[number] = 0
	}
}
