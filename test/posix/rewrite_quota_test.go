package posix

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRewriteQuota(t *testing.T) {
	runCases(t, startCluster(t),
		testAppenderCannotBringBackAnEmptiedLog,
		testIdleRewriteLosesTheCreditOfAReplacedBase,
		testRemovedDataCanBeWrittenAgain,
	)
}

func testAppenderCannotBringBackAnEmptiedLog(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	for name, changeFile := range map[string]func(*os.File) error{
		"truncation": func(log *os.File) error { return log.Truncate(7*mebibyte - 1) },
		"overwrite": func(log *os.File) error {
			_, err := unix.FcntlInt(log.Fd(), unix.F_SETFL, 0)
			require.NoError(t, err)
			_, err = unix.Pwrite(int(log.Fd()), []byte("x"), 0)
			return err
		},
	} {
		saveFile(t, a+"/log", makeRandomContent(6*mebibyte))
		log := openFile(t, a+"/log", os.O_WRONLY|os.O_APPEND)
		writeString(t, log, makeRandomContent(mebibyte))
		require.NoError(t, os.Truncate(b+"/log", 0))
		saveFile(t, b+"/other", makeRandomContent(7*mebibyte))
		// The change needs no quota if the mount has already saved the append.
		if err := errors.Join(changeFile(log), log.Close()); err != nil {
			require.ErrorIs(t, err, unix.EDQUOT, name)
		}
		var status unix.Stat_t
		require.NoError(t, unix.Stat(b+"/log", &status))
		require.Less(t, status.Blocks*512, int64(3*mebibyte), name)
		require.GreaterOrEqual(t, status.Size, int64(mebibyte), name)
		require.NoError(t, errors.Join(os.Truncate(b+"/log", 0), os.Truncate(b+"/other", 0)))
		waitForUsage(t, b, 0)
	}
}

func testIdleRewriteLosesTheCreditOfAReplacedBase(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	saveFile(t, a+"/output", makeRandomContent(7*mebibyte))
	output := openFile(t, a+"/output", os.O_WRONLY|os.O_TRUNC)
	saveFile(t, b+"/output", "small")
	saveFile(t, b+"/other", makeRandomContent(8*mebibyte))
	_, err := output.WriteString(makeRandomContent(6 * mebibyte))
	require.ErrorIs(t, err, unix.EDQUOT)
}

func testRemovedDataCanBeWrittenAgain(t *testing.T, f fixture) {
	const offset, length = 20 * mebibyte, 6 * mebibyte
	a, _ := f.createProject(t)
	file := openFile(t, a+"/image", os.O_WRONLY|os.O_CREATE)
	saveData := func() {
		writeStringAt(t, file, makeRandomContent(length), offset)
		require.NoError(t, file.Sync())
	}
	saveData()
	const punchMode = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
	require.NoError(t, unix.Fallocate(int(file.Fd()), punchMode, offset, length))
	saveData()
	require.NoError(t, file.Truncate(offset))
	saveData()
}
