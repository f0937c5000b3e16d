package posix

import (
	"bytes"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWritesToAMappedFile(t *testing.T) {
	t.Parallel()
	runCases(t, startCluster(t),
		testFollowerOfAMappedWriterReachesTheEnd,
		testWriteDoesNotUndoALaterStore,
		testWriteBesideMmapCallsKeepsALaterStore,
		testStoresToItsPageDoNotUndoAWrite,
		testSendfileDuringOwnExtension,
		testExtensionBesideLocksAndOpensHasNoZeros,
	)
}

func testFollowerOfAMappedWriterReachesTheEnd(t *testing.T, f fixture) {
	a, _ := f.getPaths("log")
	writer, expected := openFile(t, a, os.O_RDWR|os.O_CREATE), "header\n"
	writeString(t, writer, expected)
	require.NoError(t, writer.Sync())
	require.Equal(t, expected, copyCalls["sendfile"](t, writer, 0))
	reader := openFile(t, a, os.O_RDONLY)
	for range 10 {
		writeString(t, writer, "record\n")
		expected += "record\n"
		require.Equal(t, expected, readWholeFile(t, reader))
	}
}

// sharedPagePrologue maps a file of one page, and anonymous memory for a stop flag and a counter.
const sharedPagePrologue = `
import mmap, os, sys, time
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.write(descriptor, bytes(4096)); os.fsync(descriptor)
mapping, state = mmap.mmap(descriptor, 4096), memoryview(mmap.mmap(-1, 16)).cast("Q")
STOP, COUNT = 0, 1
`

// clearedWritesLoop sets a byte 300 times with pwrite. A child clears it through the mapping, and counts that.
const clearedWritesLoop = `
if os.fork() == 0:
    while not state[STOP]:
        if mapping[0]:
            mapping[0] = 0; state[COUNT] += 1
    os._exit(0)
try:
    for _ in range(300):
        os.pwrite(descriptor, b"\1", 0)
        while mapping[0]: time.sleep(.001)
finally: state[STOP] = 1
assert os.wait()[1] == 0
`

func testWriteBesideMmapCallsKeepsALaterStore(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	program := startSteppedProgram(t, f.a, sharedPagePrologue+`
for _ in range(2):
    if os.fork() == 0:
        while not state[STOP]: mmap.mmap(descriptor, 4096).close()
        os._exit(0)
descriptor = os.open(sys.argv[1], os.O_RDWR)`+clearedWritesLoop+`
for _ in range(2): assert os.wait()[1] == 0
send_line(state[COUNT])`, a)
	program.requireLine("300")
	program.waitForExit()
}

func testWriteDoesNotUndoALaterStore(t *testing.T, f fixture) {
	requirePrograms(t, "python3")
	const program = sharedPagePrologue + clearedWritesLoop + `
assert state[COUNT] == 300, f"the child saw {state[COUNT]} of 300 writes"`
	a, _ := f.getPaths("file")
	runShell(t, f.Directory, `python3 -c "$@"`, program, a)
}

func testStoresToItsPageDoNotUndoAWrite(t *testing.T, f fixture) {
	requirePrograms(t, "python3")
	const program = sharedPagePrologue + `
counters = memoryview(mapping).cast("Q")
if os.fork() == 0:
    while not state[STOP]:
        counters[1] += 1; state[COUNT] += 1
    os._exit(0)
try:
    for index in range(1, 1000):
        expected = index.to_bytes(8, sys.byteorder)
        os.pwrite(descriptor, expected, 0)
        assert counters[0] == index and os.pread(descriptor, 8, 0) == expected, f"write {index} was undone"
finally: state[STOP] = 1
assert os.wait()[1] == 0
assert counters[1] == state[COUNT], f"{counters[1]} of {state[COUNT]} increments remain"`
	a, _ := f.getPaths("file")
	runShell(t, f.Directory, `python3 -c "$@"`, program, a)
}

func testExtensionBesideLocksAndOpensHasNoZeros(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	program := startSteppedProgram(t, f.a, sharedPagePrologue+`
mapping[:], state[COUNT], pipe, libc = b"x" * 4096, 4096, os.pipe(), ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
address = libc.mmap(None, 1 << 30, mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
def store_last_byte(): ctypes.memset(address + state[COUNT] - 1, ord("x"), 1); time.sleep(0.0001)
def cycle_lock(): fcntl.flock(descriptor, fcntl.LOCK_EX); fcntl.flock(descriptor, fcntl.LOCK_UN)
def cycle_open(): os.close(os.open(sys.argv[1], os.O_RDWR))
def check_tail():
    if os.sendfile(pipe[1], descriptor, state[COUNT] - 1, 1024): assert 0 not in os.read(pipe[0], 1024)
steps = store_last_byte, cycle_lock, cycle_open, check_tail
for step in steps:
    if os.fork() == 0:
        while not state[STOP]: step()
        os._exit(0)
deadline = time.monotonic() + 5
while time.monotonic() < deadline: state[COUNT] += os.write(descriptor, b"x" * 300)
state[STOP] = 1
assert all(os.wait()[1] == 0 for _ in steps)
os.fsync(descriptor)`, a)
	program.waitForExit()
	require.Zero(t, strings.Count(loadFile(t, b), "\x00"))
}

func testSendfileDuringOwnExtension(t *testing.T, f fixture) {
	const writeCount = 5000
	a, _ := f.getPaths("log")
	file, record := openFile(t, a, os.O_RDWR|os.O_CREATE), strings.Repeat("x", 300)
	pipeReader, pipeWriter, err := os.Pipe()
	require.NoError(t, err)
	defer pipeReader.Close()
	defer pipeWriter.Close()
	var size, paddedReadCount atomic.Int64
	buffer := make([]byte, kibibyte)
	stop := repeatInBackground(t, func() error {
		count, err := unix.Sendfile(int(pipeWriter.Fd()), int(file.Fd()), new(max(size.Load()-1, 0)), len(buffer))
		if count <= 0 {
			return err
		}
		count, err = pipeReader.Read(buffer)
		if bytes.IndexByte(buffer[:count], 0) >= 0 {
			paddedReadCount.Add(1)
		}
		return err
	})
	for range writeCount {
		writeString(t, file, record)
		size.Add(int64(len(record)))
	}
	stop()
	require.Zero(t, paddedReadCount.Load())
}
