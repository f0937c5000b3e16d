package posix

import (
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// These cases of TestLockedMerges mix locked and unlocked writes in the working copy that a mount's lock users share.

func runUnderRangeLock(t *testing.T, file *os.File, start, length int64, run func()) {
	t.Helper()
	require.NoError(t, setRangeLock(file, unix.F_OFD_SETLKW, unix.F_WRLCK, start, length))
	run()
	require.NoError(t, setRangeLock(file, unix.F_OFD_SETLK, unix.F_UNLCK, start, length))
}

func writeUnderRangeLock(t *testing.T, file *os.File, data string, offset int64) {
	t.Helper()
	runUnderRangeLock(t, file, offset, int64(len(data)), func() { writeStringAt(t, file, data, offset) })
}

// Each job reserves a record under a lock of the counter in byte 0, and writes that record after the unlock.
func testLockBesideUnsavedRecordShowsTheNewestCounter(t *testing.T, f fixture) {
	for _, startsThirdJob := range []bool{false, true} {
		a, b := f.getPaths(fmt.Sprint("file-", startsThirdJob))
		saveFile(t, a, "0")
		startJob := func(path, record string) *os.File {
			file, counter, index := openFile(t, path, os.O_RDWR), make([]byte, 1), 0
			runUnderRangeLock(t, file, 0, 1, func() {
				_, err := file.ReadAt(counter, 0)
				require.NoError(t, err)
				index = int(counter[0]-'0') + 1
				writeStringAt(t, file, strconv.Itoa(index), 0)
			})
			writeStringAt(t, file, record, int64(index))
			return file
		}
		first, expected := startJob(a, "A"), "2AB"
		require.NoError(t, startJob(b, "B").Close())
		if startsThirdJob {
			require.NoError(t, startJob(a, "C").Close())
			expected = "3ABC"
		}
		require.NoError(t, first.Close())
		require.Equal(t, expected, loadFile(t, b))
	}
}

func testLockKeepsUnlockedWritesOfBothOpens(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, ".....")
	first, second := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
	writeUnderRangeLock(t, first, "a", 0)
	writeStringAt(t, first, "A", 1)
	writeStringAt(t, second, "BB", 2)
	writeUnderRangeLock(t, second, "b", 2)
	require.NoError(t, second.Close())
	require.NoError(t, first.Close())
	require.Equal(t, "aAbB.", loadFile(t, b))
}

func testLockSucceedsBesideAConflictingWriteOfAnotherOpen(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "....")
	first, remote := openFile(t, a, os.O_RDWR), openFile(t, b, os.O_RDWR)
	writeUnderRangeLock(t, first, "a", 0)
	writeStringAt(t, first, "A", 1)
	writeStringAt(t, remote, "B", 1)
	require.NoError(t, remote.Close())
	second := openFile(t, a, os.O_RDWR)
	require.NoError(t, setRangeLock(second, unix.F_OFD_SETLKW, unix.F_WRLCK, 2, 1))
	writeStringAt(t, second, "c", 2)
	require.NoError(t, second.Sync())
	require.ErrorIs(t, first.Close(), unix.EIO)
	require.Equal(t, "aBc.", loadFile(t, b))
	require.Equal(t, "aA..", loadUnpublishedRevision(t, f))
}

func testWritesOfAClosedLockUserConflictWithNothing(t *testing.T, f fixture) {
	for _, flags := range []int{os.O_RDWR, os.O_WRONLY} {
		a, b := f.getPaths(fmt.Sprint("file-", flags))
		saveFile(t, a, "....")
		closed, remaining := openFile(t, a, flags), openFile(t, a, flags)
		writeUnderRangeLock(t, closed, "a", 0)
		writeUnderRangeLock(t, remaining, "b", 2)
		writeStringAt(t, closed, "a", 1)
		require.NoError(t, closed.Close())
		later := openFile(t, a, flags)
		writeStringAt(t, remaining, "B", 2)
		writeStringAt(t, later, "CC", 0)
		require.NoError(t, later.Close())
		require.NoError(t, remaining.Close())
		require.Equal(t, "CCB.", loadFile(t, b))
	}
}

func testLockUserInheritsNoRewrite(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	creator := openFile(t, a, os.O_RDWR|os.O_CREATE|os.O_TRUNC)
	writeUnderRangeLock(t, creator, "...", 0)
	updater := openFile(t, a, os.O_RDWR)
	writeUnderRangeLock(t, updater, "a", 0)
	require.NoError(t, creator.Close())
	writeStringAt(t, updater, "A", 1)
	remote := openFile(t, b, os.O_WRONLY)
	writeStringAt(t, remote, "B", 2)
	require.NoError(t, remote.Close())
	require.NoError(t, updater.Close())
	require.Equal(t, "aAB", loadFile(t, b))
}

func testRewriterWinsAfterAnotherOpenHasLockedAndRead(t *testing.T, f fixture) {
	for _, remoteFlags := range []int{os.O_WRONLY, os.O_WRONLY | os.O_TRUNC, os.O_WRONLY | os.O_APPEND} {
		a, b := f.getPaths(fmt.Sprint("file-", remoteFlags))
		saveFile(t, b, "......")
		rewriter := openFile(t, a, os.O_WRONLY|os.O_TRUNC)
		writeUnderRangeLock(t, rewriter, "AA", 0)
		reader := openFile(t, a, os.O_RDWR)
		require.NoError(t, setRangeLock(reader, unix.F_OFD_SETLKW, unix.F_RDLCK, 0, 0))
		require.NoError(t, reader.Close())
		remote := openFile(t, b, remoteFlags)
		_, err := remote.WriteString("B")
		require.NoError(t, err)
		require.NoError(t, remote.Close())
		writeStringAt(t, rewriter, "AA", 2)
		require.NoError(t, rewriter.Close())
		require.Equal(t, "AAAA", loadFile(t, b))
	}
}
