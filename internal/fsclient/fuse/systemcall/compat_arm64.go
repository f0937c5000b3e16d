package systemcall

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// An A64 instruction is an "svc" if its bits in supervisorCallMask equal supervisorCallBits.
const (
	supervisorCallMask = 0xffe0001f
	supervisorCallBits = 0xd4000001
)

// armNumbers maps the numbers of 32-bit ARM to native ones. It must have every call that this package names.
var armNumbers = map[uint64]uint64{
	3: unix.SYS_READ, 4: unix.SYS_WRITE, 11: unix.SYS_EXECVE, 12: unix.SYS_CHDIR,
	21: unix.SYS_MOUNT, 55: unix.SYS_FCNTL, 61: unix.SYS_CHROOT, 92: unix.SYS_TRUNCATE,
	99: unix.SYS_STATFS, 108: unix.SYS_FSTAT, 145: unix.SYS_READV, 146: unix.SYS_WRITEV,
	180: unix.SYS_PREAD64, 181: unix.SYS_PWRITE64, 187: unix.SYS_SENDFILE, 193: unix.SYS_TRUNCATE,
	197: unix.SYS_FSTAT, 221: unix.SYS_FCNTL, 226: unix.SYS_SETXATTR, 227: unix.SYS_LSETXATTR,
	229: unix.SYS_GETXATTR, 230: unix.SYS_LGETXATTR, 232: unix.SYS_LISTXATTR, 233: unix.SYS_LLISTXATTR,
	235: unix.SYS_REMOVEXATTR, 236: unix.SYS_LREMOVEXATTR, 239: unix.SYS_SENDFILE, 266: unix.SYS_STATFS,
	317: unix.SYS_INOTIFY_ADD_WATCH, 322: unix.SYS_OPENAT, 323: unix.SYS_MKDIRAT, 324: unix.SYS_MKNODAT,
	325: unix.SYS_FCHOWNAT, 327: unix.SYS_NEWFSTATAT, 328: unix.SYS_UNLINKAT, 329: unix.SYS_RENAMEAT,
	330: unix.SYS_LINKAT, 331: unix.SYS_SYMLINKAT, 332: unix.SYS_READLINKAT, 333: unix.SYS_FCHMODAT,
	334: unix.SYS_FACCESSAT, 340: unix.SYS_SPLICE, 348: unix.SYS_UTIMENSAT, 361: unix.SYS_PREADV,
	362: unix.SYS_PWRITEV, 382: unix.SYS_RENAMEAT2, 387: unix.SYS_EXECVEAT, 391: unix.SYS_COPY_FILE_RANGE,
	392: unix.SYS_PREADV2, 393: unix.SYS_PWRITEV2, 397: unix.SYS_STATX, 412: unix.SYS_UTIMENSAT,
	428: unix.SYS_OPEN_TREE, 429: unix.SYS_MOVE_MOUNT, 439: unix.SYS_FACCESSAT2,
	431: unix.SYS_FSCONFIG, 437: unix.SYS_OPENAT2, 452: unix.SYS_FCHMODAT2,
	52: unix.SYS_UMOUNT2, 370: unix.SYS_NAME_TO_HANDLE_AT, 426: unix.SYS_IO_URING_ENTER,
	94: unix.SYS_FCHMOD, 95: unix.SYS_FCHOWN, 207: unix.SYS_FCHOWN,
	228: unix.SYS_FSETXATTR, 231: unix.SYS_FGETXATTR, 237: unix.SYS_FREMOVEXATTR,
}

// translateToNative converts a call of a 32-bit ARM program.
func (c *Call) translateToNative() {
	var instruction [4]byte
	switch {
	case !c.hasLowAddresses():
	case !c.readMemory(uintptr(c.getProgramCounter())-uintptr(len(instruction)), instruction[:]):
		*c = Call{}
	case binary.LittleEndian.Uint32(instruction[:])&supervisorCallMask != supervisorCallBits:
		c.translateCompatCall(armNumbers)
	}
}
