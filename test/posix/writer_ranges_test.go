package posix

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestWritersOfOneMount checks which saves of a mount keep, and which replace, the saves that they have missed.
func TestWritersOfOneMount(t *testing.T) {
	runCases(t, startCluster(t),
		testAppendSurvivesEarlierTruncationToAHeader,
		testRewriteThatWouldRemoveAnAppendFails,
		testTruncatingOpenRacesAppenders,
		testExitWithLockDoesNotSplitAppend,
		testHandOffKeepsRangesForOtherWriters,
		testClosedOpenLeavesNoRangesInMapping,
		testLaterOpenOwnsNoStoresOfAnEndedMapping,
		testMappedRewriteStaysWholeAfterAnotherOpenCloses,
		testMsyncWithinAnInterruptedRewriteMixesNoVersions,
	)
}

func testAppendSurvivesEarlierTruncationToAHeader(t *testing.T, f fixture) {
	for _, flags := range []int{os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_TRUNC, os.O_WRONLY | os.O_APPEND} {
		a, b := f.getPaths(fmt.Sprint(flags))
		saveFile(t, a, "header;old;")
		file := openFile(t, a, flags)
		savedPrefix := "header;"
		if flags&os.O_TRUNC != 0 {
			writeString(t, file, "header;")
			savedPrefix = "header;old;" // An append does not publish a rewrite.
		} else {
			require.NoError(t, file.Truncate(7))
		}
		appendToFile(t, a, "first;")
		appendToFile(t, a, "second;")
		require.Equal(t, savedPrefix+"first;second;", loadFile(t, b))
		if flags&os.O_TRUNC != 0 {
			require.ErrorIs(t, file.Sync(), unix.EIO)
			require.Equal(t, savedPrefix+"first;second;", loadFile(t, b))
			continue
		}
		require.NoError(t, file.Sync())
		require.Equal(t, "header;first;second;", loadFile(t, b))
		appendToFile(t, a, "third;")
		require.NoError(t, file.Close())
		require.Equal(t, "header;first;second;third;", loadFile(t, b))
	}
}

func testRewriteThatWouldRemoveAnAppendFails(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old;")
	file := openFile(t, a, os.O_WRONLY|os.O_TRUNC)
	writeString(t, file, "header;")
	appendToFile(t, a, "appended;")
	writeString(t, file, "row;")
	require.ErrorIs(t, file.Close(), unix.EIO)
	require.Equal(t, "old;appended;", loadFile(t, b))
}

func testTruncatingOpenRacesAppenders(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	saveFile(t, a, "")
	formatRecord := func(worker int, sequence int64) string { return fmt.Sprintf("<%d %d>", worker, sequence) }
	var confirmed [3]atomic.Int64
	for worker := range confirmed {
		repeatConcurrently(t, func() error {
			defer confirmed[worker].Add(1)
			return writeThroughNewOpen(a, os.O_APPEND, formatRecord(worker, confirmed[worker].Load()+1))
		})
	}
	for range 30 {
		appendToFile(t, a, "earlier")
		require.NoError(t, openFile(t, a, os.O_WRONLY|os.O_TRUNC).Close())
		first := confirmed[0].Load() + 2 // The next record may have been written before the truncation.
		appendToFile(t, a, "later")
		last, content := confirmed[0].Load(), loadFile(t, b)
		require.NotContains(t, content, "earlier")
		require.Equal(t, 1, strings.Count(content, "later"))
		for sequence := first; sequence <= last; sequence++ {
			require.Equal(t, 1, strings.Count(content, formatRecord(0, sequence)), "record %d in %q", sequence, content)
		}
	}
}

func testExitWithLockDoesNotSplitAppend(t *testing.T, f fixture) {
	const recordBytes, recordCount = 6 * mebibyte, 20
	a, b := f.getPaths("log")
	saveFile(t, a, "")
	saveFile(t, f.a+"/lock", "")
	stopAppends := repeatConcurrently(t, func() error { return writeThroughNewOpen(b, os.O_APPEND, ";") })
	writer := startSteppedProgram(t, f.a, `
log = os.open("log", os.O_WRONLY | os.O_APPEND)
is_done = mmap.mmap(-1, 1)
for _ in range(3):
    if os.fork() == 0:
        while not is_done[0]:
            if os.fork() == 0:
                fcntl.flock(os.open("lock", os.O_RDONLY), fcntl.LOCK_SH)
                os.write(log, b";")
                os._exit(0)
            os.wait()
        os._exit(0)
for _ in range(int(sys.argv[2])):
    os.write(log, b"x" * int(sys.argv[1]))
is_done[0] = 1
for _ in range(3):
    os.wait()`, fmt.Sprint(recordBytes), fmt.Sprint(recordCount))
	writer.waitForExit()
	stopAppends()
	content := []byte(loadFile(t, b))
	require.Equal(t, recordCount*recordBytes, bytes.Count(content, []byte("x")))
	for records := range bytes.SplitSeq(content, []byte(";")) {
		require.Zero(t, len(records)%recordBytes, "length of a part of a record")
	}
}

func testHandOffKeepsRangesForOtherWriters(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "00000000")
	first := openFile(t, a, os.O_WRONLY)
	writeString(t, first, "AAAA")
	require.NoError(t, exec.Command("touch", a).Run())
	require.NoError(t, writeThroughNewOpen(a, 0, "BBBB"))
	writeString(t, first, "AAAA")
	require.NoError(t, first.Close())
	require.Equal(t, "AAAAAAAA", loadFile(t, b))
}

func testClosedOpenLeavesNoRangesInMapping(t *testing.T, f fixture) {
	for call, expected := range map[string]string{"pwrite": "AB", "mmap": "aB"} {
		a, b := f.getPaths(call)
		saveFile(t, a, strings.Repeat(".", 3*os.Getpagesize())) // Stores to all pages would be a rewrite.
		startSteppedProgram(t, f.a, `
def store_byte(mapping, offset, value):
    mapping[offset] = ord(value)
    mapping.flush()
name = sys.argv[1]
mapping = mmap.mmap(os.open(name, os.O_RDWR), 0)
store_byte(mapping, 0, "a")
sharer = os.open(name, os.O_RDWR)
if name == "pwrite":
    os.pwrite(sharer, b"b", mmap.PAGESIZE)
else:
    with mmap.mmap(sharer, 0) as second:
        store_byte(second, mmap.PAGESIZE, "b")
os.close(sharer)
writer = os.open(name, os.O_WRONLY)
os.pwrite(writer, b"B", mmap.PAGESIZE)
os.close(writer)
try: store_byte(mapping, 0, "A")
except OSError as error: assert (error.errno, name) == (5, "mmap"), error
else: assert name == "pwrite"`, call).waitForExit()
		require.Equal(t, expected, strings.ReplaceAll(loadFile(t, b), ".", ""))
	}
}

func testLaterOpenOwnsNoStoresOfAnEndedMapping(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	pageBytes := os.Getpagesize()
	saveFile(t, a, strings.Repeat(".", 2*pageBytes))
	earlier := startSteppedProgram(t, f.a, `
descriptor = os.open("file", os.O_RDWR)
fcntl.flock(descriptor, fcntl.LOCK_SH)
mapping = mmap.mmap(descriptor, 0)
mapping[mmap.PAGESIZE] = ord("b")
mapping.flush()
send_line("stored")
wait_for_resume()`)
	earlier.requireLine("stored")
	later := openFile(t, a, os.O_RDWR)
	mapping := mapFile(t, later, 2*pageBytes, unix.PROT_READ|unix.PROT_WRITE)
	mapping[0] = 'a'
	require.NoError(t, later.Sync())
	earlier.resumeProgram()
	earlier.waitForExit()
	// The lock ends with the asynchronous release of the earlier open.
	reader := openFile(t, b, os.O_RDONLY)
	waitUntil(t, "the earlier open is released", func() bool { return tryFlock(reader, unix.LOCK_EX) == nil })
	writer := openFile(t, a, os.O_WRONLY)
	writeStringAt(t, writer, "B", int64(pageBytes))
	require.NoError(t, writer.Close())
	mapping[0] = 'A'
	require.NoError(t, later.Sync())
	require.Equal(t, "AB", strings.ReplaceAll(loadFile(t, b), ".", ""))
}

// interruptedMappedRewrite saves a store to the first of three pages, and then another open's writes to pages 0 and 2.
const interruptedMappedRewrite = `
mapping, idle = mmap.mmap(os.open("file", os.O_RDWR), 0), os.open("file", os.O_RDWR)
def store_byte(page):
    mapping[page * mmap.PAGESIZE] = ord("M")
    mapping.flush()
with mmap.mmap(idle, 0):
    store_byte(0)
os.close(idle)
writer = os.open("file", os.O_WRONLY)
for page in 0, 2:
    os.pwrite(writer, b"W", page * mmap.PAGESIZE)
os.close(writer)`

func testMappedRewriteStaysWholeAfterAnotherOpenCloses(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, strings.Repeat(".", 3*os.Getpagesize()))
	startSteppedProgram(t, f.a, interruptedMappedRewrite+`
import errno
mapping[mmap.PAGESIZE] = ord("M")
try:
    store_byte(2)
    sys.exit("the stores have replaced the other save, or merged with it")
except OSError as error:
    assert error.errno == errno.EIO`).waitForExit()
	require.Equal(t, "WW", strings.ReplaceAll(loadFile(t, b), ".", ""))
	require.Equal(t, "MMM", strings.ReplaceAll(loadUnpublishedRevision(t, f), ".", ""))
}

// After page 1 the mapping is not yet a rewriter, so its msync may neither merge with nor undo the other save.
func testMsyncWithinAnInterruptedRewriteMixesNoVersions(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, strings.Repeat(".", 3*os.Getpagesize()))
	program := startSteppedProgram(t, f.a, interruptedMappedRewrite+`
import errno
for page in 1, 2:
    try:
        store_byte(page)
        send_line("saved")
    except OSError as error:
        send_line(errno.errorcode[error.errno])`)
	program.requireLine("EIO")
	program.requireLine("EIO")
	program.waitForExit()
	require.Equal(t, "WW", strings.ReplaceAll(loadFile(t, b), ".", ""))
}
