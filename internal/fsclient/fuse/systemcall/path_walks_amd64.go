package systemcall

import "golang.org/x/sys/unix"

// C libraries use these calls, which newer architectures lack.
func init() {
	createCalls[unix.SYS_CREAT] = true
	addWalkSignature(walkSignature{sendsRequest, []int{0}, false}, unix.SYS_OPEN, unix.SYS_STAT, unix.SYS_LSTAT,
		unix.SYS_ACCESS, unix.SYS_CHMOD, unix.SYS_CHOWN, unix.SYS_LCHOWN)
	addWalkSignature(walkSignature{sendsNoRequest, []int{0}, false}, unix.SYS_READLINK)
	addWalkSignature(walkSignature{changesEntry, []int{0}, false},
		unix.SYS_CREAT, unix.SYS_MKDIR, unix.SYS_MKNOD, unix.SYS_RMDIR, unix.SYS_UNLINK)
	addWalkSignature(walkSignature{changesEntry, []int{1}, false}, unix.SYS_SYMLINK)
	addWalkSignature(walkSignature{changesEntry, []int{0, 1}, false}, unix.SYS_LINK, unix.SYS_RENAME)
}
