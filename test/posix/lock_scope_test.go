package posix

import (
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestLockScope checks that the rules for locks and databases leave unrelated opens alone.
func TestLockScope(t *testing.T) {
	runCases(t, startCluster(t),
		testEndOfASharedLockPublishesNoRewrite,
		testLMDBWriterOpensBesideReadersWithoutLocks,
		testSharedRecordLockMovesNoOtherDescriptor,
	)
}

func testEndOfASharedLockPublishesNoRewrite(t *testing.T, f fixture) {
	const flockCommand = -1
	for _, command := range []int{flockCommand, unix.F_SETLK, unix.F_OFD_SETLK} {
		a, b := f.getPaths(strconv.Itoa(command))
		saveFile(t, a, "complete old version")
		writer := openFile(t, a, os.O_WRONLY)
		writeString(t, writer, "half of")
		reader := openFile(t, a, os.O_RDONLY)
		for _, step := range [][2]int{
			{unix.LOCK_SH, unix.F_RDLCK}, {unix.LOCK_UN, unix.F_UNLCK}, {unix.LOCK_SH, unix.F_RDLCK},
		} {
			if command == flockCommand {
				require.NoError(t, tryFlock(reader, step[0]))
			} else {
				require.NoError(t, setRangeLock(reader, command, int16(step[1]), 0, 0))
			}
		}
		require.NoError(t, reader.Close())
		assert.Equal(t, "complete old version", loadFile(t, b), "command %d", command)
	}
}

func testLMDBWriterOpensBesideReadersWithoutLocks(t *testing.T, f fixture) {
	saveFile(t, f.a+"/samples", strings.Repeat("\x00", 16)+"\xde\xc0\xef\xbe")
	for range 2 {
		program := startSteppedProgram(t, f.a, `
def open_lock_file():
    try:
        os.close(os.open("samples-lock", os.O_RDWR | os.O_CREAT))
        return "opened"
    except OSError as error:
        return error.strerror
for _ in range(2):
    descriptor = os.open("samples", os.O_RDONLY)
    send_line(open_lock_file())
    assert ctypes.CDLL(None).mmap(None, 20, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, None) != -1
    send_line(open_lock_file())
wait_for_resume()
`)
		for range 2 {
			program.requireLine("Read-only file system")
			program.requireLine("opened")
		}
	}
}

func TestSuccessorFencesIndirectLockHolders(t *testing.T) {
	requireRoot(t)
	f := startClusterWithShortSessions(t)
	holders := map[string]*steppedProgram{
		"a child made the call": startLockFileJob(t, f, "inherited", `
if os.fork() == 0:
    fcntl.fcntl(lock, fcntl.F_OFD_SETLKW, bytes(ctypes.c_short(fcntl.F_WRLCK)) + bytes(30))
    os._exit(0)
os.wait()`),
		"a mapping keeps the lock": startLockFileJob(t, f, "mapped", `
fcntl.flock(lock, fcntl.LOCK_EX)
assert ctypes.CDLL(None).mmap(None, 1, mmap.PROT_READ, mmap.MAP_PRIVATE, lock, None) != -1
os.close(lock)`),
	}
	startSuccessor(t, f, syscall.SIGKILL)
	for name, holder := range holders {
		assert.Equal(t, "refused", runJobStep(holder), name)
	}
}

func testSharedRecordLockMovesNoOtherDescriptor(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "AAAA")
	lock, reader := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
	require.Equal(t, "AA", readString(t, reader, 2))
	saveFile(t, b, "BBBB")
	requireProcessLock(t, lock, unix.F_RDLCK, 0, 1)
	require.Equal(t, "AA", readString(t, reader, 2))
	requireProcessLock(t, lock, unix.F_RDLCK, 0, 0)
	require.Equal(t, "BBBB", readWholeFile(t, reader), "under a lock of the whole file")
}
