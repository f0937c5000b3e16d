package systemcall

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAmbiguousCallIsUnknown(t *testing.T) {
	parseCall := func(number, flags, programCounter int) Call {
		return parseLine(1, fmt.Appendf(nil, "%d 0xffffff9c 0x5000 %#x 0x0 0x0 0x0 0x7ffc0000 %#x\n",
			number, flags, programCounter))
	}
	require.NotZero(t, parseCall(unix.SYS_OPENAT, 0, 0x4000))
	require.Equal(t, parseCall(unix.SYS_OPENAT, 0, 0x4000), parseCall(unix.SYS_OPENAT, 0, 0x4000))
	require.NotEqual(t, parseCall(unix.SYS_OPENAT, 0, 0x4000), parseCall(unix.SYS_OPENAT, unix.O_PATH, 0x4000))
	require.Zero(t, parseCall(unix.SYS_OPENAT, 0, 0))
	require.Zero(t, parseLine(1, []byte("running\n")))
	require.Zero(t, parseLine(1, []byte("-1 0x7ffc0000 0x4000\n")))
	require.False(t, Read(0).IsOpenInProgress())
}

// The open of a FIFO sleeps until it has a peer. The path spans several chunks.
func TestOnlyAnOpenWithFlagsInRegistersIsIdentified(t *testing.T) {
	path := t.TempDir() + strings.Repeat("/.", chunkBytes) + "/fifo"
	require.NoError(t, unix.Mkfifo(path, 0o600))
	inspectOpen := func(number uint64, open func() (int, error)) (call Call) {
		threads, descriptors := make(chan int), make(chan int)
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			threads <- unix.Gettid()
			descriptor, _ := open()
			descriptors <- descriptor
		}()
		thread := <-threads
		require.Eventually(t, func() bool {
			call = Wait(thread)
			return call.number == number
		}, time.Minute, time.Millisecond)
		peer, err := unix.Open(path, unix.O_WRONLY, 0)
		require.NoError(t, err)
		require.NoError(t, unix.Close(<-descriptors))
		require.NoError(t, unix.Close(peer))
		require.False(t, call.IsOpenInProgress())
		return call
	}
	require.Equal(t, path, inspectOpen(unix.SYS_OPENAT, func() (int, error) {
		return unix.Open(path, unix.O_RDONLY, 0)
	}).path)
	require.Empty(t, inspectOpen(unix.SYS_OPENAT2, func() (int, error) {
		return unix.Openat2(unix.AT_FDCWD, path, new(unix.OpenHow))
	}).path)
}
