package systemcall

import "golang.org/x/sys/unix"

// SetsDescriptionLock reports whether the call is an fcntl that sets an open file description lock.
func (c Call) SetsDescriptionLock() bool {
	command := int32(c.registers[1])
	return c.number == unix.SYS_FCNTL && (command == unix.F_OFD_SETLK || command == unix.F_OFD_SETLKW)
}
