package systemcall

import (
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestI386CallFromAHighAddressIsTranslated(t *testing.T) {
	const i386Write = 4
	translateWrite := func(mappingFlags int) uint64 {
		code, err := unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE,
			unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|mappingFlags)
		require.NoError(t, err)
		defer func() { require.NoError(t, unix.Munmap(code)) }()
		returnOffset := copy(code, interruptInstruction[:])
		call := Call{thread: os.Getpid(), number: i386Write}
		call.registers[len(call.registers)-1] = uint64(uintptr(unsafe.Pointer(&code[returnOffset])))
		call.translateToNative()
		return call.number
	}
	require.EqualValues(t, unix.SYS_WRITE, translateWrite(unix.MAP_32BIT))
	knownbug.ExpectFailure(t, "high-i386-call", translateWrite(0) == unix.SYS_STAT, "a write is decoded as a stat")
}
