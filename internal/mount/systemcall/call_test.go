package systemcall

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAmbiguousCallIsUnknown(t *testing.T) {
	parse := func(number, flags, programCounter int) Call {
		return parseLine(1, fmt.Appendf(nil, "%d 0xffffff9c 0x5000 %#x 0x0 0x0 0x0 0x7ffc0000 %#x\n", number, flags, programCounter))
	}
	require.NotZero(t, parse(unix.SYS_OPENAT, 0, 0x4000))
	require.Equal(t, parse(unix.SYS_OPENAT, 0, 0x4000), parse(unix.SYS_OPENAT, 0, 0x4000))
	require.NotEqual(t, parse(unix.SYS_OPENAT, 0, 0x4000), parse(unix.SYS_OPENAT, unix.O_PATH, 0x4000))
	require.Zero(t, parse(unix.SYS_OPENAT, 0, 0))
	require.Zero(t, parse(unix.SYS_OPENAT2, 0, 0x4000))
	require.Zero(t, parse(unix.SYS_IO_URING_ENTER, 0, 0x4000))
	require.Zero(t, parseLine(1, []byte("running\n")))
	require.Zero(t, parseLine(1, []byte("-1 0x7ffc0000 0x4000\n")))
	require.False(t, Read(0).IsInProgress())
	require.Nil(t, Read(0).ReadPaths())
}

func TestReadPathsStaysInsideTheMapping(t *testing.T) {
	pageBytes := os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, 2*pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(memory)) }()
	require.NoError(t, unix.Mprotect(memory[pageBytes:], unix.PROT_NONE))
	source, destination := strings.Repeat("long/", 300), "at/the/end"
	sourceOffset, destinationOffset := 7, pageBytes-len(destination)-1
	copy(memory[sourceOffset:], source)
	copy(memory[destinationOffset:], destination)

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	getAddress := func(offset int) uint64 { return uint64(uintptr(unsafe.Pointer(&memory[offset]))) }
	call := Call{thread: unix.Gettid(), number: unix.SYS_RENAMEAT}
	call.registers[1], call.registers[3] = getAddress(sourceOffset), getAddress(destinationOffset)
	require.Equal(t, []string{source, destination}, call.ReadPaths())

	memory[pageBytes-1] = 'x'
	require.Nil(t, call.ReadPaths(), "the destination has no terminator")
	call.number = unix.SYS_GETPID
	require.Nil(t, call.ReadPaths())
}
