package posix

import (
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestAppendOrder checks that the appends of a mount, and its other changes of size, follow the order of their calls.
func TestAppendOrder(t *testing.T) {
	runCases(t, startCluster(t),
		testAppendSurvivesTruncationAndExtension,
		testAppendSurvivesTruncationAndAnotherSave,
		testUpdateAfterUnsavedTruncationAndAppend,
		testCachedAppendRacesAppendUnderRangeLocks,
		testUpdateBesideRewriteAndAppend,
		testSeekToEndAfterRewriteAndAppend,
		testAppendFollowsBinaryHeader,
		testRotationReadsAllThatItTruncates,
		testTruncationToOwnSizeRemovesAnExtension,
		testChildAppendsAfterItsParentBesideASharedCopy,
	)
}

// appendAfterTruncation returns a writer that has truncated path to "header;", before a saved append of "appended;".
func appendAfterTruncation(t *testing.T, path string) *os.File {
	saveFile(t, path, "header;old;")
	writer := openFile(t, path, os.O_WRONLY)
	require.NoError(t, writer.Truncate(int64(len("header;"))))
	appendToFile(t, path, "appended;")
	return writer
}

func testAppendSurvivesTruncationAndExtension(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	writer := appendAfterTruncation(t, a)
	seekFile(t, writer, io.SeekEnd)
	writeString(t, writer, "row;")
	require.NoError(t, writer.Close())
	require.Equal(t, "header;appended;row;", loadFile(t, b))
}

func testAppendSurvivesTruncationAndAnotherSave(t *testing.T, f fixture) {
	a, b := f.getPaths("local update")
	writer := appendAfterTruncation(t, a)
	require.NoError(t, writeThroughNewOpen(a, 0, "H"))
	require.NoError(t, writer.Close())
	require.Equal(t, "Header;appended;", loadFile(t, b))

	a, b = f.getPaths("remote append")
	writer = appendAfterTruncation(t, a)
	appendToFile(t, b, "remote;")
	require.NoError(t, writer.Close())
	require.Equal(t, "header;appended;remote;", loadFile(t, b))
}

func testUpdateAfterUnsavedTruncationAndAppend(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "head;old-old;")
	truncator := openFile(t, a, os.O_RDWR)
	require.NoError(t, truncator.Truncate(5))
	appendToFile(t, a, "row;")
	updater := openFile(t, a, os.O_RDWR)
	writeStringAt(t, updater, "H", 0)
	require.NoError(t, truncator.Close())
	require.NoError(t, updater.Close())
	require.Equal(t, "Head;row;", loadFile(t, b))
}

func testCachedAppendRacesAppendUnderRangeLocks(t *testing.T, f fixture) {
	const recordBytes, recordCount = 5000, 200
	a, b := f.getPaths("log")
	saveFile(t, a, ";")
	require.EqualValues(t, ';', mapFile(t, openFile(t, a, os.O_RDWR), 1, unix.PROT_READ)[0])
	cached := openFile(t, a, os.O_RDWR) // An open of a mapped file writes through the page cache.
	_, err := unix.FcntlInt(cached.Fd(), unix.F_SETFL, unix.O_APPEND)
	require.NoError(t, err)
	// Under this lock, the later opens share the working copy of cached, but not its inode lock in the kernel.
	require.NoError(t, unix.FcntlFlock(cached.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
	var stopFunctions [4]func()
	for index := range stopFunctions {
		other := openFile(t, a, os.O_WRONLY|os.O_APPEND)
		require.NoError(t, unix.FcntlFlock(other.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}))
		stopFunctions[index] = repeatConcurrently(t, func() error {
			time.Sleep(rand.N(10 * time.Millisecond)) // Without jitter the appenders alternate between whole calls.
			_, err := other.WriteString(";")
			return err
		})
	}
	for range recordCount {
		writeString(t, cached, strings.Repeat("x", recordBytes))
	}
	for _, stopAppends := range stopFunctions {
		stopAppends()
	}
	require.NoError(t, cached.Close())
	content := loadFile(t, b)
	require.Equal(t, recordCount*recordBytes, strings.Count(content, "x"))
	hasPartialRecord := func(records string) bool { return len(records)%recordBytes != 0 }
	isSplit := slices.ContainsFunc(strings.Split(content, ";"), hasPartialRecord)
	require.False(t, isSplit, "another append is inside one write")
}

// appendAfterNewHeader returns a writer with the unsaved content "head;", before a saved append of "row;".
func appendAfterNewHeader(t *testing.T, path string) *os.File {
	saveFile(t, path, "h...;old-old;")
	writer := openFile(t, path, os.O_WRONLY)
	require.NoError(t, writer.Truncate(1))
	writeStringAt(t, writer, "ead;", 1)
	appendToFile(t, path, "row;")
	require.Equal(t, "h...;old-old;row;", loadFile(t, path), "the rewrite is not published")
	return writer
}

func testUpdateBesideRewriteAndAppend(t *testing.T, f fixture) {
	for firstIndex, name := range []string{"rewriter first", "updater first"} {
		a, b := f.getPaths(name)
		writers := []*os.File{appendAfterNewHeader(t, a), openFile(t, a, os.O_WRONLY)}
		writeString(t, writers[1], "H")
		for _, index := range []int{firstIndex, 1 - firstIndex} {
			require.ErrorIs(t, writers[index].Close(), []error{unix.EIO, nil}[index])
		}
		require.Equal(t, "H...;old-old;row;", loadFile(t, b), name)
	}
}

func testSeekToEndAfterRewriteAndAppend(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	writer := appendAfterNewHeader(t, a)
	require.EqualValues(t, len("head;"), seekFile(t, writer, io.SeekEnd))
	writeString(t, writer, "end;")
	require.ErrorIs(t, writer.Close(), unix.EIO)
	require.Equal(t, "h...;old-old;row;", loadFile(t, b))
}

func testAppendFollowsBinaryHeader(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	writer := openFile(t, a, os.O_WRONLY|os.O_CREATE)
	writeStringAt(t, writer, "head;", 2)
	appendToFile(t, a, "a longer row;")
	require.NoError(t, writer.Close())
	require.Equal(t, "\x00\x00head;a longer row;", loadFile(t, b))
}

func testTruncationToOwnSizeRemovesAnExtension(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "head;")
	truncator, extender := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_WRONLY)
	require.Equal(t, "head;", readWholeFile(t, truncator))
	writeStringAt(t, extender, "row;", 5)
	require.NoError(t, extender.Close())
	require.NoError(t, truncator.Truncate(5))
	require.NoError(t, truncator.Close())
	require.Equal(t, "head;", loadFile(t, b))
}

// The locks make the parent and the test share a working copy, which the test changes after the child's start.
func testChildAppendsAfterItsParentBesideASharedCopy(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	other := openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	require.NoError(t, setRangeLock(other, unix.F_SETLK, unix.F_WRLCK, 1, 1))
	parent := startSteppedProgram(t, f.a, `
log = os.open("log", os.O_WRONLY | os.O_APPEND)
fcntl.lockf(log, fcntl.LOCK_EX, 1)
os.write(log, b"parent;")
os.system("echo started; read -r line; printf 'child;' >>log")`)
	parent.requireLine("started")
	writeString(t, other, "other;")
	parent.resumeProgram()
	parent.waitForExit()
	require.NoError(t, other.Close())
	require.Equal(t, "parent;other;child;", loadFile(t, b))
}

// These are the calls of logrotate with copytruncate.
func testRotationReadsAllThatItTruncates(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	logger := openFile(t, a, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	writeString(t, logger, "first;")
	rotator := openFile(t, a, os.O_RDWR)
	require.EqualValues(t, len("first;"), statFile(t, rotator).Size)
	require.Equal(t, "first;", readWholeFile(t, rotator))
	writeString(t, logger, "second;")
	require.Equal(t, "first;second;", readWholeFile(t, rotator))
	require.NoError(t, rotator.Truncate(0))
	writeString(t, logger, "third;")
	require.NoError(t, rotator.Close())
	require.NoError(t, logger.Close())
	require.Equal(t, "third;", loadFile(t, b))
}
