package posix

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestBufferedOpens checks the calls that the kernel answers from the page cache of a read-write open.
func TestBufferedOpens(t *testing.T) {
	runCases(t, startCluster(t),
		testLogRotationCopiesAppendsAfterItsFirstRead,
		testCreatorKeepsTheVersionOfItsFirstRead,
		testSecondDatabaseUserPrecedesTheFirstMapping,
		testOpenAfterCloseAndUnmapSeesTheStores,
		testReadAfterWriteBesideUnlocks,
		testSendfileAfterSaveOfAnEmptyFile,
	)
}

// readAround returns the content of file, and calls interrupt after reading its first byte.
func readAround(t *testing.T, file *os.File, interrupt func()) string {
	first := make([]byte, 1)
	_, err := file.Read(first)
	require.NoError(t, err)
	interrupt()
	rest, err := io.ReadAll(file)
	require.NoError(t, err)
	return string(first) + string(rest)
}

func testLogRotationCopiesAppendsAfterItsFirstRead(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	logger := openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	writeString(t, logger, "first;")
	rotator := openFile(t, a, os.O_RDWR)
	require.Equal(t, "first;second;", readAround(t, rotator, func() {
		writeString(t, logger, "second;")
		require.NoError(t, logger.Sync())
	}))
	require.NoError(t, rotator.Truncate(0))
	require.NoError(t, rotator.Close())
	writeString(t, logger, "third;")
	require.NoError(t, logger.Close())
	require.Equal(t, "third;", loadFile(t, b))
}

func testCreatorKeepsTheVersionOfItsFirstRead(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	creator := openFile(t, a, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	saveFile(t, b, "AAAA")
	require.Equal(t, "AAAA", readAround(t, creator, func() { saveFile(t, b, "BBBB") }))
}

func testSecondDatabaseUserPrecedesTheFirstMapping(t *testing.T, f fixture) {
	for name, magic := range map[string]string{"records.tdb": "TDB file\n", "__db.001": ""} {
		saveFile(t, f.a+"/"+name, magic+strings.Repeat("\x00", kibibyte))
		users := make([]*steppedProgram, 2)
		for index := range users {
			users[index] = startSteppedProgram(t, f.a, `
descriptor = os.open(sys.argv[1], os.O_RDWR)
if sys.argv[1].endswith(".tdb"):
    for operation in fcntl.LOCK_EX, fcntl.LOCK_UN: fcntl.lockf(descriptor, operation, 1, 0)
send_line("opened")
wait_for_resume()
mapping = mmap.mmap(descriptor, 0)
mapping[-1] += 1
send_line(mapping[-1])
wait_for_resume()`, name)
			users[index].requireLine("opened")
		}
		for index, user := range users {
			require.Equal(t, fmt.Sprint(index+1), runJobStep(user), name)
		}
	}
}

// Before Linux 6.16, munmap returns before its WRITE requests arrive. Python's mmap would keep a descriptor.
func testOpenAfterCloseAndUnmapSeesTheStores(t *testing.T, f fixture) {
	require.Equal(t, "0", runMappedWorkers(t, f, "file", `
libc, length, stale_count = ctypes.CDLL(None), 1 << 20, 0
libc.mmap.restype = ctypes.c_void_p
os.truncate(path, length)
for value in range(1, 61):
    descriptor = open_file()
    address = ctypes.c_void_p(libc.mmap(None, length, mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0)))
    os.close(descriptor)
    ctypes.memset(address, value, length)
    assert libc.munmap(address, length) == 0
    with open(path, "rb") as file: stale_count += file.read().count(value) != length
send_line(stale_count)`))
}

// Each unlock evicts the pages, for this file without the kernel's lock of the inode.
func testReadAfterWriteBesideUnlocks(t *testing.T, f fixture) {
	require.Equal(t, "0", runMappedWorkers(t, f, "file", `
descriptor, deadline = open_file(), time.monotonic() + 3
for role in "reader", "locker":
    if os.fork() == 0:
        while time.monotonic() < deadline:
            if role == "reader": os.pread(descriptor, 8, 0)
            else:
                for operation in fcntl.LOCK_EX, fcntl.LOCK_UN: fcntl.flock(descriptor, operation)
        os._exit(0)
missed_count = 0
while time.monotonic() < deadline:
    expected = os.urandom(8)
    os.pwrite(descriptor, expected, 0)
    missed_count += os.pread(descriptor, 8, 0) != expected
assert os.wait()[1] == os.wait()[1] == 0
send_line(missed_count)`))
}
