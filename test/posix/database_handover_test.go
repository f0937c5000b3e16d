package posix

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// TestDatabaseHandover checks databases that pass from one mount to another.
func TestDatabaseHandover(t *testing.T) {
	runCases(t, startCluster(t),
		testUsersAroundARemoteSaveShareMemory,
		testUserWithSeparatePagesIsRefused,
		testSecondNodeOfALogSharesItsWorkingCopy,
		testPostgresBackendOutlivesItsPostmaster,
	)
}

// databaseLockOffsets has the byte that each user of a database's shared memory locks, by file name.
var databaseLockOffsets = map[string]int64{"db-shm": 128, "lock.mdb": 0, "records.tdb": 0}

// saveSharedMemoryFile saves a new version of a file of databaseLockOffsets.
func saveSharedMemoryFile(t *testing.T, directory, name string) {
	magic := map[string]string{
		"lock.mdb": "\xde\xc0\xef\xbe", "records.tdb": "TDB file\n", "records": "TDB file\n",
	}[name]
	saveFile(t, directory+"/"+name, magic+strings.Repeat(".", kibibyte))
}

func mapSharedMemory(t *testing.T, file *os.File) []byte {
	memory, err := unix.Mmap(int(file.Fd()), 0, kibibyte, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, unix.Munmap(memory)) })
	// A page fault that waits for the mount would block the garbage collector.
	require.NoError(t, unix.Madvise(memory, unix.MADV_POPULATE_READ))
	return memory
}

func testUsersAroundARemoteSaveShareMemory(t *testing.T, f fixture) {
	openFile(t, f.a+"/db", os.O_RDWR|os.O_CREATE)
	for _, name := range []string{"db-shm", "lock.mdb", "records.tdb"} {
		saveSharedMemoryFile(t, f.b, name)
		early := openFile(t, f.a+"/"+name, os.O_RDWR)
		earlyMemory := mapSharedMemory(t, early)
		saveSharedMemoryFile(t, f.b, name)
		late := openFile(t, f.a+"/"+name, os.O_RDWR)
		requireProcessLock(t, early, unix.F_RDLCK, databaseLockOffsets[name], 1)
		requireProcessLock(t, late, unix.F_RDLCK, databaseLockOffsets[name], 1)
		lateMemory := mapSharedMemory(t, late)
		earlyMemory[kibibyte-1] = 'A'
		assert.Equal(t, "A", string(lateMemory[kibibyte-1:]), name)
	}
}

// Only its first lock identifies a TDB database with this name.
func testUserWithSeparatePagesIsRefused(t *testing.T, f fixture) {
	const name = "records"
	saveSharedMemoryFile(t, f.b, name)
	early := openFile(t, f.a+"/"+name, os.O_RDWR)
	earlyMemory := mapSharedMemory(t, early)
	saveSharedMemoryFile(t, f.b, name)
	late := openFile(t, f.a+"/"+name, os.O_RDWR)
	requireProcessLock(t, early, unix.F_RDLCK, 0, 1)
	assert.ErrorIs(t, setRangeLock(late, unix.F_OFD_SETLK, unix.F_RDLCK, 0, 1), unix.ESTALE)

	reopened := openFile(t, f.a+"/"+name, os.O_RDWR)
	require.NoError(t, setRangeLock(reopened, unix.F_OFD_SETLK, unix.F_RDLCK, 0, 1))
	reopenedMemory := mapSharedMemory(t, reopened)
	earlyMemory[kibibyte-1] = 'A'
	assert.Equal(t, "A", string(reopenedMemory[kibibyte-1:]))
}

// An open through an O_PATH descriptor gets a node of its own, as one during the takeover of the database does.
func testSecondNodeOfALogSharesItsWorkingCopy(t *testing.T, f fixture) {
	saveFile(t, f.b+"/db", "pages")
	saveFile(t, f.b+"/db-wal", "....")
	openFile(t, f.a+"/db", os.O_RDWR)
	anchor, first := openFile(t, f.a+"/db-wal", unix.O_PATH), openFile(t, f.a+"/db-wal", os.O_RDWR)
	index := openFile(t, f.a+"/db-shm", os.O_RDWR|os.O_CREATE)
	requireProcessLock(t, index, unix.F_WRLCK, databaseLockOffsets["db-shm"], 1)
	second := openFile(t, fmt.Sprintf("/proc/self/fd/%d", anchor.Fd()), os.O_RDWR)
	writeString(t, first, "AA")
	actual := make([]byte, 4)
	_, err := second.ReadAt(actual, 0)
	require.NoError(t, err)
	require.Equal(t, "AA..", string(actual))
}

func testPostgresBackendOutlivesItsPostmaster(t *testing.T, f fixture) {
	server := startSteppedProgram(t, f.a, `
os.close(os.open("postmaster.pid", os.O_RDWR | os.O_CREAT | os.O_EXCL))
if os.fork():
    signal.pause()
os.setsid()
send_line("forked")
wait_for_resume()
`)
	server.requireLine("forked")
	server.killProcess()
	require.ErrorIs(t, unix.Unlink(f.b+"/postmaster.pid"), unix.EBUSY)
	server.resumeProgram()
	waitUntil(t, "the pid file is deleted after the backend has exited", func() bool {
		return unix.Unlink(f.b+"/postmaster.pid") == nil
	})
}

func TestDatabaseIsNotSplitBetweenAMountAndItsSuccessor(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 2}))
	const program = `
connection = connect_database(local)
send_line("connected")
while os.read(0, 1) == b"\n":
    try:
        connection.executescript("INSERT INTO t VALUES (1); PRAGMA wal_checkpoint")
        send_line("committed")
    except sqlite3.OperationalError:
        send_line("error")
connection.close()
`
	startSQLiteProgram(t, f, `execute_script(local, "PRAGMA journal_mode = WAL; CREATE TABLE t (v)")`).waitForExit()
	early := startSQLiteProgram(t, f, program)
	early.requireLine("connected")
	lmdbLock := openFile(t, f.a+"/lock.mdb", os.O_RDWR|os.O_CREATE)
	directory := openFile(t, f.a, os.O_RDONLY)
	startSuccessor(t, f, syscall.SIGTERM)

	descriptor, err := unix.Openat(int(directory.Fd()), "data.mdb", unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
	require.NoError(t, err, "both files are in the stopping mount")
	require.NoError(t, unix.Close(descriptor))
	assert.ErrorIs(t, os.WriteFile(f.a+"/data.mdb", nil, 0o600), unix.ENOLCK)
	require.NoError(t, lmdbLock.Close())
	require.NoError(t, os.WriteFile(f.a+"/data.mdb", nil, 0o600))

	late := startSQLiteProgram(t, f, program)
	late.requireLine("connected")
	commitCount := 0
	for range 3 {
		late.resumeProgram()
		late.requireLine("committed")
		commitCount++
		if early.resumeProgram(); early.readLine() == "committed" {
			commitCount++
		}
	}
	// The mount cannot distinguish this caller from one whose descriptor of the database is not visible.
	index := openFile(t, f.a+"/db-shm", os.O_RDWR)
	assert.ErrorIs(t, setRangeLock(index, unix.F_SETLK, unix.F_RDLCK, databaseLockOffsets["db-shm"], 1), unix.ENOLCK)
	require.NoError(t, index.Close())
	for _, job := range []*steppedProgram{early, late} {
		_, err := job.input.Write([]byte("."))
		require.NoError(t, err)
		job.waitForExit()
	}
	startSQLiteProgram(t, f, `send_row_count(connect_database(remote))`).requireLine(fmt.Sprint(commitCount))
}
