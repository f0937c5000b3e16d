package posix

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

func TestKnownBugsOfWriters(t *testing.T) {
	runCases(t, startCluster(t), testPresizingRanksOfANewFile, testRewriterBesideAWritingLockUser,
		testLockedAppenderStoresBesideAnUpdate)
}

func testPresizingRanksOfANewFile(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	var ranks []*os.File
	for _, path := range []string{a, a, b, b} {
		ranks = append(ranks, openFile(t, path, os.O_RDWR|os.O_CREATE))
	}
	for _, size := range []int{0, len(ranks)} {
		for _, rank := range ranks {
			require.NoError(t, rank.Truncate(int64(size)))
		}
	}
	hasFailed := false
	recordResult := func(err error) {
		if err != nil {
			require.ErrorIs(t, err, unix.EIO)
			hasFailed = true
		}
	}
	for _, index := range []int{0, 2, 1, 3} {
		recordResult(ranks[index].Sync())
	}
	for index, rank := range ranks {
		_, err := rank.WriteAt([]byte(strconv.Itoa(index)), int64(index))
		recordResult(err)
	}
	for _, rank := range ranks {
		recordResult(rank.Close())
	}
	if !hasFailed {
		require.Equal(t, "0123", loadFile(t, a))
	}
	knownbug.ExpectFailure(t, "rw4-1", hasFailed, "a rank gets EIO")
}

func updateFirstByte(t *testing.T, path string) {
	file := openFile(t, path, os.O_WRONLY)
	writeStringAt(t, file, "C", 0)
	require.NoError(t, file.Close())
}

func testRewriterBesideAWritingLockUser(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, b, "......")
	rewriter := openFile(t, a, os.O_WRONLY|os.O_TRUNC)
	writeUnderRangeLock(t, rewriter, "AA", 0)
	updater := openFile(t, a, os.O_RDWR)
	writeUnderRangeLock(t, updater, "B", 0)
	require.NoError(t, updater.Close())
	updateFirstByte(t, b)
	writeStringAt(t, rewriter, "AA", 2)
	require.NoError(t, rewriter.Close())
	content := loadFile(t, b)
	require.Contains(t, []string{"BAAA", "CAAA"}, content)
	knownbug.ExpectFailure(t, "rw4-3", content == "CAAA", "the rewriter merges with another mount's save")
}

func testLockedAppenderStoresBesideAnUpdate(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "")
	appender := openFile(t, a, os.O_RDWR|os.O_APPEND)
	require.NoError(t, unix.Flock(int(appender.Fd()), unix.LOCK_EX))
	_, err := appender.WriteString("JJJ")
	require.NoError(t, err)
	mapping, err := unix.Mmap(int(appender.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	mapping[1] = 'X'
	updater := openFile(t, a, os.O_WRONLY)
	writeStringAt(t, updater, "D", 2)
	require.NoError(t, updater.Close())
	_, err = appender.WriteString("A")
	require.NoError(t, err)
	require.NoError(t, unix.Munmap(mapping))
	require.NoError(t, appender.Close())
	content := loadFile(t, b)
	require.Contains(t, []string{"JXDA", "JXJA"}, content)
	knownbug.ExpectFailure(t, "rw4-4", content == "JXJA", "the page of the store undoes a saved update")
}
