package posix

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// TestDivergedHandles checks read-write opens of one process that have separate working copies.
func TestDivergedHandles(t *testing.T) {
	runCases(t, startCluster(t),
		testLockLeavesAnUnlockedWriterItsVersion,
		testSaveOfASeparatedWriterLeavesTheLockHolder,
		testSendfileMixesNoRewrites,
		testFirstPageReadFollowsAnotherMount,
		testFirstPartialReadFollowsAShorterVersion,
		testFirstMappingAfterALongerRewrite,
		testIdleCloseAfterSendfilePublishesNoRewrite,
		testLockKeepsAWriterWithItsMapping,
		testSendfileReadsNoPagesOfAnotherOpen,
		testSeekToEndOfADisjointWriterBesideALongerMapping,
	)
}

func testLockLeavesAnUnlockedWriterItsVersion(t *testing.T, f fixture) {
	for name, lockFile := range map[string]func(*os.File) error{
		"flock": func(file *os.File) error { return tryFlock(file, unix.LOCK_EX) },
		"fcntl": func(file *os.File) error { return setRangeLock(file, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := f.getPaths(name)
			saveFile(t, b, "0000")
			locked, source := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
			require.Equal(t, "0000", sendWholeFile(t, source))
			writeStringAt(t, source, "S", 3)
			saveFile(t, b, "11111")
			require.NoError(t, lockFile(locked))
			require.Equal(t, "000S", readWholeFile(t, source))
			require.Equal(t, "000S", sendWholeFile(t, source))
			mapFile(t, locked, 5, unix.PROT_READ|unix.PROT_WRITE)[1] = 'M'
			writeStringAt(t, locked, "L", 0)
			require.NoError(t, locked.Sync())
			require.Equal(t, "LM111", loadFile(t, b))
			require.ErrorIs(t, source.Close(), unix.EIO)
			require.Equal(t, "LM111", loadFile(t, b))
		})
	}
}

func testSaveOfASeparatedWriterLeavesTheLockHolder(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, b, "0000")
	locked, source := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
	require.Equal(t, "0000", sendWholeFile(t, source))
	writeString(t, source, "SSSS")
	saveFile(t, b, "1111")
	require.NoError(t, tryFlock(locked, unix.LOCK_EX))
	writeString(t, locked, "LL")
	require.NoError(t, source.Close())
	require.Equal(t, "SSSS", loadFile(t, b))
	writeString(t, locked, "LL")
	require.NoError(t, tryFlock(locked, unix.LOCK_UN))
	require.Equal(t, "LLLL", loadFile(t, b))
}

func testSendfileMixesNoRewrites(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, b, "0000")
	private, source := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
	writeString(t, private, "AAAA")
	require.Equal(t, "0000", sendWholeFile(t, source))
	writeString(t, source, "BB")
	require.NoError(t, private.Close())
	require.Equal(t, "AAAA", readWholeFile(t, openFile(t, a, os.O_RDWR)))
	require.Equal(t, "BB00", readWholeFile(t, source))
	writeStringAt(t, source, "BB", 2)
	require.NoError(t, source.Close())
	require.Equal(t, "BBBB", loadFile(t, b))
}

func testFirstPageReadFollowsAnotherMount(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, b, "0000")
	for _, expected := range []string{"1111", "22", "333333", strings.Repeat("4", 10_000), "5", ""} {
		file := openFile(t, a, os.O_RDWR)
		saveFile(t, b, expected)
		require.Equal(t, expected, sendWholeFile(t, file))
		require.NoError(t, file.Close())
	}
}

// A read that ends before the kernel's size does not ask for the size first.
func testFirstPartialReadFollowsAShorterVersion(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, b, strings.Repeat("0", mebibyte))
	file := openFile(t, a, os.O_RDWR)
	saveFile(t, b, "11")
	buffer := make([]byte, 100)
	count, err := file.Read(buffer)
	require.NoError(t, err)
	require.Equal(t, "11", string(buffer[:count]))
}

// The mount gets the same requests whichever length the program maps.
func testFirstMappingAfterALongerRewrite(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, b, "0000")
	file := openFile(t, a, os.O_RDWR)
	saveFile(t, b, "111111")
	_, err := os.Stat(a)
	require.NoError(t, err)
	actual := string(mapFile(t, file, 4, unix.PROT_READ))
	require.Equal(t, "111111", string(mapFile(t, file, 6, unix.PROT_READ)))
	knownbug.ExpectFailure(t, "first-page-read-misses-save", actual == "1111", "the old length shows a prefix")
}

func testIdleCloseAfterSendfilePublishesNoRewrite(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, b, "0000")
	source, rewriter := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
	require.Equal(t, "0000", sendWholeFile(t, source))
	writeString(t, rewriter, "AA")
	for _, idle := range []*os.File{source, openFile(t, a, os.O_RDWR)} {
		require.NoError(t, idle.Close())
		require.Equal(t, "0000", loadFile(t, b))
	}
	writeString(t, rewriter, "AA")
	require.NoError(t, rewriter.Close())
	require.Equal(t, "AAAA", loadFile(t, b))
}

func testLockKeepsAWriterWithItsMapping(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, b, "0000")
	locked, writer := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
	mapping := mapFile(t, writer, 4, unix.PROT_READ|unix.PROT_WRITE)
	require.Equal(t, "0000", string(mapping))
	writeStringAt(t, writer, "W", 3)
	saveFile(t, b, "1111")
	require.NoError(t, tryFlock(locked, unix.LOCK_EX))
	mapping[0] = 'M'
	require.NoError(t, writer.Sync())
	require.Equal(t, "M00W", loadFile(t, b))
}

func testSendfileReadsNoPagesOfAnotherOpen(t *testing.T, f fixture) {
	const writeOffset, cleanOffset = 32 * mebibyte, 64 * mebibyte // Beyond the read-ahead of a fault at offset 0.
	a, _ := f.getPaths("file")
	saveFile(t, a, "0000")
	writer := openFile(t, a, os.O_RDWR)
	writeStringAt(t, writer, "last", cleanOffset)
	require.NoError(t, writer.Sync())
	writeStringAt(t, writer, "AAAA", writeOffset)
	require.Equal(t, "0000", string(mapFile(t, openFile(t, a, os.O_RDWR), 4, unix.PROT_READ)))
	actual := make([]byte, 4)
	_, err := rangeReaders["sendfile"](int(writer.Fd()), actual, writeOffset)
	require.NoError(t, err)
	require.Equal(t, "AAAA", string(actual))
	require.Equal(t, "last", copyCalls["sendfile"](t, writer, cleanOffset))
}

func testSeekToEndOfADisjointWriterBesideALongerMapping(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "00")
	writer, mapped := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
	writeStringAt(t, writer, "W", 0)
	require.Equal(t, "00", string(mapFile(t, mapped, 2, unix.PROT_READ)))
	writeStringAt(t, mapped, "M", 2)
	require.NoError(t, mapped.Sync())
	require.EqualValues(t, 2, seekFile(t, writer, io.SeekEnd))
	writeString(t, writer, "E")
	require.ErrorIs(t, writer.Close(), unix.EIO)
	require.Equal(t, "00M", loadFile(t, b))
}
