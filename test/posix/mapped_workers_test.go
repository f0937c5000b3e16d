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
		testIndependentWriterWithTheSameHeaderStaysWhole, testRedundantSaveIsNotRepeated,
		testSavedHeaderKeepsLaterOpensCoherent, testReopenContinuesItsWriter, testChildCloseSavesItsStores,
		testUnmappedOpenOfAMappingProcessWins, testStoresWithoutEvidence, testWriteAfterAPreviewedSize,
		testFaultsBesideOpensAndTruncations, testReopenKeepsEarlierWrites, testIdleCloseBesidePendingTimes,
		testCachedWriteSurvivesAPageRead, testWritersStayIndependentAfterIdenticalSaves, testRedundantSaveSetsMtime,
		testReaderHidesNoWritableMapping, testWorkersMapTheirOwnExtensions, testUnrelatedChildSavesNoStores)
}

// mappedWorkerPrelude defines operations on a file of three pages. read_saved gives each page's first byte on mount b.
const mappedWorkerPrelude = `
path, remote_path, page_bytes = sys.argv[1], sys.argv[2], mmap.PAGESIZE
def open_file(): return os.open(path, os.O_RDWR)
def reopen_file(descriptor): return os.open("/proc/self/fd/%d" % descriptor, os.O_RDWR)
def write_page(descriptor, index, value): os.pwrite(descriptor, value.encode(), index * page_bytes)
def store_pages(mapping, values):
    for index, value in enumerate(values):
        if value != " ": mapping[index * page_bytes] = ord(value)
    mapping.flush()
    return mapping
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

func testIndependentWriterWithTheSameHeaderStaysWhole(t *testing.T, f fixture) {
	for name, test := range map[string]struct{ statement, expected string }{
		"write":    {`write_page(writer, 1, "X")`, "HX."},
		"truncate": {`os.ftruncate(writer, page_bytes)`, "H"},
		"nothing":  {"", "H.M"},
	} {
		require.Equal(t, test.expected, runMappedWorkers(t, f, name, headerBeforeStores+test.statement+`
os.close(writer)
send_line(read_saved())`), name)
	}
}

func testRedundantSaveIsNotRepeated(t *testing.T, f fixture) {
	for name, test := range map[string]struct{ statement, expected string }{
		"close":     {"", "NNN"},
		"lock":      {`fcntl.flock(writer, fcntl.LOCK_EX); write_page(writer, 1, "X")`, "NXN"},
		"utime":     {"os.utime(path)", "NNN"},
		"fallocate": {"os.posix_fallocate(writer, 0, page_bytes)", "NNN"},
		"append":    {`fcntl.fcntl(writer, fcntl.F_SETFL, os.O_APPEND); os.write(writer, b"X")`, "NNNX"},
	} {
		require.Equal(t, test.expected, runMappedWorkers(t, f, name, headerBeforeStores+`
os.fsync(writer)
with open(remote_path, "w") as file: file.write("N" * 3 * page_bytes)
`+test.statement+`
os.close(writer)
send_line(read_saved())`), name)
	}
}

func testWritersStayIndependentAfterIdenticalSaves(t *testing.T, f fixture) {
	actual := runMappedWorkers(t, f, "file", headerBeforeStores+`
os.fsync(writer)
write_page(writer, 1, "X")
os.close(writer)
send_line(read_saved())`)
	require.Contains(t, []string{"HX.", "HXM"}, actual)
	knownbug.ExpectFailure(t, "regions-2", actual == "HXM", "a writer joined the mapped copy after its fsync")
}

func testRedundantSaveSetsMtime(t *testing.T, f fixture) {
	actual := runMappedWorkers(t, f, "file", headerBeforeStores+`
previous_mtime = os.stat(remote_path).st_mtime_ns
write_page(writer, 0, "H")
os.close(writer)
send_line(str(os.stat(remote_path).st_mtime_ns - previous_mtime))`)
	knownbug.ExpectFailure(t, "regions-1", actual == "0", "a write of identical bytes left the mtime unchanged")
}

func testReaderHidesNoWritableMapping(t *testing.T, f fixture) {
	require.Equal(t, "5 SSS", runMappedWorkers(t, f, "file", `
writer, other, reader = open_file(), open_file(), open(path)
write_page(writer, 0, "W")
if os.fork() == 0:
    os.sendfile(os.open("/dev/null", os.O_WRONLY), other, 0, 1)
    os._exit(0)
os.wait()
mapping = mmap.mmap(writer, 0)
try: store_pages(mapping, "SSS"); os.fsync(writer)
except OSError as error: send_line("%d %s" % (error.errno, read_saved()))
else: send_line(read_saved())`))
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
	require.Contains(t, []string{"success", "SIGBUS"}, actual)
	knownbug.ExpectFailure(t, "regions-5", actual == "SIGBUS", "a store to an allocated page raised SIGBUS")
}

func testUnrelatedChildSavesNoStores(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, ".")
	idle := startSteppedProgram(t, f.a, mappedWorkerPrelude+`
os.sendfile(os.open("/dev/null", os.O_WRONLY), open_file(), 0, 1)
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
	require.Equal(t, "MM.", runMappedWorkers(t, f, "stores", `
first = open_file()
store_pages(mmap.mmap(first, 0), "M").close()
second = reopen_file(first)
os.close(first)
writer = os.open(path, os.O_WRONLY)
for index in 0, 2: write_page(writer, index, "W")
os.close(writer)
store_pages(mmap.mmap(second, 0), " M")
send_line(read_saved())`))
	require.Equal(t, "W..", runMappedWorkers(t, f, "close", `
first = open_file()
os.sendfile(os.open("/dev/null", os.O_WRONLY), first, 0, 1)
write_page(reopen_file(first), 0, "W")
os.close(first)
send_line(read_saved())`))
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
	require.Contains(t, []string{"MM.", "WMW"}, actual)
	knownbug.ExpectIntermittentFailure(t, "leases-4", actual == "WMW", "a reopened writer mixed with another")
}

func testIdleCloseBesidePendingTimes(t *testing.T, f fixture) {
	actual := runMappedWorkers(t, f, "file", `
idle, writer = open_file(), open_file()
os.sendfile(os.open("/dev/null", os.O_WRONLY), idle, 0, 1)
write_page(writer, 0, "W")
os.utime(writer, (5, 5))
os.close(idle)
send_line(read_saved())`)
	require.Contains(t, []string{"...", "W.."}, actual)
	knownbug.ExpectFailure(t, "leases-7", actual == "W..", "an idle close saved another open's write")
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

func testUnmappedOpenOfAMappingProcessWins(t *testing.T, f fixture) {
	closeWriter := func(name, statement string) string {
		return runMappedWorkers(t, f, name, `
writer = open_file()
write_page(writer, 0, "W")
other = open_file()
mapping = store_pages(mmap.mmap(other, 0), "M")
`+statement+`
try: os.close(writer)
except OSError as error: assert error.errno == 5, error
send_line(read_saved())`)
	}
	require.Equal(t, "W..", closeWriter("advice", "mapping.madvise(mmap.MADV_RANDOM, 0, page_bytes)"))
	require.Equal(t, "W..", closeWriter("reader", "second = mmap.mmap(os.open(path, 0), 0, access=mmap.ACCESS_READ)"))
	actual := closeWriter("twice", "second = mmap.mmap(other, 0)")
	require.Contains(t, []string{"W..", "M.."}, actual)
	knownbug.ExpectFailure(t, "leases-2", actual == "M..", "the close of an open without a mapping failed")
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
		isLost := writer.Sync() == nil && loadFile(t, b) == "W."
		knownbug.ExpectFailure(t, "write-before-mapping", isLost, "a save undid its open's store: "+name)
	}
}

func testWriteAfterAPreviewedSize(t *testing.T, f fixture) {
	actual := runMappedWorkers(t, f, "file", `
os.unlink(path)
os.ftruncate(os.open(path, os.O_RDWR | os.O_CREAT), 100)
worker = open_file()
assert os.fstat(worker).st_size == 100
write_page(worker, 0, "H")
send_line(str(os.fstat(worker).st_size))`)
	require.Contains(t, []string{"1", "100"}, actual)
	knownbug.ExpectFailure(t, "write-after-previewed-size", actual == "1", "a write lowered the size")
}

// A direct write waits for a page under the kernel's lock of the inode, for which an open after a truncation waits.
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

// Each mmap of the first open, which has direct I/O, invalidates the pages. The saves delay the writes.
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
	require.Regexp(t, `^\d+$`, lostCount)
	knownbug.ExpectIntermittentFailure(t, "threads-5", lostCount != "0", "a page missed "+lostCount+" writes")
}
