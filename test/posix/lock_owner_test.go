package posix

import (
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// TestLockOwners checks which ranges and descriptors a lock call affects.
func TestLockOwners(t *testing.T) {
	runCases(t, startCluster(t),
		testUnlockOfAnotherFilePublishesNoRewrite,
		testUnlockedReaderOfALockingProcessKeepsItsVersion,
		testFormerFlockHolderKeepsItsVersion,
		testDescriptionLockMovesNoOtherDescriptor,
		testUnlockSavesTheSecondDescriptor,
		testCloseOfAFlockSavesTheSecondDescriptor,
		testProcessLockCoversTheSecondDescriptor,
		testOpenUnderAProcessLockSeesItsWrites,
		testLockThroughAReaderKeepsExclusiveRanges,
		testRefusedSharedLockKeepsExclusiveRanges,
		testLockMovesNoOtherReader,
		testFailedGrantKeepsEarlierLocks,
		testReaderThatOpensAfterALockMovesAlone,
		testWaitingReadersMoveTogether,
	)
}

func readString(t *testing.T, file *os.File, byteCount int) string {
	t.Helper()
	content, err := io.ReadAll(io.LimitReader(file, int64(byteCount)))
	require.NoError(t, err)
	return string(content)
}

func testUnlockOfAnotherFilePublishesNoRewrite(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "00000000")
	writeString(t, openFile(t, a, os.O_WRONLY), "AAAA")
	lock := openFile(t, a+".log", os.O_WRONLY|os.O_CREATE)
	requireProcessLock(t, lock, unix.F_WRLCK, 0, 0)
	requireProcessLock(t, lock, unix.F_UNLCK, 0, 0)
	require.Equal(t, "00000000", loadFile(t, b))
}

func testUnlockedReaderOfALockingProcessKeepsItsVersion(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "00000000")
	reader := openFile(t, a, os.O_RDONLY)
	require.Equal(t, "0000", readString(t, reader, 4))
	saveFile(t, b, "BBBBBBBB")
	requireProcessLock(t, openFile(t, a, os.O_RDWR), unix.F_WRLCK, 0, 0)
	require.Equal(t, "0000", readString(t, reader, 4))
}

func testFormerFlockHolderKeepsItsVersion(t *testing.T, f fixture) {
	a, _ := f.getPaths("file")
	saveFile(t, a, "00000000")
	former := openFile(t, a, os.O_RDWR)
	require.NoError(t, tryFlock(former, unix.LOCK_SH))
	require.NoError(t, tryFlock(former, unix.LOCK_UN))
	require.Equal(t, "0000", readString(t, former, 4))
	holder := openFile(t, a, os.O_RDWR)
	require.NoError(t, tryFlock(holder, unix.LOCK_EX))
	writeString(t, holder, "BBBBBBBBBBBB")
	require.NoError(t, holder.Sync())
	require.Equal(t, "0000", readString(t, former, 100))
	require.EqualValues(t, 8, statFile(t, former).Size)
}

func testDescriptionLockMovesNoOtherDescriptor(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "00000000")
	unlocked := openFile(t, a, os.O_RDWR)
	require.Equal(t, "0000", readString(t, unlocked, 4))
	saveFile(t, b, "BBBBBBBB")
	require.NoError(t, setRangeLock(openFile(t, a, os.O_RDWR), unix.F_OFD_SETLK, unix.F_WRLCK, 0, 0))
	require.Equal(t, "0000", readString(t, unlocked, 4))
}

func testUnlockSavesTheSecondDescriptor(t *testing.T, f fixture) {
	for _, flags := range []int{os.O_RDWR, os.O_WRONLY, os.O_WRONLY | os.O_APPEND, os.O_WRONLY | os.O_TRUNC} {
		for _, usesFlock := range []bool{false, true} {
			a, b := newFixture(t, f.Cluster).getPaths("file")
			lock, writer := openFile(t, a, os.O_RDWR|os.O_CREATE), openFile(t, a, flags)
			if usesFlock {
				require.NoError(t, tryFlock(lock, unix.LOCK_EX))
				writeString(t, writer, "AAAA")
				require.NoError(t, tryFlock(lock, unix.LOCK_UN))
			} else {
				requireProcessLock(t, lock, unix.F_WRLCK, 0, 0)
				writeString(t, writer, "AAAA")
				requireProcessLock(t, lock, unix.F_UNLCK, 0, 0)
			}
			require.Equal(t, "AAAA", loadFile(t, b), "flags %#o, usesFlock %t", flags, usesFlock)
		}
	}
}

func testCloseOfAFlockSavesTheSecondDescriptor(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	lock := openFile(t, a, os.O_RDONLY|os.O_CREATE)
	require.NoError(t, tryFlock(lock, unix.LOCK_EX))
	writeString(t, openFile(t, a, os.O_WRONLY), "AAAA")
	require.NoError(t, lock.Close())
	require.Equal(t, "AAAA", loadFile(t, b))
}

func testProcessLockCoversTheSecondDescriptor(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "0.")
	lock, second, remote := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR), openFile(t, b, os.O_RDWR)
	require.Equal(t, "0.", readWholeFile(t, second))
	saveLockedRecord(t, remote, "1", 0)
	requireProcessLock(t, lock, unix.F_WRLCK, 0, 1)
	require.Equal(t, "1.", readWholeFile(t, second))
	writeStringAt(t, second, "2", 0)
	saveLockedRecord(t, remote, "B", 1)
	requireProcessLock(t, lock, unix.F_UNLCK, 0, 1)
	require.Equal(t, "2B", loadFile(t, b))
}

func testOpenUnderAProcessLockSeesItsWrites(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "...")
	lock := openFile(t, a, os.O_RDWR)
	requireProcessLock(t, lock, unix.F_WRLCK, 0, 0)
	writeString(t, lock, "AA")
	writeStringAt(t, openFile(t, a, os.O_RDWR), "BB", 1)
	requireProcessLock(t, lock, unix.F_UNLCK, 0, 0)
	require.Equal(t, "ABB", loadFile(t, b))
}

func saveLockedRecord(t *testing.T, file *os.File, record string, offset int64) {
	t.Helper()
	requireProcessLock(t, file, unix.F_WRLCK, offset, int64(len(record)))
	writeStringAt(t, file, record, offset)
	requireProcessLock(t, file, unix.F_UNLCK, offset, int64(len(record)))
}

// requireMergeAfterLockCall checks that makeLockCall leaves the exclusive lock of holder on its record in effect.
func requireMergeAfterLockCall(t *testing.T, f fixture, makeLockCall func(holder *os.File)) {
	a, b := f.getPaths("file")
	saveFile(t, a, "......")
	holder, remote := openFile(t, a, os.O_RDWR), openFile(t, b, os.O_RDWR)
	requireProcessLock(t, holder, unix.F_WRLCK, 0, 2)
	requireProcessLock(t, remote, unix.F_WRLCK, 2, 2)
	makeLockCall(holder)
	writeStringAt(t, holder, "AA", 0)
	writeStringAt(t, remote, "BB", 2)
	require.NoError(t, remote.Close())
	require.NoError(t, holder.Close())
	require.Equal(t, "AABB..", loadFile(t, b))
}

func testLockThroughAReaderKeepsExclusiveRanges(t *testing.T, f fixture) {
	requireMergeAfterLockCall(t, f, func(holder *os.File) {
		reader := openFile(t, holder.Name(), os.O_RDONLY)
		requireProcessLock(t, reader, unix.F_RDLCK, 4, 2)
		requireProcessLock(t, reader, unix.F_UNLCK, 4, 2)
	})
}

func testRefusedSharedLockKeepsExclusiveRanges(t *testing.T, f fixture) {
	requireMergeAfterLockCall(t, f, func(holder *os.File) {
		require.ErrorIs(t, setRangeLock(holder, unix.F_SETLK, unix.F_RDLCK, 0, 0), unix.EAGAIN)
	})
}

// Both readers are opened before the first lock, so they share their pages.
func testLockMovesNoOtherReader(t *testing.T, f fixture) {
	for name, makeLockCalls := range map[string]func(reader, remote *os.File){
		"held": func(reader, _ *os.File) { require.NoError(t, tryFlock(reader, unix.LOCK_SH)) },
		"released": func(reader, _ *os.File) {
			require.NoError(t, tryFlock(reader, unix.LOCK_SH))
			require.NoError(t, tryFlock(reader, unix.LOCK_UN))
		},
		"refused": func(reader, remote *os.File) {
			require.NoError(t, tryFlock(remote, unix.LOCK_EX))
			require.ErrorIs(t, tryFlock(reader, unix.LOCK_SH), unix.EAGAIN)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := f.getPaths(name)
			saveFile(t, b, "00000000")
			first, second := openFile(t, a, os.O_RDONLY), openFile(t, a, os.O_RDONLY)
			remote := openFile(t, b, os.O_WRONLY)
			require.Equal(t, "0000", readString(t, first, 4))
			makeLockCalls(first, remote)
			writeString(t, remote, "BBBBBBBB")
			require.NoError(t, remote.Sync())
			require.NoError(t, tryFlock(remote, unix.LOCK_UN))
			err := tryFlock(second, unix.LOCK_SH)
			require.Equal(t, "0000", readString(t, first, 4))
			require.ErrorIs(t, err, unix.ESTALE)
		})
	}
}

func testFailedGrantKeepsEarlierLocks(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, b, "00000000")
	holder, unlocked := openFile(t, a, os.O_RDONLY), openFile(t, a, os.O_RDONLY)
	require.Equal(t, "0000", readString(t, unlocked, 4))
	requireProcessLock(t, holder, unix.F_RDLCK, 2, 2)
	saveFile(t, b, "BBBBBBBB")
	require.ErrorIs(t, setRangeLock(holder, unix.F_SETLK, unix.F_RDLCK, 0, 0), unix.ESTALE)
	conflict := unix.Flock_t{Type: unix.F_WRLCK}
	require.NoError(t, unix.FcntlFlock(openFile(t, b, os.O_RDWR).Fd(), unix.F_GETLK, &conflict))
	require.Equal(t, unix.Flock_t{Type: unix.F_RDLCK, Start: 2, Len: 2, Pid: int32(os.Getpid())}, conflict)
}

func testReaderThatOpensAfterALockMovesAlone(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, b, "00000000")
	first := openFile(t, a, os.O_RDONLY)
	require.NoError(t, tryFlock(first, unix.LOCK_SH))
	require.Equal(t, "0000", readString(t, first, 4))
	second := openFile(t, a, os.O_RDONLY)
	saveFile(t, b, "BBBBBBBB")
	require.NoError(t, tryFlock(second, unix.LOCK_SH))
	require.Equal(t, "BBBBBBBB", readWholeFile(t, second))
	require.Equal(t, "0000", readString(t, first, 4))
}

// flock(1) opens the file read-only, and its command may rewrite that file.
func testWaitingReadersMoveTogether(t *testing.T, f fixture) {
	const waiterCount = 4
	a, b := f.getPaths("file")
	saveFile(t, b, "0")
	holder := openFile(t, b, os.O_RDONLY)
	var readers []*os.File
	for range waiterCount {
		readers = append(readers, openFile(t, a, os.O_RDONLY))
	}
	require.NoError(t, tryFlock(holder, unix.LOCK_EX))
	const metric = `vulcan_client_metadata_call_seconds_count{kind="mutation"}`
	initialCount := f.readMetric(t, 0, metric)
	var waiters errgroup.Group
	for _, reader := range readers {
		waiters.Go(func() error {
			if err := unix.Flock(int(reader.Fd()), unix.LOCK_EX); err != nil {
				return err
			}
			defer func() { _ = tryFlock(reader, unix.LOCK_UN) }()
			content, err := os.ReadFile(a)
			if err != nil {
				return err
			}
			return os.WriteFile(a, append([]byte("1"), content...), 0o644)
		})
	}
	waitUntil(t, "every waiter was refused", func() bool {
		return f.readMetric(t, 0, metric) >= initialCount+waiterCount
	})
	require.NoError(t, tryFlock(holder, unix.LOCK_UN))
	require.NoError(t, waiters.Wait())
	require.Equal(t, strings.Repeat("1", waiterCount)+"0", loadFile(t, b))
}
