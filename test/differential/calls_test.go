package differential

import (
	"cmp"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// implementation makes a call. descriptor is the one in the call's slot, so an empty slot gives EBADF.
type implementation func(p *process, c call, descriptor int) (result any, err error)

var implementations = map[string]implementation{
	"open": (*process).openFile, "close": (*process).closeSlot, "dup": (*process).duplicateDescriptor,
	"fork": (*process).runChild, "close-all": (*process).closeAll,
	"mmap": (*process).mapFile, "munmap": (*process).unmapFile, "msync": (*process).syncMapping,
	"load": (*process).loadBytes, "store": (*process).storeBytes, "mmap-private": (*process).usePrivateMapping,
	"sendfile-from": sendFromFile, "sendfile-to": sendToFile, "splice-from": spliceFromFile,
	"copy_file_range-from": copyFromFile, "copy_file_range-to": copyToFile,
	"F_SETLK": newLockCall(unix.F_SETLK), "F_SETLKW": newLockCall(unix.F_SETLKW), "F_GETLK": newLockCall(unix.F_GETLK),
	"F_OFD_SETLK": newLockCall(unix.F_OFD_SETLK), "F_OFD_SETLKW": newLockCall(unix.F_OFD_SETLKW),

	"read": func(_ *process, c call, descriptor int) (any, error) {
		buffer := make([]byte, c.Length)
		length, err := unix.Read(descriptor, buffer)
		return describeContent(buffer[:max(length, 0)]), err
	},
	"pread": func(_ *process, c call, descriptor int) (any, error) {
		return readRange(descriptor, c.Offset, c.Length)
	},
	"write": func(_ *process, c call, descriptor int) (any, error) {
		return unix.Write(descriptor, c.generateContent())
	},
	"pwrite": func(_ *process, c call, descriptor int) (any, error) {
		return unix.Pwrite(descriptor, c.generateContent(), c.Offset)
	},
	"pwritev2-append": func(_ *process, c call, descriptor int) (any, error) {
		content := c.generateContent()
		return unix.Pwritev2(descriptor, [][]byte{content[:c.Length/2], content[c.Length/2:]}, 0, unix.RWF_APPEND)
	},
	"lseek": func(_ *process, c call, descriptor int) (any, error) {
		return unix.Seek(descriptor, c.Offset, c.Flags)
	},
	"ftruncate": func(_ *process, c call, descriptor int) (any, error) {
		return 0, unix.Ftruncate(descriptor, c.Offset)
	},
	"fallocate": func(_ *process, c call, descriptor int) (any, error) {
		return 0, unix.Fallocate(descriptor, uint32(c.Flags), c.Offset, c.Length)
	},
	"fsync": func(_ *process, _ call, descriptor int) (any, error) { return 0, unix.Fsync(descriptor) },
	"flock": func(_ *process, c call, descriptor int) (any, error) { return 0, unix.Flock(descriptor, c.Flags) },
	"F_SETFL": func(_ *process, c call, descriptor int) (any, error) {
		return unix.FcntlInt(uintptr(descriptor), unix.F_SETFL, c.Flags)
	},
	"fstat": func(_ *process, _ call, descriptor int) (any, error) {
		var status unix.Stat_t
		err := unix.Fstat(descriptor, &status)
		return describeStatus(status), err
	},
	"stat": func(p *process, c call, _ int) (any, error) {
		var status unix.Stat_t
		err := unix.Stat(p.Paths[c.Mount], &status)
		return describeStatus(status), err
	},
	"unlink": func(p *process, c call, _ int) (any, error) { return 0, unix.Unlink(p.Paths[c.Mount]) },
	"read-file": func(p *process, c call, _ int) (any, error) {
		content, err := os.ReadFile(p.Paths[c.Mount])
		return describeContent(content), err
	},
	"write-file": func(p *process, c call, _ int) (any, error) {
		return 0, os.WriteFile(p.Paths[c.Mount], c.generateContent(), 0o644)
	},
}

func describeStatus(status unix.Stat_t) string {
	return fmt.Sprintf("size %d, mode %o, %d links", status.Size, status.Mode, status.Nlink)
}

func readRange(descriptor int, offset, length int64) (string, error) {
	buffer := make([]byte, length)
	count, err := unix.Pread(descriptor, buffer, offset)
	return describeContent(buffer[:max(count, 0)]), err
}

// replaceDescriptor puts descriptor into slot, and closes the one that was there.
func (p *process) replaceDescriptor(slot, descriptor int) error {
	previous := p.Descriptors[slot]
	if p.Descriptors[slot] = descriptor; previous == noDescriptor {
		return nil
	}
	return unix.Close(previous)
}

func (p *process) closeSlot(c call, _ int) (any, error) {
	return 0, p.replaceDescriptor(c.Slot, noDescriptor)
}

func (p *process) openFile(c call, _ int) (any, error) {
	if err := p.replaceDescriptor(c.Slot, noDescriptor); err != nil {
		return nil, err
	}
	if p.IsReference {
		c.Flags &^= unix.O_DIRECT // A local disk would demand aligned ranges, and a mount does not.
	}
	descriptor, err := unix.Open(p.Paths[c.Mount], c.Flags, 0o644)
	if err != nil {
		return nil, err
	}
	return 0, p.replaceDescriptor(c.Slot, descriptor)
}

func (p *process) duplicateDescriptor(c call, descriptor int) (any, error) {
	duplicate, err := unix.Dup(descriptor)
	if err != nil {
		return nil, err
	}
	return 0, p.replaceDescriptor(c.Flags, duplicate)
}

// newLockCall reports only whether F_GETLK finds a conflict, because it may name any of several.
func newLockCall(command int) implementation {
	return func(_ *process, c call, descriptor int) (any, error) {
		lock := unix.Flock_t{Type: int16(c.Flags), Start: c.Offset, Len: c.Length}
		err := unix.FcntlFlock(uintptr(descriptor), command, &lock)
		return fmt.Sprintf("locked=%t", lock.Type != unix.F_UNLCK), err
	}
}

// transferAll repeats a call that may be short, until it has moved length bytes or reports the end of the file.
func transferAll(length int64, transfer func(remaining int) (int, error)) (total int, err error) {
	for total < int(length) {
		count, err := transfer(int(length) - total)
		if err != nil || count == 0 {
			return total, err
		}
		total += count
	}
	return total, nil
}

// withSecondFile calls use with a new file beside the program's file. It holds content, not yet saved.
func (p *process) withSecondFile(content []byte, use func(second int) (any, error)) (any, error) {
	path := p.Paths[0] + ".second"
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, err
	}
	_, writeErr := file.WriteAt(content, 0)
	result, err := use(int(file.Fd()))
	return result, cmp.Or(writeErr, err, file.Close(), os.Remove(path))
}

// transferFromFile returns the bytes that transfer moves into a second file.
func (p *process) transferFromFile(c call, transfer func(second, remaining int) (int, error)) (any, error) {
	return p.withSecondFile(nil, func(second int) (any, error) {
		_, err := transferAll(c.Length, func(remaining int) (int, error) { return transfer(second, remaining) })
		if err != nil {
			return nil, err
		}
		return readRange(second, 0, c.Length+1)
	})
}

// transferToFile returns the number of bytes that transfer moves out of a second file.
func (p *process) transferToFile(c call, transfer func(second, remaining int) (int, error)) (any, error) {
	return p.withSecondFile(c.generateContent(), func(second int) (any, error) {
		return transferAll(c.Length, func(remaining int) (int, error) { return transfer(second, remaining) })
	})
}

func sendFromFile(p *process, c call, descriptor int) (any, error) {
	return p.transferFromFile(c, func(second, remaining int) (int, error) {
		return unix.Sendfile(second, descriptor, &c.Offset, remaining)
	})
}

func sendToFile(p *process, c call, descriptor int) (any, error) {
	return p.transferToFile(c, func(second, remaining int) (int, error) {
		return unix.Sendfile(descriptor, second, nil, remaining)
	})
}

func copyFromFile(p *process, c call, descriptor int) (any, error) {
	return p.transferFromFile(c, func(second, remaining int) (int, error) {
		return unix.CopyFileRange(descriptor, &c.Offset, second, nil, remaining, 0)
	})
}

func copyToFile(p *process, c call, descriptor int) (any, error) {
	return p.transferToFile(c, func(second, remaining int) (int, error) {
		return unix.CopyFileRange(second, nil, descriptor, &c.Offset, remaining, 0)
	})
}

func spliceFromFile(_ *process, c call, descriptor int) (any, error) {
	var pipe [2]int
	if err := unix.Pipe(pipe[:]); err != nil {
		return nil, err
	}
	buffer := make([]byte, c.Length)
	total, err := transferAll(c.Length, func(remaining int) (int, error) {
		count, err := unix.Splice(descriptor, &c.Offset, pipe[1], nil, remaining, 0)
		if err != nil || count == 0 {
			return 0, err
		}
		return unix.Read(pipe[0], buffer[len(buffer)-remaining:])
	})
	return describeContent(buffer[:total]), cmp.Or(err, unix.Close(pipe[0]), unix.Close(pipe[1]))
}
