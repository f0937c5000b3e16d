package posix

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// TestCallsThatTheKernelDoesNotReport has the open bugs for which FUSE gives a mount too little information.
func TestCallsThatTheKernelDoesNotReport(t *testing.T) {
	runCases(t, startCluster(t),
		testSyncfsSaves,
		testUninspectedAppendFlagKeepsOtherAppends,
		testUninspectedLargeAppendStaysContiguous,
		testShortenedSynchronousAppendIsSaved,
	)
}

// expectOutcome accepts the correct result and the symptom of the open bug bugID.
func expectOutcome(t *testing.T, bugID, correct, symptom, actual string) {
	t.Helper()
	require.Contains(t, []string{correct, symptom}, actual)
	knownbug.ExpectFailure(t, bugID, actual == symptom, fmt.Sprintf("got %q, expected %q", symptom, correct))
}

func testSyncfsSaves(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	file := openFile(t, a, os.O_WRONLY|os.O_CREATE)
	writeString(t, file, "written")
	require.NoError(t, unix.Syncfs(int(file.Fd())))
	expectOutcome(t, "documented-5", "written", "", loadFile(t, b))
}

// writeWithAIO writes content at offset 0 with the flags of pwritev2, in a call that the mount does not inspect.
func writeWithAIO(t *testing.T, file *os.File, content string, flags uint32) {
	const pwriteOpcode = 1
	type controlBlock struct {
		_               uint64
		_, flags        uint32
		opcode, _       uint16
		descriptor      uint32
		buffer          *byte
		length, _, _, _ uint64
	}
	var pinner runtime.Pinner
	defer pinner.Unpin()
	buffer := []byte(content)
	pinner.Pin(&buffer[0])
	request := &controlBlock{
		flags: flags, opcode: pwriteOpcode, descriptor: uint32(file.Fd()),
		buffer: &buffer[0], length: uint64(len(buffer)),
	}
	var contextID uintptr
	var event struct{ _, _, result, _ int64 }
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&contextID)), 0)
	require.Zero(t, errno)
	defer func() { _, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, contextID, 0, 0) }()
	_, _, errno = unix.Syscall(unix.SYS_IO_SUBMIT, contextID, 1, uintptr(unsafe.Pointer(&request)))
	require.Zero(t, errno)
	for errno = unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, contextID, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	require.Zero(t, errno)
	require.EqualValues(t, len(buffer), event.result)
}

func testUninspectedAppendFlagKeepsOtherAppends(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	file := openFile(t, a, os.O_WRONLY|os.O_CREATE)
	writeWithAIO(t, file, "flag;", unix.RWF_APPEND)
	appendToFile(t, b, "other;")
	require.ErrorIs(t, file.Close(), unix.EIO)
	require.Equal(t, "other;", loadFile(t, b))
}

func testUninspectedLargeAppendStaysContiguous(t *testing.T, f fixture) {
	record, isSplit := strings.Repeat("x", 8*mebibyte), false
	for round := 0; round < repetitionCount && !isSplit; round++ {
		a, b := f.getPaths(fmt.Sprint(round))
		file := openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC)
		stopAppends := repeatConcurrently(t, func() error { return writeThroughNewOpen(b, os.O_APPEND, ";") })
		writeWithAIO(t, file, record, 0)
		stopAppends()
		content := loadFile(t, b)
		require.Equal(t, len(record), strings.Count(content, "x"))
		isSplit = !strings.Contains(content, record)
	}
	knownbug.ExpectFailure(t, "uninspected-appends", isSplit, "a split record")
}

// The kernel shortens the call to RLIMIT_FSIZE, which is raised before the mount reads it.
func testShortenedSynchronousAppendIsSaved(t *testing.T, f fixture) {
	writer := startSteppedProgram(t, f.a, `
import resource
output = os.open("file", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_DSYNC)
resource.setrlimit(resource.RLIMIT_FSIZE, (4, resource.RLIM_INFINITY))
send_line("opened")
wait_for_resume()
send_line(os.writev(output, [b"AAAABBBB"]))
signal.pause()`)
	writer.requireLine("opened")
	runWhilePaused(t, f, 0, func() {
		processID := writer.command.Process.Pid
		writer.resumeProgram()
		waitForSystemCall(t, fmt.Sprint("/proc/", processID), unix.SYS_WRITEV)
		unlimited := &unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}
		require.NoError(t, unix.Prlimit(processID, unix.RLIMIT_FSIZE, unlimited, nil))
	})
	writer.requireLine("4")
	require.Equal(t, "AAAA", loadFile(t, f.b+"/file"))
}
