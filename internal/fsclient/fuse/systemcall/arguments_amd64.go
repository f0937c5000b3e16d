package systemcall

import "golang.org/x/sys/unix"

// musl uses open, and glibc rename, which newer architectures lack.
func init() {
	openPathIndexes[unix.SYS_OPEN] = 0
	renamePathIndexes[unix.SYS_RENAME] = [2]int{0, 1}
}
