package systemcall

import (
	"bytes"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// readDescriptorIndexes has the index of the source descriptor of each call that reads a file.
var readDescriptorIndexes = map[uint64]int{
	unix.SYS_READ: 0, unix.SYS_READV: 0, unix.SYS_PREAD64: 0, unix.SYS_PREADV: 0, unix.SYS_PREADV2: 0,
	unix.SYS_SPLICE: 0, unix.SYS_COPY_FILE_RANGE: 0, unix.SYS_SENDFILE: 1,
}

// ReadsInode reports whether the call reads from a descriptor with this inode number. Before
// Linux 5.14 /proc does not show that number, and any descriptor counts.
func (c Call) ReadsInode(inode uint64) bool {
	index, isRead := readDescriptorIndexes[c.number]
	if !isRead || c.thread == 0 {
		return false
	}
	description, err := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", c.thread, int32(c.registers[index])))
	_, value, hasInode := bytes.Cut(description, []byte("\nino:\t"))
	return err == nil && (!hasInode || bytes.HasPrefix(value, fmt.Appendln(nil, inode)))
}

// ReadsAtOrAfter reports whether the call is a read that is known to begin at offset or after it.
func (c Call) ReadsAtOrAfter(offset int64) bool {
	if c.thread == 0 {
		return false
	}
	switch c.number {
	case unix.SYS_PREAD64, unix.SYS_PREADV:
		return int64(c.registers[3]) >= offset
	case unix.SYS_READ, unix.SYS_READV:
		var position int64
		description, _ := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", c.thread, int32(c.registers[0])))
		_, err := fmt.Sscanf(string(description), "pos: %d", &position)
		return err == nil && position >= offset
	default:
		return false
	}
}
