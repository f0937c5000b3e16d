package systemcall

import (
	"fmt"
	"testing"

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
}
