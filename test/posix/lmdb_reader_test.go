package posix

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestReadOnlyLMDBEnvironments runs environments with MDB_RDONLY beside writers.
func TestReadOnlyLMDBEnvironments(t *testing.T) {
	requirePrograms(t, "mdb_load")
	runCases(t, startCluster(t),
		testLMDBReaderSeesEachCommitOfItsMount,
		testLMDBReaderSeesEachCommitInASharedDirectory,
		testLMDBReaderJoinsARunningWriterUnderAnyName,
		testLMDBTransactionKeepsItsPagesBesideAWriter,
		testLMDBReaderOnAnotherMountKeepsItsVersion,
		testLMDBWriterFailsBesideAReaderThatCouldMissItsCommits,
		testLMDBWriterOpensAfterReadersOfEachMount,
		testConcurrentLMDBWritersBesideReadersKeepAllRecords,
		testRefusedLMDBWriterUsesNoOutdatedLockFile,
	)
}

// The flags of mdb_env_open.
const (
	lmdbNoSubdirectory = 0x4000
	lmdbReadOnly       = 0x20000
	lmdbNoLock         = 0x400000
)

// startLMDBEnvironment runs program after it has opened the database at path.
func startLMDBEnvironment(t *testing.T, directory, path string, flags int, program string) *steppedProgram {
	environment := startSteppedProgram(t, directory, `
MDB_RDONLY, MAIN_DBI, MDB_NEXT = 0x20000, 1, 8
lmdb, environment = ctypes.CDLL("liblmdb.so.0"), ctypes.c_void_p()
class Value(ctypes.Structure):
    _fields_ = [("size", ctypes.c_size_t), ("data", ctypes.c_void_p)]
def begin_transaction():
    transaction = ctypes.c_void_p()
    assert lmdb.mdb_txn_begin(environment, None, MDB_RDONLY, ctypes.byref(transaction)) == 0
    return transaction
def send_values(transaction):
    cursor, key, value, values = ctypes.c_void_p(), Value(), Value(), []
    assert lmdb.mdb_cursor_open(transaction, MAIN_DBI, ctypes.byref(cursor)) == 0
    while lmdb.mdb_cursor_get(cursor, ctypes.byref(key), ctypes.byref(value), MDB_NEXT) == 0:
        values.append(ctypes.string_at(value.data, value.size).decode())
    lmdb.mdb_txn_abort(transaction)
    send_line(" ".join(values))
assert lmdb.mdb_env_create(ctypes.byref(environment)) == 0
assert lmdb.mdb_env_open(environment, sys.argv[1].encode(), int(sys.argv[2]), 0o644) == 0
send_line("opened")
`+program, path, strconv.Itoa(flags))
	environment.requireLine("opened")
	return environment
}

// startLMDBUser returns an environment that sends the values of a new transaction in each step.
func startLMDBUser(t *testing.T, directory, path string, flags int) *steppedProgram {
	return startLMDBEnvironment(t, directory, path, flags, `
while os.read(0, 1):
    send_values(begin_transaction())`)
}

const commitLMDBValue = `printf 'key\n%s\n' "$1" | mdb_load -T "${@:2}"`

func requireLMDBReaderSeesCommits(t *testing.T, directory, path string, flags int) {
	arguments := []string{path}
	if flags&lmdbNoSubdirectory != 0 {
		arguments = []string{"-n", path}
	}
	runShell(t, directory, commitLMDBValue, append([]string{"first"}, arguments...)...)
	reader := startLMDBUser(t, directory, path, flags|lmdbReadOnly)
	require.Equal(t, "first", runJobStep(reader))
	for _, value := range []string{"second", "third", "fourth"} {
		runShell(t, directory, commitLMDBValue, append([]string{value}, arguments...)...)
		require.Equal(t, value, runJobStep(reader), "path %s, flags %#x", path, flags)
	}
}

func testLMDBReaderSeesEachCommitOfItsMount(t *testing.T, f fixture) {
	require.NoError(t, os.Mkdir(f.a+"/unlocked", 0o755))
	requireLMDBReaderSeesCommits(t, f.a, ".", 0)
	requireLMDBReaderSeesCommits(t, f.a, "unlocked", lmdbNoLock)
	requireLMDBReaderSeesCommits(t, f.a, "samples.lmdb", lmdbNoSubdirectory)
}

func testLMDBReaderSeesEachCommitInASharedDirectory(t *testing.T, f fixture) {
	f.markShared(t)
	requireLMDBReaderSeesCommits(t, f.a, "samples", lmdbNoSubdirectory)
}

func testLMDBReaderJoinsARunningWriterUnderAnyName(t *testing.T, f fixture) {
	startLMDBUser(t, f.a, "samples", lmdbNoSubdirectory)
	requireLMDBReaderSeesCommits(t, f.a, "samples", lmdbNoSubdirectory)
}

// A writer reuses the pages of old transactions unless the lock file lists their readers.
func testLMDBTransactionKeepsItsPagesBesideAWriter(t *testing.T, f fixture) {
	runShell(t, f.a, commitLMDBValue, "first", ".")
	reader := startLMDBEnvironment(t, f.a, ".", lmdbReadOnly, `
transaction = begin_transaction()
send_line("begun")
wait_for_resume()
send_values(transaction)
send_values(begin_transaction())`)
	reader.requireLine("begun")
	for index := range 8 {
		runShell(t, f.a, commitLMDBValue, strconv.Itoa(index), ".")
	}
	require.Equal(t, "first", runJobStep(reader))
	reader.requireLine("7")
}

func testLMDBReaderOnAnotherMountKeepsItsVersion(t *testing.T, f fixture) {
	runShell(t, f.a, commitLMDBValue, "first", ".")
	remoteReaders := []*steppedProgram{
		startLMDBUser(t, f.b, ".", lmdbReadOnly), startLMDBUser(t, f.b, ".", lmdbReadOnly|lmdbNoLock),
	}
	localReader := startLMDBUser(t, f.a, ".", lmdbReadOnly)
	for _, value := range []string{"second", "third", "fourth"} {
		runShell(t, f.a, commitLMDBValue, value, ".")
		require.Equal(t, value, runJobStep(localReader))
		require.Equal(t, value, runJobStep(startLMDBUser(t, f.a, ".", lmdbReadOnly)))
		require.Equal(t, value, runJobStep(startLMDBUser(t, f.b, ".", lmdbReadOnly)))
		for _, reader := range remoteReaders {
			require.Equal(t, "first", runJobStep(reader))
		}
	}
}

func testLMDBWriterFailsBesideAReaderThatCouldMissItsCommits(t *testing.T, f fixture) {
	requireRefusal := func(directory string, arguments ...string) {
		require.Contains(t, runShell(t, directory, `! mdb_load -T "$@" 2>&1`, arguments...), "No locks available")
	}
	runShell(t, f.a, commitLMDBValue, "first", ".")
	outdatedReader := startLMDBUser(t, f.b, ".", lmdbReadOnly)
	runShell(t, f.a, commitLMDBValue, "second", ".")
	requireRefusal(f.b, ".")
	laterReader := startLMDBUser(t, f.b, ".", lmdbReadOnly)
	outdatedReader.killProcess()
	requireRefusal(f.b, ".")
	laterReader.killProcess()
	runShell(t, f.b, commitLMDBValue, "third", ".")

	// The writer that joins a reader excludes those of other mounts.
	startLMDBUser(t, f.a, ".", lmdbReadOnly)
	startLMDBUser(t, f.a, ".", 0)
	requireRefusal(f.b, ".")

	// Only the open of its lock file identifies this reader.
	runShell(t, f.a, commitLMDBValue, "first", "-n", "samples")
	reader := startLMDBUser(t, f.b, "samples", lmdbReadOnly|lmdbNoSubdirectory)
	requireRefusal(f.b, "-n", "samples")
	require.Equal(t, "first", runJobStep(reader))
}

// A copied database has no lock file, and its readers save none.
func testLMDBWriterOpensAfterReadersOfEachMount(t *testing.T, f fixture) {
	runShell(t, f.a, commitLMDBValue+"; cp original copy.lmdb", "0", "-n", "original")
	for round := range 6 {
		for _, mount := range []string{f.a, f.b} {
			runShell(t, mount, `for _ in 1 2 3 4; do mdb_dump -n -p copy.lmdb & done | grep -cx " $1" | grep -x 4`,
				strconv.Itoa(round))
		}
		runShell(t, []string{f.a, f.b}[round%2], commitLMDBValue, strconv.Itoa(round+1), "-n", "copy.lmdb")
	}
}

func testConcurrentLMDBWritersBesideReadersKeepAllRecords(t *testing.T, f fixture) {
	runShell(t, f.a, commitLMDBValue, "first", ".")
	reader := startLMDBUser(t, f.a, ".", lmdbReadOnly)
	runShell(t, f.a, `for writer in 1 2 3 4; do
			for round in 1 2 3 4 5; do
				printf 'key%s\nx\n' $writer$round | mdb_load -T . && mdb_dump -p . | grep -c " key$writer$round"
			done &
		done | grep -cx 1 | grep -x 20`)
	require.Equal(t, "first"+strings.Repeat(" x", 20), runJobStep(reader))
	require.Contains(t, runShell(t, f.b, "mdb_stat ."), "Entries: 21\n")
}

// The test makes the calls of mdb_env_open, and the other mount's writer ends between them.
func testRefusedLMDBWriterUsesNoOutdatedLockFile(t *testing.T, f fixture) {
	runShell(t, f.a, commitLMDBValue, "first", ".")
	startLMDBUser(t, f.a, ".", lmdbReadOnly)
	writer, lock := startLMDBUser(t, f.a, ".", 0), openFile(t, f.b+"/lock.mdb", os.O_RDWR)
	runShell(t, f.a, commitLMDBValue, "second", ".")
	require.ErrorIs(t, setRangeLock(lock, unix.F_SETLK, unix.F_WRLCK, 0, 1), unix.ENOLCK)
	writer.killProcess()
	require.ErrorIs(t, setRangeLock(lock, unix.F_SETLKW, unix.F_RDLCK, 0, 1), unix.ENOLCK)
	runShell(t, f.b, commitLMDBValue, "third", ".")
}
