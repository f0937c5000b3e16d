package posix

import (
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// TestSizeChangesBesideOtherOpens changes the size of a file that another open maps or appends to.
func TestSizeChangesBesideOtherOpens(t *testing.T) {
	runCases(t, startCluster(t),
		testSeekToEndCountsOwnBytesBesideShorterMapping,
		testWriteBeyondOwnEndFollowsUnsavedAppend,
		testAllocationFollowsUnsavedAppend,
		testAllocationByAnAppenderKeepsAnotherAppend,
		testExtensionByAppenderKeepsMappedStore,
		testOpenAfterUnsavedAppendJoinsMapping, testOpenAfterUnsavedAppendUndoesNoLaterMapping,
		testLockedTruncationsBesideMappingDoNotDeadlock,
		testRefusedRewriteBesideIdleAppenderKeepsVersion,
		testAppenderSeesUnsavedTruncation,
		testSecondAppenderSeesHeaderAfterTruncation,
		testAllocationAfterTruncationFollowsAppend,
		testAppendsAfterAllocationsAreKept,
		testTruncationDoesNotPadAnotherRewrite,
		testAllocationAfterAnotherTruncationStands,
		testAppenderZeroesItsOwnRecord,
		testTruncationThatAnAppenderHasSeenStands,
		testPaddedAppendBesideRewriteIsKept,
		testSizedNewFileKeepsConcurrentAppends,
		testTruncationRemovesUnsavedExtension,
		testUpdateByAnAppenderKeepsClosedAppend,
		testLaterTruncationDeterminesSize,
		testTruncationPrecedesLaterExtensionAndAppend,
		testWriteAfterAnotherTruncationKeepsTrailingHole,
		testAppenderZeroesItsRecordAfterClosedAppend,
		testAppenderTrimsToItsRecordAfterClosedAppend,
		testAppendBesideExtensionAndWrite,
		testTruncationPrecedesTwoExtensions,
		testAppendsAfterDisjointHolePunches,
		testAppendBesideTwoWritesPastTheEnd,
		testWriteDoesNotRestoreTruncatedExtension,
		testRedirectedOutputsKeepTheirOrder,
		testAppendsAfterTwoTruncationsAreKept,
	)
}

// openWithUnsavedAppend returns an appender of path that has written "row;".
func openWithUnsavedAppend(t *testing.T, path string) *os.File {
	appender := openFile(t, path, os.O_WRONLY|os.O_APPEND)
	writeString(t, appender, "row;")
	return appender
}

// storeFirstByte changes the first byte of file to "H" through a mapping, and closes file.
func storeFirstByte(t *testing.T, file *os.File) {
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	mapping[0] = 'H'
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	require.NoError(t, unix.Munmap(mapping))
	require.NoError(t, file.Close())
}

func testSeekToEndCountsOwnBytesBesideShorterMapping(t *testing.T, f fixture) {
	for name, readPages := range map[string]func(*testing.T, *os.File) string{
		"sendfile": sendWholeFile,
		"mmap": func(t *testing.T, file *os.File) string {
			return string(mapFile(t, file, len("head;"), unix.PROT_READ))
		},
	} {
		a, b := f.getPaths(name)
		saveFile(t, a, "head;")
		writer := openFile(t, a, os.O_RDWR)
		seekFile(t, writer, io.SeekEnd)
		writeString(t, writer, "first;")
		require.Equal(t, "head;", readPages(t, openFile(t, a, os.O_RDWR)), name)
		seekFile(t, writer, io.SeekEnd)
		writeString(t, writer, "second;")
		require.NoError(t, writer.Close())
		require.Equal(t, "head;first;second;", loadFile(t, b), name)
	}
}

func testWriteBeyondOwnEndFollowsUnsavedAppend(t *testing.T, f fixture) {
	for name, flags := range map[string]int{"update": os.O_WRONLY, "rewrite": os.O_WRONLY | os.O_TRUNC} {
		a, b := f.getPaths(name)
		saveFile(t, a, "head;")
		writer := openFile(t, a, flags)
		writeString(t, writer, "HEAD;")
		appender := openWithUnsavedAppend(t, a)
		writeStringAt(t, writer, "end;", 9)
		require.NoError(t, appender.Close())
		if flags&os.O_TRUNC != 0 {
			require.ErrorIs(t, writer.Close(), unix.EIO)
			require.Equal(t, "head;row;", loadFile(t, b))
			continue
		}
		require.NoError(t, writer.Close())
		require.Equal(t, "HEAD;row;end;", loadFile(t, b), name)
	}
}

func testAllocationFollowsUnsavedAppend(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "head;")
	appender, allocator := openWithUnsavedAppend(t, a), openFile(t, a, os.O_WRONLY)
	require.NoError(t, unix.Fallocate(int(allocator.Fd()), 0, 0, 10))
	require.NoError(t, appender.Close())
	require.NoError(t, allocator.Close())
	require.Equal(t, "head;row;\x00", loadFile(t, b))
}

func testExtensionByAppenderKeepsMappedStore(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "head;")
	appender := openWithUnsavedAppend(t, a)
	storeFirstByte(t, openFile(t, a, os.O_RDWR))
	require.NoError(t, appender.Truncate(10))
	require.NoError(t, appender.Close())
	require.Equal(t, "Head;row;\x00", loadFile(t, b))
}

func testOpenAfterUnsavedAppendJoinsMapping(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "head;")
	mapper := openFile(t, a, os.O_RDWR)
	require.Equal(t, "head;", string(mapFile(t, mapper, len("head;"), unix.PROT_READ)))
	appender, updater := openWithUnsavedAppend(t, a), openFile(t, a, os.O_RDWR)
	writeString(t, updater, "?EAD")
	storeFirstByte(t, mapper)
	require.NoError(t, appender.Close())
	require.NoError(t, updater.Close())
	require.Equal(t, "HEAD;row;", loadFile(t, b))
}

func testOpenAfterUnsavedAppendUndoesNoLaterMapping(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "head;")
	mapper := openFile(t, a, os.O_RDWR)
	require.Equal(t, "head;", sendWholeFile(t, mapper))
	appender, updater := openWithUnsavedAppend(t, a), openFile(t, a, os.O_RDWR)
	writeString(t, updater, "?EAD")
	storeFirstByte(t, mapper)
	require.NoError(t, appender.Close())
	require.ErrorIs(t, updater.Close(), unix.EIO)
	require.Equal(t, "Head;row;", loadFile(t, b))
}

func testLockedTruncationsBesideMappingDoNotDeadlock(t *testing.T, f fixture) {
	runLockedTruncations(t, f, "map", "rewrite", "reopen")
}

// runLockedTruncations starts a writer for each of roles. They open each file in that order.
func runLockedTruncations(t *testing.T, f fixture, roles ...string) {
	const roundCount, bytesPerRound = 12, 15
	var writers []*steppedProgram
	for _, role := range roles {
		writers = append(writers, startSteppedProgram(t, f.a, `
DEADLOCK_SECONDS = 19
role = sys.argv[1]
for name in map(str, range(12)):
    wait_for_resume()
    descriptor = os.open(name, os.O_RDWR)
    send_line("opened")
    for _ in range(15):
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        content, start = os.pread(descriptor, 1 << 20, 0), time.monotonic()
        if role == "map":
            os.ftruncate(descriptor, len(content) + 1)
            with mmap.mmap(descriptor, 0) as mapping:
                mapping[len(content):] = b"m"
                mapping.flush()
        else:
            os.ftruncate(descriptor, 0)
            os.pwrite(descriptor, content + b"w", 0)
        assert time.monotonic() - start < DEADLOCK_SECONDS
        fcntl.lockf(descriptor, fcntl.LOCK_UN)
        if role == "reopen":
            os.close(descriptor)
        time.sleep(os.urandom(1)[0] / 100000)
        if role == "reopen":
            descriptor = os.open(name, os.O_RDWR)
    send_line("written")
`, role))
	}
	for round := range roundCount {
		a, b := f.getPaths(strconv.Itoa(round))
		saveFile(t, a, ";")
		for _, writer := range writers {
			writer.resumeProgram()
			writer.requireLine("opened")
		}
		for _, writer := range writers {
			writer.requireLine("written")
		}
		require.Len(t, loadFile(t, b), 1+len(writers)*bytesPerRound)
	}
}

func testRefusedRewriteBesideIdleAppenderKeepsVersion(t *testing.T, f fixture) {
	for _, accessMode := range []int{os.O_WRONLY, os.O_RDWR} {
		a, b := newFixture(t, f.Cluster).createProject(t)
		saveFile(t, a+"/file", "old")
		writer := openFile(t, a+"/file", os.O_WRONLY|os.O_TRUNC)
		appender := openFile(t, a+"/file", accessMode|os.O_APPEND)
		require.Zero(t, seekFile(t, appender, io.SeekEnd))
		content := makeRandomContent(2 * projectLimitBytes)
		writtenBytes, err := writer.WriteString(content)
		require.ErrorIs(t, err, unix.EDQUOT)
		expected, closeErr := content[:writtenBytes], writer.Close()
		if closeErr != nil {
			require.ErrorIs(t, closeErr, unix.EDQUOT)
			expected = "old"
		}
		requireSameBytes(t, expected, loadFile(t, b+"/file"))
		require.NoError(t, appender.Close())
		requireSameBytes(t, expected, loadFile(t, b+"/file"))
		knownbug.ExpectFailure(t, "appends-5", closeErr == nil, "a part of a refused rewrite replaces the file")
	}
}

func testAppenderSeesUnsavedTruncation(t *testing.T, f fixture) {
	for _, accessMode := range []int{os.O_WRONLY, os.O_RDWR} {
		for _, kept := range []string{"", "01"} {
			for _, header := range []string{"", "head;"} {
				a, b := f.getPaths(strconv.Itoa(accessMode) + kept + header)
				saveFile(t, a, "0123456789")
				writer := openFile(t, a, os.O_WRONLY)
				require.NoError(t, writer.Truncate(int64(len(kept))))
				appender := openFile(t, a, accessMode|os.O_APPEND)
				if accessMode == os.O_RDWR {
					actual, err := io.ReadAll(appender)
					require.NoError(t, err)
					require.Equal(t, kept, string(actual))
				}
				writeStringAt(t, writer, header, int64(len(kept)))
				writeString(t, appender, "row;")
				if header == "" {
					require.EqualValues(t, len(kept+"row;"), seekFile(t, appender, io.SeekCurrent))
				}
				require.NoError(t, appender.Close())
				require.Equal(t, kept+header+"row;", loadFile(t, b))
				require.NoError(t, writer.Close())
				require.Equal(t, kept+header+"row;", loadFile(t, b))
			}
		}
	}
}

func testLaterTruncationDeterminesSize(t *testing.T, f fixture) {
	truncateTwice := func(earlierSize int64) string {
		a, b := f.getPaths(strconv.FormatInt(earlierSize, 10))
		saveFile(t, a, "0123456789")
		earlier := openFile(t, a, os.O_WRONLY)
		require.NoError(t, earlier.Truncate(earlierSize))
		later := openFile(t, a, os.O_WRONLY)
		require.NoError(t, later.Truncate(4))
		require.NoError(t, later.Close())
		require.NoError(t, earlier.Close())
		return loadFile(t, b)
	}
	require.Equal(t, "0123", truncateTwice(6))
	require.Equal(t, "0123", truncateTwice(20))
	require.Equal(t, "01\x00\x00", truncateTwice(2))
}

func testAllocationByAnAppenderKeepsAnotherAppend(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "head;")
	allocator, other := openWithUnsavedAppend(t, a), openFile(t, a, os.O_WRONLY|os.O_APPEND)
	writeString(t, other, "other;")
	require.NoError(t, unix.Fallocate(int(allocator.Fd()), 0, 0, 30))
	require.NoError(t, allocator.Close())
	require.NoError(t, other.Close())
	require.Contains(t, loadFile(t, b), "row;")
	require.Contains(t, loadFile(t, b), "other;")
}

func testUpdateByAnAppenderKeepsClosedAppend(t *testing.T, f fixture) {
	const punchHole = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
	for expected, update := range map[string]func(descriptor int) error{
		"head;other;row;\x00":     func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, 16) },
		"head;other;row;\x00\x00": func(descriptor int) error { return unix.Ftruncate(descriptor, 17) },
		"\x00ead;other;row;":      func(descriptor int) error { return unix.Fallocate(descriptor, punchHole, 0, 1) },
	} {
		a, b := f.getPaths(strconv.Itoa(len(expected)))
		for _, otherPath := range []string{a, b} {
			saveFile(t, a, "head;")
			updater, other := openWithUnsavedAppend(t, a), openFile(t, otherPath, os.O_WRONLY|os.O_APPEND)
			writeString(t, other, "other;")
			require.NoError(t, other.Close())
			require.NoError(t, update(int(updater.Fd())))
			require.NoError(t, updater.Close())
			if otherPath == a {
				// The appends of one mount keep the order of their calls.
				require.Equal(t, strings.Replace(expected, "other;row;", "row;other;", 1), loadFile(t, b))
				continue
			}
			require.Equal(t, expected, loadFile(t, b))
		}
	}
}

func testSecondAppenderSeesHeaderAfterTruncation(t *testing.T, f fixture) {
	path := f.a + "/file"
	saveFile(t, path, "a longer version")
	writer := openFile(t, path, os.O_WRONLY|os.O_TRUNC)
	first := openFile(t, path, os.O_WRONLY|os.O_APPEND)
	writeString(t, writer, "head;")
	second := openFile(t, path, os.O_RDWR|os.O_APPEND)
	require.Equal(t, len("head;"), seekFile(t, openFile(t, path, os.O_WRONLY|os.O_APPEND), io.SeekEnd))
	writeString(t, first, "row;")
	require.Equal(t, len("head;row;"), seekFile(t, second, io.SeekEnd))
}

func testAllocationAfterTruncationFollowsAppend(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old")
	openFile(t, a, os.O_WRONLY|os.O_TRUNC)
	allocator, appender := openFile(t, a, os.O_WRONLY|os.O_APPEND), openWithUnsavedAppend(t, a)
	require.NoError(t, unix.Fallocate(int(allocator.Fd()), 0, 0, 5))
	require.NoError(t, allocator.Close())
	require.NoError(t, appender.Close())
	require.Equal(t, "row;\x00", loadFile(t, b))
}

func testAppendsAfterAllocationsAreKept(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "head;")
	first, second := openFile(t, a, os.O_WRONLY|os.O_APPEND), openFile(t, a, os.O_WRONLY|os.O_APPEND)
	require.NoError(t, unix.Fallocate(int(first.Fd()), 0, 0, 6))
	require.NoError(t, unix.Fallocate(int(second.Fd()), 0, 0, 7))
	writeString(t, first, "first;")
	writeString(t, second, "second;")
	require.NoError(t, first.Close())
	require.NoError(t, second.Close())
	require.Equal(t, "head;\x00\x00first;second;", loadFile(t, b))
}

func testTruncationRemovesUnsavedExtension(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "head;")
	allocator, truncator := openFile(t, a, os.O_WRONLY), openFile(t, a, os.O_WRONLY)
	require.NoError(t, unix.Fallocate(int(allocator.Fd()), 0, 0, 6))
	require.NoError(t, truncator.Truncate(5))
	require.NoError(t, allocator.Close())
	require.NoError(t, truncator.Close())
	require.Equal(t, "head;", loadFile(t, b))
}

func testTruncationDoesNotPadAnotherRewrite(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "0123456789")
	writer := openFile(t, a, os.O_WRONLY|os.O_TRUNC)
	writeString(t, writer, "new")
	require.NoError(t, os.Truncate(a, 8))
	require.ErrorIs(t, writer.Close(), unix.EIO)
	require.Equal(t, "01234567", loadFile(t, b))
}

func testAllocationAfterAnotherTruncationStands(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old")
	writer := openFile(t, a, os.O_WRONLY)
	require.NoError(t, writer.Truncate(4))
	require.NoError(t, os.Truncate(a, 2))
	require.NoError(t, unix.Fallocate(int(writer.Fd()), 0, 0, 4))
	require.NoError(t, writer.Close())
	require.Equal(t, "ol\x00\x00", loadFile(t, b))
}

func testAppenderZeroesItsOwnRecord(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "head;")
	second := openFile(t, a, os.O_WRONLY|os.O_APPEND)
	first := openWithUnsavedAppend(t, a)
	writeString(t, second, "second;")
	require.NoError(t, unix.Fallocate(int(first.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 5, 3))
	require.NoError(t, first.Close())
	require.NoError(t, second.Close())
	require.Equal(t, "head;\x00\x00\x00;second;", loadFile(t, b))
}

func testTruncationThatAnAppenderHasSeenStands(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old")
	writer := openFile(t, a, os.O_WRONLY|os.O_TRUNC)
	require.Zero(t, seekFile(t, openFile(t, a, os.O_WRONLY|os.O_APPEND), io.SeekEnd))
	require.NoError(t, openWithUnsavedAppend(t, b).Close())
	require.NoError(t, writer.Close())
	require.Equal(t, "row;", loadFile(t, b))
}

func testPaddedAppendBesideRewriteIsKept(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old")
	writer := openFile(t, a, os.O_WRONLY|os.O_TRUNC)
	writeString(t, writer, "H;")
	appender := openFile(t, a, os.O_WRONLY|os.O_APPEND)
	require.NoError(t, appender.Truncate(4))
	writeString(t, appender, "row;")
	require.NoError(t, appender.Close())
	require.ErrorIs(t, writer.Close(), unix.EIO)
	require.Equal(t, "old\x00row;", loadFile(t, b))
}

func testSizedNewFileKeepsConcurrentAppends(t *testing.T, f fixture) {
	for round := range 10 {
		a, b := f.getPaths(strconv.Itoa(round))
		requireSizedFileKeepsAppends(t, a, b)
	}
}

func requireSizedFileKeepsAppends(t *testing.T, a, b string) {
	const recordCount = 100
	creator := openFile(t, a, os.O_WRONLY|os.O_CREATE)
	require.NoError(t, creator.Truncate(mebibyte))
	appender := openFile(t, b, os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	writeString(t, appender, "head;")
	var appends errgroup.Group
	appends.Go(func() (err error) {
		for index := 0; index < recordCount && err == nil; index++ {
			_, err = appender.WriteString("row;")
		}
		return err
	})
	require.NoError(t, creator.Close())
	require.NoError(t, appends.Wait())
	require.Equal(t, recordCount, strings.Count(loadFile(t, b), "row;"))
}

func testTruncationPrecedesLaterExtensionAndAppend(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old")
	appender := openFile(t, a, os.O_WRONLY|os.O_APPEND)
	truncator := openFile(t, a, os.O_WRONLY|os.O_TRUNC)
	require.NoError(t, appender.Truncate(4))
	writeString(t, appender, "row;")
	require.NoError(t, truncator.Close())
	require.NoError(t, appender.Close())
	require.Equal(t, "\x00\x00\x00\x00row;", loadFile(t, b))
}

func testWriteAfterAnotherTruncationKeepsTrailingHole(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old")
	writer := openFile(t, a, os.O_WRONLY|os.O_TRUNC)
	require.NoError(t, os.Truncate(a, 0))
	writeString(t, writer, "head;")
	require.NoError(t, unix.Fallocate(int(writer.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 4, 1))
	require.NoError(t, writer.Close())
	require.Equal(t, "head\x00", loadFile(t, b))
}

// openWithMissedAppend returns an appender of path whose unsaved "first;" at offset 5 precedes a saved "row;".
func openWithMissedAppend(t *testing.T, path string) *os.File {
	saveFile(t, path, "head;")
	appender := openFile(t, path, os.O_WRONLY|os.O_APPEND)
	writeString(t, appender, "first;")
	require.NoError(t, openWithUnsavedAppend(t, path).Close())
	return appender
}

func testAppenderZeroesItsRecordAfterClosedAppend(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	appender := openWithMissedAppend(t, a)
	require.NoError(t, unix.Fallocate(int(appender.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 5, 3))
	require.NoError(t, appender.Close())
	require.Equal(t, "head;\x00\x00\x00st;row;", loadFile(t, b))
}

func testAppenderTrimsToItsRecordAfterClosedAppend(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	appender := openWithMissedAppend(t, a)
	require.NoError(t, unix.Fallocate(int(appender.Fd()), 0, 0, 20))
	require.NoError(t, appender.Truncate(int64(len("head;first;"))))
	require.NoError(t, appender.Close())
	require.Equal(t, "head;first;", loadFile(t, b))
}

func testAppendBesideExtensionAndWrite(t *testing.T, f fixture) {
	runWriters := func(offset int64) string {
		a, b := f.getPaths(strconv.FormatInt(offset, 10))
		saveFile(t, a, "old")
		extender, writer := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
		require.NoError(t, extender.Truncate(5))
		writeStringAt(t, writer, "\x80\x00;", offset)
		require.NoError(t, openWithUnsavedAppend(t, a).Close())
		first, last := writer, extender
		if offset < 5 {
			first, last = extender, writer
		}
		expectedErrors := map[*os.File]error{writer: unix.EIO}
		require.ErrorIs(t, first.Close(), expectedErrors[first])
		require.ErrorIs(t, last.Close(), expectedErrors[last])
		return loadFile(t, b)
	}
	require.Equal(t, "old\x00\x00row;", runWriters(5))
	require.Equal(t, "old\x00\x00row;", runWriters(4))
}

func testTruncationPrecedesTwoExtensions(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old")
	extender, truncator := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
	require.NoError(t, truncator.Truncate(0))
	require.NoError(t, extender.Truncate(4))
	require.NoError(t, os.Truncate(a, 4))
	require.NoError(t, truncator.Close())
	require.NoError(t, extender.Close())
	require.Equal(t, "\x00\x00\x00\x00", loadFile(t, b))
}

func testAppendsAfterDisjointHolePunches(t *testing.T, f fixture) {
	const punchHole = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
	a, b := f.getPaths("file")
	saveFile(t, a, "head;")
	first, second := openFile(t, a, os.O_WRONLY|os.O_APPEND), openFile(t, a, os.O_WRONLY|os.O_APPEND)
	require.NoError(t, unix.Fallocate(int(first.Fd()), punchHole, 0, 1))
	require.NoError(t, unix.Fallocate(int(second.Fd()), punchHole, 1, 1))
	writeString(t, first, "first;")
	writeString(t, second, "second;")
	require.NoError(t, first.Close())
	require.NoError(t, second.Close())
	require.Equal(t, "\x00\x00ad;first;second;", loadFile(t, b))
}

func testAppendBesideTwoWritesPastTheEnd(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old")
	first, second := openFile(t, a, os.O_WRONLY), openFile(t, a, os.O_WRONLY)
	writeStringAt(t, first, "1;", 3)
	writeStringAt(t, second, "2;", 5)
	require.NoError(t, openWithUnsavedAppend(t, a).Close())
	require.ErrorIs(t, first.Close(), unix.EIO)
	require.ErrorIs(t, second.Close(), unix.EIO)
	require.Equal(t, "oldrow;", loadFile(t, b))
}

func testWriteDoesNotRestoreTruncatedExtension(t *testing.T, f fixture) {
	for flags, expected := range map[int]string{0: "N;23", os.O_APPEND: "0123N;"} {
		a, b := f.getPaths(strconv.Itoa(flags))
		saveFile(t, a, "0123456789")
		writer, truncator := openFile(t, a, os.O_WRONLY|flags), openFile(t, a, os.O_WRONLY)
		require.NoError(t, unix.Fallocate(int(writer.Fd()), 0, 0, 20))
		require.NoError(t, truncator.Truncate(4))
		writeString(t, writer, "N;")
		require.NoError(t, truncator.Close())
		require.NoError(t, writer.Close())
		require.Equal(t, expected, loadFile(t, b))
	}
}

func testRedirectedOutputsKeepTheirOrder(t *testing.T, f fixture) {
	a, b := f.getPaths("log")
	const script = `python3 -c 'import os; [os.write(1 + i % 2, b"%d;" % i) for i in range(5)]' >> "$0" 2>> "$0"`
	require.NoError(t, exec.CommandContext(t.Context(), "sh", "-c", script, a).Run())
	require.Equal(t, "0;1;2;3;4;", loadFile(t, b))
}

func testAppendsAfterTwoTruncationsAreKept(t *testing.T, f fixture) {
	const flags = os.O_WRONLY | os.O_APPEND
	a, b := f.getPaths("file")
	saveFile(t, a, "old")
	first, second, third := openFile(t, a, flags), openFile(t, a, flags), openFile(t, a, flags)
	require.NoError(t, first.Truncate(0))
	require.NoError(t, second.Truncate(0))
	writeString(t, second, "1\n")
	writeString(t, first, "2\n")
	writeString(t, third, "3\n")
	for _, appender := range []*os.File{second, first, third} {
		require.NoError(t, appender.Close())
	}
	require.Equal(t, "1\n2\n3\n", loadFile(t, b))
}
