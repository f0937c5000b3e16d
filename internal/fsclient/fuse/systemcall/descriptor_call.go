package systemcall

import "golang.org/x/sys/unix"

// MaySeek reports whether the call is neither a known read nor a known stat, so that it may be an lseek.
func (c Call) MaySeek() bool {
	_, isRead := readDescriptorIndexes[c.number]
	_, isStat := c.GetStatDescriptor()
	return c.thread == 0 || !isRead && !isStat && !c.IsStatByPath()
}

// GetStatDescriptor returns the descriptor of an fstat, or of its equivalents with AT_EMPTY_PATH.
func (c Call) GetStatDescriptor() (descriptor int, isStat bool) {
	isStat = c.number == unix.SYS_FSTAT ||
		c.number == unix.SYS_NEWFSTATAT && c.registers[3]&unix.AT_EMPTY_PATH != 0 ||
		c.number == unix.SYS_STATX && c.registers[2]&unix.AT_EMPTY_PATH != 0
	return int(int32(c.registers[0])), isStat
}

// pathStatCalls is the set of the variants of stat that take a path.
var pathStatCalls = map[uint64]bool{unix.SYS_NEWFSTATAT: true, unix.SYS_STATX: true}

// IsStatByPath reports whether the call is a stat other than an fstat.
func (c Call) IsStatByPath() bool {
	_, hasDescriptor := c.GetStatDescriptor()
	return pathStatCalls[c.number] && !hasDescriptor
}

// AccessesAttributesByDescriptor reports whether the call changes attributes, or reads an extended one, without a path.
func (c Call) AccessesAttributesByDescriptor() bool {
	switch c.number {
	case unix.SYS_FCHMOD, unix.SYS_FCHOWN, unix.SYS_FSETXATTR, unix.SYS_FGETXATTR, unix.SYS_FREMOVEXATTR:
		return true
	default:
		return c.number == unix.SYS_UTIMENSAT && c.registers[1] == 0
	}
}
