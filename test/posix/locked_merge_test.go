package posix

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// TestLockedMerges checks that a save under record locks has only the changes of its writer.
func TestLockedMerges(t *testing.T) {
	runCases(t, testcluster.Start(t, testcluster.Options{MountCount: 2}),
		testLockedSaveKeepsAnotherMountsTruncation,
		testLockedSaveRewritesNoUnchangedBytes,
		testLargeLockedSaveEndsDuringOtherSaves,
		testLockBesideUnsavedRecordShowsTheNewestCounter,
		testLockKeepsUnlockedWritesOfBothOpens,
		testLockSucceedsBesideAConflictingWriteOfAnotherOpen,
		testWritesOfAClosedLockUserConflictWithNothing,
		testLockUserInheritsNoRewrite,
		testRewriterWinsAfterAnotherOpenHasLockedAndRead,
		testLockedSaveUndoesNoTruncationOfItsMount,
		testLockedSaveUndoesNoTruncationAboveTheSavedSize,
		testLockedStoreUndoesNoWriteOfItsMount,
		testHeaderUpdateMergesWithAppendsOfTwoMounts,
	)
}

func requireProcessLock(t *testing.T, file *os.File, lockType int16, start, length int64) {
	t.Helper()
	require.NoError(t, setRangeLock(file, unix.F_SETLKW, lockType, start, length))
}

func testLockedSaveKeepsAnotherMountsTruncation(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "........")
	writer, truncator := openFile(t, a, os.O_RDWR), openFile(t, b, os.O_RDWR)
	requireProcessLock(t, writer, unix.F_WRLCK, 0, 2)
	writeString(t, writer, "AA")
	requireProcessLock(t, truncator, unix.F_WRLCK, 4, 0)
	require.NoError(t, truncator.Truncate(4))
	require.NoError(t, truncator.Close())
	require.NoError(t, writer.Close())
	require.Equal(t, "AA..", loadFile(t, b))
}

func testLockedSaveUndoesNoTruncationOfItsMount(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "........")
	writer := openFile(t, a, os.O_RDWR)
	requireProcessLock(t, writer, unix.F_WRLCK, 0, 0)
	writeStringAt(t, writer, "AA", 4)
	require.NoError(t, os.Truncate(a, 2))
	require.ErrorIs(t, writer.Close(), unix.EIO)
	require.Equal(t, "..", loadFile(t, b))
	require.Equal(t, "....AA..", loadUnpublishedRevision(t, f))
}

func testLockedSaveUndoesNoTruncationAboveTheSavedSize(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "..")
	writer := openFile(t, a, os.O_RDWR)
	requireProcessLock(t, writer, unix.F_WRLCK, 0, 0)
	writeStringAt(t, writer, "AA", 4)
	require.NoError(t, os.Truncate(a, 4))
	require.ErrorIs(t, writer.Close(), unix.EIO)
	require.Equal(t, "..\x00\x00", loadFile(t, b))
}

func testHeaderUpdateMergesWithAppendsOfTwoMounts(t *testing.T, f fixture) {
	for _, name := range []string{"locked", "unlocked", "conflicting"} {
		a, b := f.getPaths(name)
		saveFile(t, a, "....")
		writer, appender := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_WRONLY|os.O_APPEND)
		if name == "locked" {
			require.NoError(t, setRangeLock(writer, unix.F_OFD_SETLKW, unix.F_WRLCK, 0, 2))
		}
		writeStringAt(t, writer, "HH", 0)
		remote := openFile(t, b, os.O_WRONLY)
		if name == "conflicting" {
			writeStringAt(t, remote, "R", 1)
		}
		writeStringAt(t, remote, "b", 4)
		require.NoError(t, remote.Close())
		writeString(t, appender, "a")
		require.NoError(t, appender.Close())
		if name == "conflicting" {
			require.ErrorIs(t, writer.Close(), unix.EIO)
			require.Equal(t, ".R..ba", loadFile(t, b))
		} else {
			require.NoError(t, writer.Close(), name)
			require.Equal(t, "HH..ba", loadFile(t, b), name)
		}
	}
}

func testLockedStoreUndoesNoWriteOfItsMount(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	tail := strings.Repeat(".", os.Getpagesize())
	saveFile(t, a, "...."+tail)
	mapped := openFile(t, a, os.O_RDWR)
	require.NoError(t, setRangeLock(mapped, unix.F_OFD_SETLKW, unix.F_WRLCK, 0, 0))
	mapping := mapFile(t, mapped, 4, unix.PROT_READ|unix.PROT_WRITE)
	mapping[0] = 'A'
	writer := openFile(t, a, os.O_WRONLY)
	writeStringAt(t, writer, "B", 2)
	require.NoError(t, writer.Close())
	if err := unix.Msync(mapping, unix.MS_SYNC); err == nil {
		require.Equal(t, "A.B."+tail, loadFile(t, b))
	} else {
		require.ErrorIs(t, err, unix.EIO)
		require.Equal(t, "..B."+tail, loadFile(t, b))
		require.Equal(t, "A..."+tail, loadUnpublishedRevision(t, f))
	}
}

// A range can be locked before the shared working copy has moved, so its unchanged bytes may be stale.
func testLockedSaveRewritesNoUnchangedBytes(t *testing.T, f fixture) {
	const metric, recordBytes = "vulcan_client_compacted_bytes_total", 70_000
	a, _ := f.getPaths("file")
	saveFile(t, a, makeRandomContent(8+recordBytes))
	counter, record := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
	require.NoError(t, setRangeLock(counter, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 8))
	require.NoError(t, setRangeLock(record, unix.F_OFD_SETLK, unix.F_WRLCK, 8, recordBytes))
	initialBytes := f.readMetric(t, 0, metric)
	writeStringAt(t, record, makeRandomContent(recordBytes), 8)
	require.NoError(t, record.Sync())
	require.Equal(t, initialBytes, f.readMetric(t, 0, metric))
}

func testLargeLockedSaveEndsDuringOtherSaves(t *testing.T, f fixture) {
	const recordCount = 3 * namespacepb.MaxCommitExtents
	a, b := f.getPaths("file")
	saveFile(t, a, "00000000")
	writer, counter := openFile(t, a, os.O_RDWR), openFile(t, b, os.O_RDWR)
	requireProcessLock(t, writer, unix.F_WRLCK, 8, 0)
	for index := range int64(recordCount) {
		writeStringAt(t, writer, "A", 9+2*index)
	}
	var isSaved atomic.Bool
	var incrementCount int
	var increments errgroup.Group
	deadline := time.Now().Add(waitTimeout)
	increments.Go(func() (err error) {
		for ; err == nil && !isSaved.Load() && time.Now().Before(deadline); incrementCount++ {
			err = incrementCounter(counter, 0)
		}
		return err
	})
	const metric = `vulcan_client_metadata_call_seconds_count{kind="mutation"}`
	initialCount := f.readMetric(t, 0, metric)
	err := writer.Sync()
	isSaved.Store(true)
	require.NoError(t, increments.Wait())
	require.NoError(t, err)
	require.Less(t, f.readMetric(t, 0, metric)-initialCount, 9, "the drafts were stored repeatedly")
	requireSameBytes(t, fmt.Sprintf("%08d", incrementCount)+strings.Repeat("\x00A", recordCount), loadFile(t, b))
}
