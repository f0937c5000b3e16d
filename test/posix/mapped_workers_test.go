package posix

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// TestMappedWorkers checks which opens of a mapped file count as one writer.
func TestMappedWorkers(t *testing.T) {
	runCases(t, startCluster(t),
		testWriterWithTheSameHeaderUndoesNoStores,
		testSavedHeaderKeepsLaterOpensCoherent, testReopenContinuesItsWriter, testChildCloseSavesItsStores,
		testUnmappedOpenUndoesNoStores, testStoresWithoutEvidence, testWriteAfterAPreviewedSize,
		testFaultsBesideOpensAndTruncations, testReopenKeepsEarlierWrites, testIdleCloseBesidePendingTimes,
		testCachedWriteSurvivesAPageRead, testReopenOfAMappedWriterMixesWithNoOther,
		testIdleCloseOfAMappedFileSavesNoWrite,
		testReaderHidesNoWritableMapping, testWorkersMapTheirOwnExtensions, testUnrelatedChildSavesNoStores)
}

// mappedWorkerPrelude defines operations on a file of three pages. read_saved gives each page's first byte on mount b.
const mappedWorkerPrelude = `
import errno
path, remote_path, page_bytes = sys.argv[1], sys.argv[2], mmap.PAGESIZE
def open_file(): return os.open(path, os.O_RDWR)
def reopen_file(descriptor): return os.open("/proc/self/fd/%d" % descriptor, os.O_RDWR)
def write_page(descriptor, index, value): os.pwrite(descriptor, value.encode(), index * page_bytes)
def store_pages(mapping, values):
    for index, value in enumerate(values):
        if value != " ": mapping[index * page_bytes] = ord(value)
    mapping.flush()
    return mapping
def report_call(call, *arguments):
    try: call(*arguments)
    except OSError as error: send_line("%s %s" % (errno.errorcode[error.errno], read_saved()))
    else: send_line(read_saved())
def read_saved():
    with open(remote_path) as file: return file.read()[::page_bytes]
`

// runMappedWorkers returns the line that script sends.
func runMappedWorkers(t *testing.T, f fixture, name, script string) string {
	a, b := f.getPaths(name)
	saveFile(t, a, strings.Repeat(".", 3*os.Getpagesize()))
	program := startSteppedProgram(t, f.a, mappedWorkerPrelude+script, a, b)
	line := program.readLine()
	program.waitForExit()
	return line
}

// headerBeforeStores leaves writer with an unsaved header that another open has stored and saved too.
const headerBeforeStores = `
writer = open_file()
write_page(writer, 0, "H")
mapping = store_pages(mmap.mmap(open_file(), 0), "H M")
`

func testWriterWithTheSameHeaderUndoesNoStores(t *testing.T, f fixture) {
	for name, test := range map[string]struct{ statement, expected string }{
		"write":      {`write_page(writer, 1, "X")`, "EIO H.M"},
		"same bytes": {`write_page(writer, 0, "H")`, "EIO H.M"},
		"truncate":   {`os.ftruncate(writer, page_bytes)`, "EIO H.M"},
		"nothing":    {"", "EIO H.M"},
		"rewrite":    {`write_page(writer, 0, "X" * 3 * page_bytes)`, "XXX"},
		"restart":    {`os.ftruncate(writer, 0); write_page(writer, 0, "X")`, "X"},
	} {
		for _, call := range []string{"os.fsync", "os.close"} {
			require.Equal(t, test.expected, runMappedWorkers(t, f, name+call, headerBeforeStores+test.statement+`
report_call(`+call+`, writer)`), name)
		}
	}
}

func testReaderHidesNoWritableMapping(t *testing.T, f fixture) {
	require.Equal(t, "SSS", runMappedWorkers(t, f, "file", `
writer, other, reader = open_file(), open_file(), open(path)
write_page(writer, 0, "W")
if os.fork() == 0:
    os.sendfile(os.open("/dev/null", os.O_WRONLY), other, 0, 1)
    os._exit(0)
os.wait()
mapping = mmap.mmap(writer, 0)
store_pages(mapping, "SSS")
report_call(os.fsync, writer)`))
}

func testWorkersMapTheirOwnExtensions(t *testing.T, f fixture) {
	actual := runMappedWorkers(t, f, "file", `
import resource
def map_extension(index):
    descriptor = open_file()
    os.posix_fallocate(descriptor, index * page_bytes, page_bytes)
    return mmap.mmap(descriptor, page_bytes, offset=index * page_bytes)
if os.fork() == 0:
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    for mapping in [map_extension(3), map_extension(4)]: mapping[0] = 1
    os._exit(0)
status = os.wait()[1]
send_line(signal.Signals(os.WTERMSIG(status)).name if status else "success")`)
	require.Equal(t, "success", actual)
}

func testUnrelatedChildSavesNoStores(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, ".")
	idle := startSteppedProgram(t, f.a, mappedWorkerPrelude+`
mapping = mmap.mmap(open_file(), 0)
send_line("opened")
wait_for_resume()
os.system("true")
send_line(read_saved())`, a, b)
	idle.requireLine("opened")
	startSteppedProgram(t, f.a, mappedWorkerPrelude+`
mapping = mmap.mmap(open_file(), 0)
mapping[0] = ord("M")
send_line("stored")
wait_for_resume()`, a, b).requireLine("stored")
	idle.resumeProgram()
	idle.requireLine(".")
}

func testSavedHeaderKeepsLaterOpensCoherent(t *testing.T, f fixture) {
	require.Equal(t, "H12", runMappedWorkers(t, f, "file", `
first, second = open_file(), open_file()
write_page(first, 0, "H")
os.fsync(first)
write_page(second, 0, "H")
mapping = mmap.mmap(first, 0)
mapping[0]
os.fsync(second)
third = open_file()
write_page(third, 0, "H")
os.fsync(third)
later_mapping = store_pages(mmap.mmap(third, 0), "  2")
store_pages(mapping, " 1")
send_line(read_saved())`))
}

func testReopenContinuesItsWriter(t *testing.T, f fixture) {
	require.Equal(t, "EIO W.W", runMappedWorkers(t, f, "stores", `
first = open_file()
store_pages(mmap.mmap(first, 0), "M").close()
second = reopen_file(first)
os.close(first)
writer = os.open(path, os.O_WRONLY)
for index in 0, 2: write_page(writer, index, "W")
os.close(writer)
report_call(store_pages, mmap.mmap(second, 0), " M")`))
	require.Equal(t, "W..", runMappedWorkers(t, f, "close", `
first = open_file()
os.sendfile(os.open("/dev/null", os.O_WRONLY), first, 0, 1)
write_page(reopen_file(first), 0, "W")
os.close(first)
send_line(read_saved())`))
}

func testReopenOfAMappedWriterMixesWithNoOther(t *testing.T, f fixture) {
	require.Equal(t, "EIO W.W", runMappedWorkers(t, f, "file", `
first = open_file()
store_pages(mmap.mmap(first, 0), " .").close()
write_page(first, 0, "M")
second = reopen_file(first)
os.close(first)
writer = os.open(path, os.O_WRONLY)
for index in 0, 2: write_page(writer, index, "W")
os.close(writer)
write_page(second, 1, "M")
report_call(os.close, second)`))
}

func testIdleCloseOfAMappedFileSavesNoWrite(t *testing.T, f fixture) {
	for name, statement := range map[string]string{
		"times": "os.utime(writer, (5, 5))",
		"refused lock": `
fcntl.flock(os.open(remote_path, os.O_RDONLY), fcntl.LOCK_EX)
try: fcntl.flock(idle, fcntl.LOCK_EX | fcntl.LOCK_NB)
except BlockingIOError: pass`,
	} {
		require.Equal(t, "...", runMappedWorkers(t, f, name, `
idle = open_file()
mapping = mmap.mmap(idle, 0)
writer = open_file()
write_page(writer, 0, "W")
`+statement+`
report_call(os.close, idle)`), name)
	}
}

func testReopenKeepsEarlierWrites(t *testing.T, f fixture) {
	actual := runMappedWorkers(t, f, "file", `
first = open_file()
os.sendfile(os.open("/dev/null", os.O_WRONLY), first, 0, 1)
write_page(first, 0, "M")
second = reopen_file(first)
os.close(first)
writer = os.open(path, os.O_WRONLY)
for index in 0, 2: write_page(writer, index, "W")
os.close(writer)
write_page(second, 1, "M")
os.close(second)
send_line(read_saved())`)
	require.Equal(t, "MM.", actual)
}

func testIdleCloseBesidePendingTimes(t *testing.T, f fixture) {
	actual := runMappedWorkers(t, f, "file", `
idle, writer = open_file(), open_file()
os.sendfile(os.open("/dev/null", os.O_WRONLY), idle, 0, 1)
write_page(writer, 0, "W")
os.utime(writer, (5, 5))
os.close(idle)
send_line(read_saved())`)
	require.Equal(t, "...", actual)
}

func testChildCloseSavesItsStores(t *testing.T, f fixture) {
	actual := runMappedWorkers(t, f, "file", `
first = open_file()
mapping = mmap.mmap(first, 0)
mapping[0]
later_mapping = mmap.mmap(open_file(), 0)
if os.fork() == 0:
    mapping[0] = ord("C")
    os.close(first)
    send_line(read_saved())
    os._exit(0)
os.wait()`)
	require.Contains(t, []string{"C..", "..."}, actual)
	knownbug.ExpectFailure(t, "leases-5", actual == "...", "a child's close saved none of its stores")
}

func testUnmappedOpenUndoesNoStores(t *testing.T, f fixture) {
	for name, statement := range map[string]string{
		"advice": "mapping.madvise(mmap.MADV_RANDOM, 0, page_bytes)",
		"reader": "second = mmap.mmap(os.open(path, 0), 0, access=mmap.ACCESS_READ)",
		"twice":  "second = mmap.mmap(other, 0)",
	} {
		require.Equal(t, "EIO M..", runMappedWorkers(t, f, name, `
writer = open_file()
write_page(writer, 0, "W")
other = open_file()
mapping = store_pages(mmap.mmap(other, 0), "M")
`+statement+`
report_call(os.close, writer)`), name)
	}
}

func testStoresWithoutEvidence(t *testing.T, f fixture) {
	const protection = unix.PROT_READ | unix.PROT_WRITE
	for _, name := range []string{"unmapped", "sendfile"} {
		a, b := f.getPaths(name)
		saveFile(t, a, "..")
		writer, other := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
		writeString(t, writer, "W")
		if name == "sendfile" {
			require.Equal(t, "..", sendWholeFile(t, other))
		}
		mapping, err := unix.Mmap(int(writer.Fd()), 0, 2, protection, unix.MAP_SHARED)
		require.NoError(t, err)
		if name == "unmapped" {
			require.Equal(t, "..", string(mapFile(t, other, 2, protection)))
			mapping[1] = 'S'
			require.NoError(t, unix.Munmap(mapping))
		} else {
			mapping[1] = 'S'
			t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
		}
		require.NoError(t, writer.Sync())
		require.Equal(t, "WS", loadFile(t, b), name)
	}
}

func testWriteAfterAPreviewedSize(t *testing.T, f fixture) {
	actual := runMappedWorkers(t, f, "file", `
os.unlink(path)
creator = os.open(path, os.O_RDWR | os.O_CREAT)
os.ftruncate(creator, 100)
worker = open_file()
size = os.fstat(worker).st_size
write_page(worker, 0, "H")
assert os.fstat(worker).st_size == max(size, 1)
os.close(worker)
os.close(creator)
send_line("%s %d" % (read_saved(), os.stat(remote_path).st_size))`)
	require.Equal(t, "H 100", actual)
}

// A write waits for a page under the kernel's lock of the inode, for which an open after a truncation waits.
func testFaultsBesideOpensAndTruncations(t *testing.T, f fixture) {
	require.Equal(t, "[0]", runMappedWorkers(t, f, "file", `
import time
worker_count, statuses, deadline = 16, set(), time.monotonic() + 8
while time.monotonic() < deadline:
    os.unlink(path)
    for worker_index in range(worker_count):
        if os.fork() == 0:
            descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
            os.ftruncate(descriptor, 1 + worker_count)
            write_page(descriptor, 0, "H")
            os.fsync(descriptor)
            mmap.mmap(descriptor, 0)[1 + worker_index] = 1
            os.close(descriptor)
            os._exit(0)
    statuses.update(os.wait()[1] for _ in range(worker_count))
send_line(str(sorted(statuses)))`))
}

// The saves delay the writes.
func testCachedWriteSurvivesAPageRead(t *testing.T, f fixture) {
	lostCount := runMappedWorkers(t, f, "file", `
import time
first = open_file()
mapping = mmap.mmap(first, 0)
mapping[0]
deadline = time.monotonic() + 2
for role in "reader", "saver":
    if os.fork() == 0:
        while time.monotonic() < deadline:
            if role == "reader": mmap.mmap(first, 0)[0]
            else: store_pages(mapping, "  S")
        os._exit(0)
writer, value, lost_count = open_file(), 0, 0
while time.monotonic() < deadline:
    value = (value + 1) % 256
    os.pwrite(writer, bytes([value]), 0)
    lost_count += mapping[0] != value
assert os.wait()[1] == os.wait()[1] == 0
send_line(str(lost_count))`)
	require.Equal(t, "0", lostCount)
}
