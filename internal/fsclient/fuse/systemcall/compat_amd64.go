package systemcall

import "golang.org/x/sys/unix"

// x32CallBit is set in the number of each call of the x32 ABI.
const x32CallBit = 1 << 30

// interruptInstruction is "int $0x80". It precedes the return address of every i386 call, because the kernel gives
// those that use the vDSO the address after that instruction too.
var interruptInstruction = [2]byte{0xcd, 0x80}

// i386Numbers maps the numbers of i386 to native ones. It must have every call that this package names.
var i386Numbers = map[uint64]uint64{
	3: unix.SYS_READ, 4: unix.SYS_WRITE, 5: unix.SYS_OPEN, 8: unix.SYS_CREAT,
	9: unix.SYS_LINK, 10: unix.SYS_UNLINK, 11: unix.SYS_EXECVE, 12: unix.SYS_CHDIR,
	14: unix.SYS_MKNOD, 15: unix.SYS_CHMOD, 16: unix.SYS_LCHOWN, 21: unix.SYS_MOUNT,
	33: unix.SYS_ACCESS, 38: unix.SYS_RENAME, 39: unix.SYS_MKDIR, 40: unix.SYS_RMDIR,
	55: unix.SYS_FCNTL, 61: unix.SYS_CHROOT, 83: unix.SYS_SYMLINK, 85: unix.SYS_READLINK,
	92: unix.SYS_TRUNCATE, 99: unix.SYS_STATFS, 106: unix.SYS_STAT, 107: unix.SYS_LSTAT,
	108: unix.SYS_FSTAT, 145: unix.SYS_READV, 146: unix.SYS_WRITEV, 180: unix.SYS_PREAD64,
	181: unix.SYS_PWRITE64, 182: unix.SYS_CHOWN, 187: unix.SYS_SENDFILE, 193: unix.SYS_TRUNCATE,
	195: unix.SYS_STAT, 196: unix.SYS_LSTAT, 197: unix.SYS_FSTAT, 198: unix.SYS_LCHOWN,
	212: unix.SYS_CHOWN, 221: unix.SYS_FCNTL, 226: unix.SYS_SETXATTR, 227: unix.SYS_LSETXATTR,
	229: unix.SYS_GETXATTR, 230: unix.SYS_LGETXATTR, 232: unix.SYS_LISTXATTR, 233: unix.SYS_LLISTXATTR,
	235: unix.SYS_REMOVEXATTR, 236: unix.SYS_LREMOVEXATTR, 239: unix.SYS_SENDFILE, 268: unix.SYS_STATFS,
	292: unix.SYS_INOTIFY_ADD_WATCH, 295: unix.SYS_OPENAT, 296: unix.SYS_MKDIRAT, 297: unix.SYS_MKNODAT,
	298: unix.SYS_FCHOWNAT, 300: unix.SYS_NEWFSTATAT, 301: unix.SYS_UNLINKAT, 302: unix.SYS_RENAMEAT,
	303: unix.SYS_LINKAT, 304: unix.SYS_SYMLINKAT, 305: unix.SYS_READLINKAT, 306: unix.SYS_FCHMODAT,
	307: unix.SYS_FACCESSAT, 313: unix.SYS_SPLICE, 320: unix.SYS_UTIMENSAT, 333: unix.SYS_PREADV,
	334: unix.SYS_PWRITEV, 353: unix.SYS_RENAMEAT2, 358: unix.SYS_EXECVEAT, 377: unix.SYS_COPY_FILE_RANGE,
	378: unix.SYS_PREADV2, 379: unix.SYS_PWRITEV2, 383: unix.SYS_STATX, 412: unix.SYS_UTIMENSAT,
	428: unix.SYS_OPEN_TREE, 429: unix.SYS_MOVE_MOUNT, 439: unix.SYS_FACCESSAT2,
	431: unix.SYS_FSCONFIG, 437: unix.SYS_OPENAT2, 452: unix.SYS_FCHMODAT2,
	52: unix.SYS_UMOUNT2, 341: unix.SYS_NAME_TO_HANDLE_AT, 426: unix.SYS_IO_URING_ENTER,
	94: unix.SYS_FCHMOD, 95: unix.SYS_FCHOWN, 207: unix.SYS_FCHOWN,
	228: unix.SYS_FSETXATTR, 231: unix.SYS_FGETXATTR, 237: unix.SYS_FREMOVEXATTR,
}

// x32Numbers is i386Numbers for the x32 calls whose numbers differ from the native ones in more than x32CallBit.
var x32Numbers = map[uint64]uint64{
	515: unix.SYS_READV, 516: unix.SYS_WRITEV, 520: unix.SYS_EXECVE, 534: unix.SYS_PREADV, 535: unix.SYS_PWRITEV,
	545: unix.SYS_EXECVEAT, 546: unix.SYS_PREADV2, 547: unix.SYS_PWRITEV2,
}

// translateToNative converts a call of the i386 or x32 ABI.
func (c *Call) translateToNative() {
	var instruction [len(interruptInstruction)]byte
	switch {
	case c.number&x32CallBit != 0:
		c.number, c.hasShortPointers = c.number&^x32CallBit, true
		if number, isKnown := x32Numbers[c.number]; isKnown {
			c.number = number
		}
		if c.number == unix.SYS_PWRITEV2 { // Its offset takes one register instead of two.
			c.registers[5] = c.registers[4]
		}
	case c.number == unix.SYS_ACCESS && uint32(c.registers[1]) > unix.R_OK|unix.W_OK|unix.X_OK:
		// access refuses that mode immediately, so this is the i386 mount, which a 64-bit program can call too.
		c.translateCompatCall(i386Numbers)
	case !c.hasLowAddresses():
	case !c.readMemory(uintptr(c.getProgramCounter())-uintptr(len(instruction)), instruction[:]):
		*c = Call{}
	case instruction == interruptInstruction:
		c.translateCompatCall(i386Numbers)
	}
}
