package posix

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestConcurrencyInASharedDirectory checks calls that overlap on one file of one mount.
func TestConcurrencyInASharedDirectory(t *testing.T) {
	runCases(t, startCluster(t),
		testReadDuringATruncationReturnsNoZeros,
		testReadOfTheEndDuringATruncationSucceeds,
		testCopyUndoesNoStoreToItsPage,
		testCopyToANewSharedFileSharesBlocks,
		testConcurrentCallsMatchALocalDisk,
	)
}

// runDuringHeldCall starts heldCall, a change through the synchronous descriptor writer, whose save waits for paused
// metadata nodes. Meanwhile it starts expression. It returns the result of that, and the first bytes of the file.
func runDuringHeldCall(t *testing.T, f fixture, heldCall, expression string) string {
	f.markShared(t)
	saveFile(t, f.a+"/file", strings.Repeat(".", 100))
	program := startSteppedProgram(t, f.a, `
import concurrent.futures, threading
reader, writer = os.open("file", os.O_RDWR), os.open("file", os.O_RDWR | os.O_SYNC)
with open("source", "w") as file: file.write("CC")
source, mapping = os.open("source", os.O_RDONLY), mmap.mmap(reader, 0)
os.read(source, 2)
def store_byte(): ctypes.memset(ctypes.addressof(ctypes.c_char.from_buffer(mapping)), ord("S"), 1)
pool = concurrent.futures.ThreadPoolExecutor(2)
send_line("ready")
wait_for_resume()
futures = []
for call in sys.argv[1:]:
    futures.append(pool.submit(eval, call, globals()))
    concurrent.futures.wait(futures[-1:], 1)
assert not futures[0].done()
send_line("started")
send_line(str([future.result() for future in futures][1:] + [os.pread(reader, 4, 0)]))`, heldCall, expression)
	program.requireLine("ready")
	resumeMetadata := pauseMetadataNodes(t, f)
	require.Equal(t, "started", runJobStep(program))
	resumeMetadata()
	return program.readLine()
}

func testReadDuringATruncationReturnsNoZeros(t *testing.T, f fixture) {
	require.Equal(t, "[b'..', b'..']", runDuringHeldCall(t, f, "os.ftruncate(writer, 2)", "os.pread(reader, 4, 0)"))
}

func testReadOfTheEndDuringATruncationSucceeds(t *testing.T, f fixture) {
	require.Equal(t, "[b'..', b'..']", runDuringHeldCall(t, f, "os.ftruncate(writer, 2)", "os.pread(reader, 999, 0)"))
}

func testCopyUndoesNoStoreToItsPage(t *testing.T, f fixture) {
	require.Equal(t, "[None, b'S.CC']",
		runDuringHeldCall(t, f, "os.copy_file_range(source, writer, 2, 0, 2)", "store_byte()"))
}

func testCopyToANewSharedFileSharesBlocks(t *testing.T, f fixture) {
	f.markShared(t)
	content := makeRandomContent(mebibyte + 1)
	saveFile(t, f.a+"/source", content)
	writeCount, destination := f.countRequests(t, 0, "write"), openFile(t, f.a+"/file", os.O_WRONLY|os.O_CREATE)
	_, err := destination.ReadFrom(openFile(t, f.a+"/source", os.O_RDONLY))
	require.NoError(t, err)
	require.NoError(t, destination.Close())
	require.Equal(t, writeCount, f.countRequests(t, 0, "write"))
	requireSameBytes(t, content, loadFile(t, f.b+"/file"))
}

func testConcurrentCallsMatchALocalDisk(t *testing.T, f fixture) {
	f.markShared(t)
	localDirectory := t.TempDir()
	for _, directory := range []string{localDirectory, f.a} {
		program := startSteppedProgram(t, directory, concurrentCallsProgram, strconv.Itoa(concurrentRoundCount))
		for range concurrentRoundCount {
			require.Equal(t, "[0, 0, 0, 0, 0, 0, 0]", runJobStep(program), "exit statuses in %s", directory)
		}
	}
	entries, err := os.ReadDir(localDirectory)
	require.NoError(t, err)
	require.Greater(t, len(entries), concurrentRoundCount)
	for _, entry := range entries {
		requireSameBytes(t, loadFile(t, localDirectory+"/"+entry.Name()), loadFile(t, f.b+"/"+entry.Name()))
	}
}

const concurrentRoundCount = 4

// In each round of concurrentCallsProgram, three writers own records that share pages, and check them after each call.
// Another process cuts the pages that follow, and finally empties a mapped file. Two readers check both files.
// The cuts have whole pages and no extension follows, because a read on a local disk could otherwise return zeros too.
const concurrentCallsProgram = `
import random, resource, traceback
page_bytes, record_bytes, tail_page_count = mmap.PAGESIZE, 2500, 24
tail_offset = (3 * record_bytes // page_bytes + 1) * page_bytes
libc = ctypes.CDLL(None, use_errno=True)

def update_record(index):
    descriptor, source = os.open(path, os.O_RDWR), os.open("source%d" % index, os.O_RDWR | os.O_CREAT)
    mapping, start, expected = mmap.mmap(descriptor, tail_offset), index * record_bytes, bytearray(b"." * record_bytes)
    for _ in range(60):
        offset = random.randrange(record_bytes)
        data = random.randbytes(random.randint(1, record_bytes - offset))
        call = random.choice(["write", "store", "store", "copy", "punch"])
        if call == "write": os.pwrite(descriptor, data, start + offset)
        elif call == "store": mapping[start + offset:start + offset + len(data)] = data
        elif call == "copy":
            os.pwrite(source, data, 0)
            assert os.copy_file_range(source, descriptor, len(data), 0, start + offset) == len(data)
        else:
            data = bytes(len(data))
            assert libc.fallocate(descriptor, 3, ctypes.c_int64(start + offset), ctypes.c_int64(len(data))) == 0
        expected[offset:offset + len(data)] = data
        random.choice([mapping.flush, lambda: os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED), int, int])()
        assert os.pread(descriptor, record_bytes, start) == mapping[start:start + record_bytes] == expected, call
    mapping.flush()

def cut_files():
    descriptor = os.open(path, os.O_WRONLY)
    for page_count in reversed(range(tail_page_count)):
        os.truncate(random.choice([path, descriptor]), tail_offset + page_count * page_bytes)
    os.open(emptied_path, os.O_WRONLY | os.O_TRUNC)

def store_until_truncation():
    descriptor = os.open(emptied_path, os.O_RDWR)
    if os.fork() == 0:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        while True:
            emptied_mapping[0] = ord(".")
            libc.sync_file_range(descriptor, ctypes.c_int64(0), ctypes.c_int64(0), 7)
    assert os.WTERMSIG(os.wait()[1]) == signal.SIGBUS

def check_tails():
    descriptors = [os.open(name, os.O_RDONLY) for name in (path, emptied_path)]
    while os.fstat(descriptors[1]).st_size > 0:
        for descriptor in descriptors:
            os.posix_fadvise(descriptor, tail_offset, 0, os.POSIX_FADV_DONTNEED)
            size = os.fstat(descriptor).st_size
            data = os.pread(descriptor, random.choice([1, 2]) * page_bytes, max(tail_offset, size - page_bytes))
            assert data == b"." * len(data), (size, data.count(0))

def start_worker(seed, function, *arguments):
    if os.fork() != 0: return
    random.seed(seed)
    try: function(*arguments)
    except BaseException:
        traceback.print_exc()
        os._exit(1)
    os._exit(0)

for round_index in range(int(sys.argv[1])):
    wait_for_resume()
    path, emptied_path = "file%d" % round_index, "emptied%d" % round_index
    for name in path, emptied_path:
        with open(name, "wb") as file: file.write(b"." * (tail_offset + tail_page_count * page_bytes))
    emptied_mapping = mmap.mmap(os.open(emptied_path, os.O_RDWR), 0)
    workers = [(check_tails,)] * 2 + [(update_record, index) for index in range(3)]
    workers += [(store_until_truncation,), (cut_files,)]
    for index, worker in enumerate(workers): start_worker(10 * round_index + index, *worker)
    send_line(str([os.wait()[1] for _ in workers]))`
