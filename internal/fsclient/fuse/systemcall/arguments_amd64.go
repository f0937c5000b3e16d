package systemcall

import "golang.org/x/sys/unix"

// musl uses open, which newer architectures lack.
func init() {
	openPathIndexes[unix.SYS_OPEN] = 0
}
