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
		testOverwriteOfDenseFileCountsOnceAfterAHole,
		testSavedMappingKeepsItsReservation,
		testFirstMappedStoreKeepsToTheLimit,
		testRefusedTransactionKeepsEarlierCommits,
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

func testOverwriteOfDenseFileCountsOnceAfterAHole(t *testing.T, f fixture) {
	const length = 6 * mebibyte
	a, _ := f.createProject(t)
	overwriteDenseFile := func() *os.File {
		saveFile(t, a+"/image", makeRandomContent(length))
		file := openFile(t, a+"/image", os.O_WRONLY)
		writeStringAt(t, file, makeRandomContent(length), 0)
		return file
	}
	file := overwriteDenseFile()
	writeStringAt(t, file, makeRandomContent(2*mebibyte), 100*mebibyte)
	require.NoError(t, file.Close())

	file = overwriteDenseFile()
	require.NoError(t, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, length))
	writeStringAt(t, file, makeRandomContent(length), length)
	require.NoError(t, file.Close())

	_, err := overwriteDenseFile().WriteAt([]byte(makeRandomContent(length)), 100*mebibyte)
	require.ErrorIs(t, err, unix.EDQUOT)
}

// mapNewTable saves and maps a file that takes most of the quota of project.
func mapNewTable(t *testing.T, project string) []byte {
	const length = 7 * mebibyte
	saveFile(t, project+"/table", "a"+makeRandomContent(length-1))
	mapping := mapFile(t, openFile(t, project+"/table", os.O_RDWR), length, unix.PROT_READ|unix.PROT_WRITE)
	require.EqualValues(t, 'a', mapping[0])
	return mapping
}

func testSavedMappingKeepsItsReservation(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	mapping := mapNewTable(t, a)
	mapping[0] = 1
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	saveFile(t, b+"/table", "small")
	content := []byte(makeRandomContent(4 * mebibyte))
	waitUntil(t, "the mapping's reservation causes EDQUOT for another file", func() bool {
		err := os.WriteFile(b+"/other", content, 0o644)
		if err != nil {
			require.ErrorIs(t, err, unix.EDQUOT)
		}
		require.NoError(t, os.Truncate(b+"/other", 0))
		return err != nil
	})
	copy(mapping, makeRandomContent(len(mapping))) // A partial update must not undo the other mount's save.
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireSameBytes(t, string(mapping), loadFile(t, b+"/table"))
}

func testFirstMappedStoreKeepsToTheLimit(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	mapping := mapNewTable(t, a)
	saveFile(t, b+"/table", "small")
	err := os.WriteFile(b+"/other", []byte(makeRandomContent(8*mebibyte)), 0o644)
	mapping[0] = 1
	if err = errors.Join(err, unix.Msync(mapping, unix.MS_SYNC)); err != nil {
		require.ErrorIs(t, err, unix.EDQUOT)
	}
	usedBytes := len(loadFile(t, b+"/table")) + len(loadFile(t, b+"/other"))
	require.LessOrEqual(t, usedBytes, projectLimitBytes+mebibyte)
}

func testRefusedTransactionKeepsEarlierCommits(t *testing.T, f fixture) {
	f.a, f.b = f.createProject(t)
	startSQLiteProgram(t, f, `
connection = connect_database(local)
connection.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;"
    "CREATE TABLE t (v); PRAGMA wal_checkpoint; INSERT INTO t VALUES (1); INSERT INTO t VALUES (2)")
try:
    connection.execute("INSERT INTO t VALUES (randomblob(30000000))")
except sqlite3.OperationalError:
    pass
connection.close()
send_row_count(connect_database(local))`).requireLine("2")
}
