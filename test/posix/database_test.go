package posix

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// TestDatabases checks that embedded databases give the result of a local disk, or an error.
func TestDatabases(t *testing.T) {
	runCases(t, startCluster(t),
		testSecondSQLiteConnectionSeesEachCommit,
		testSQLiteLockMovesNoPlainReader,
		testTwoWALConnectionsOfOneProcessKeepAllRows,
		testRefusedWALConnectionLaterSeesEachCommit,
		testWALReaderWithoutWritePermissionMissesNoCommit,
		testConcurrentBerkeleyWritersKeepAllRecords,
		testTDBDatabaseExcludesASecondMount,
		testBerkeleyEnvironmentWaitsForAnotherMount,
		testPostgresLogReaderSeesLaterWrites,
		testPostgresServerIsKnownByItsPIDFile,
	)
}

// startSQLiteProgram runs program, in which local and remote are the paths of a database on both mounts.
func startSQLiteProgram(t *testing.T, f fixture, program string, arguments ...string) *steppedProgram {
	return startSteppedProgram(t, "/", `
local, remote = sys.argv[1:3]
def connect_database(path, mode="rwc"):
    return sqlite3.connect("file:%s?mode=%s" % (path, mode), uri=True, isolation_level=None)
def execute_script(path, script):
    connection = connect_database(path)
    connection.executescript(script)
    connection.close()
def send_row_count(connection):
    try:
        send_line(connection.execute("SELECT count(*) FROM t").fetchall()[0][0])
    except sqlite3.OperationalError:
        send_line("error")
`+program, append([]string{f.a + "/db", f.b + "/db"}, arguments...)...)
}

// SQLite makes no lock call for the second connection while the first has an open cursor.
func testSecondSQLiteConnectionSeesEachCommit(t *testing.T, f fixture) {
	for _, fillerBytes := range []string{"0", "2000000"} {
		for _, mode := range []string{"rw", "ro"} {
			t.Run(mode+" with "+fillerBytes+" bytes", func(t *testing.T) {
				startSQLiteProgram(t, newFixture(t, f.Cluster), `
execute_script(remote, "CREATE TABLE filler AS SELECT zeroblob(%s); CREATE TABLE t (v)" % sys.argv[3])
first = connect_database(local)
execute_script(remote, "INSERT INTO t VALUES (1), (2), (3)")
second = connect_database(local, sys.argv[4])
execute_script(remote, "INSERT INTO t VALUES (4)")
cursor = first.execute("SELECT v FROM t")
send_row_count(second)
`, fillerBytes, mode).requireLine("4")
			})
		}
	}
}

func testSQLiteLockMovesNoPlainReader(t *testing.T, f fixture) {
	startSQLiteProgram(t, f, `
execute_script(local, "CREATE TABLE t (v)")
reader = os.open(local, os.O_RDONLY)
content = os.pread(reader, 1 << 20, 0)
execute_script(local, "INSERT INTO t VALUES (1)")
send_line(os.pread(reader, 1 << 20, 0) == content)
`).requireLine("True")
}

func testTwoWALConnectionsOfOneProcessKeepAllRows(t *testing.T, f fixture) {
	startSQLiteProgram(t, f, `
execute_script(local, "PRAGMA journal_mode = WAL; CREATE TABLE t (v)")
connections = [connect_database(local), connect_database(local)]
for connection in connections * 4:
    connection.executescript("INSERT INTO t VALUES (zeroblob(3000)); PRAGMA wal_checkpoint")
for connection in connections:
    connection.close()
send_row_count(connect_database(remote))
`).requireLine("8")
}

func testRefusedWALConnectionLaterSeesEachCommit(t *testing.T, f fixture) {
	job := startSQLiteProgram(t, f, `
job = connect_database(local)
job.executescript("PRAGMA journal_mode = WAL; CREATE TABLE t AS SELECT 1; PRAGMA synchronous = OFF")
send_line("connected")
wait_for_resume()
job.executescript("INSERT INTO t VALUES (2), (3)")
job.close()
wait_for_resume()
send_row_count(connect_database(local))
`)
	job.requireLine("connected")
	logPath := f.GetLogPath(f.getMountNode(1))
	initialLog := loadFile(t, logPath)
	query := startSQLiteProgram(t, f, `
connection = connect_database(remote)
while os.read(0, 1) == b"\n":
    send_row_count(connection)
connection.close()
send_line("closed")
`)
	query.resumeProgram()
	waitUntil(t, "the second mount is refused", func() bool {
		return strings.Contains(loadFile(t, logPath)[len(initialLog):], "another mount uses")
	})
	job.resumeProgram()
	result := query.readLine()
	waitUntil(t, "a query succeeds", func() bool {
		if result == "error" {
			query.resumeProgram()
			result = query.readLine()
		}
		return result != "error"
	})
	require.Equal(t, "3", result)
	_, err := query.input.Write([]byte("."))
	require.NoError(t, err)
	query.requireLine("closed")
	job.resumeProgram()
	job.requireLine("3")
}

func testWALReaderWithoutWritePermissionMissesNoCommit(t *testing.T, f fixture) {
	requireRoot(t)
	requirePrograms(t, "sqlite3", "unshare")
	writer := startSQLiteProgram(t, f, `
writer = connect_database(local)
writer.executescript("PRAGMA journal_mode = WAL; CREATE TABLE t (v)")
subprocess.run(["sqlite3", local, "SELECT * FROM t"], check=True)  # Its close saves the index.
writer.executescript("INSERT INTO t VALUES (1)")
send_line("committed")
wait_for_resume()
os._exit(0)
`)
	writer.requireLine("committed")
	countRows := func() string {
		return runShell(t, "/", `unshare --mount sh -c 'mount --bind -o ro "$0" "$1" &&
			{ sqlite3 "$1/db" "SELECT count(*) FROM t" || echo error; }' "$@"`, f.a, t.TempDir())
	}
	require.Contains(t, []string{"1\n", "error\n"}, countRows())
	writer.resumeProgram()
	require.NoError(t, writer.command.Wait())
	require.Equal(t, "1\n", countRows())
}

func testConcurrentBerkeleyWritersKeepAllRecords(t *testing.T, f fixture) {
	requirePrograms(t, "db5.3_load")
	runShell(t, f.a, `db5.3_recover -e -h .
		for round in 1 2; do
			for writer in 1 2 3 4; do
				printf 'key%s\nvalue\n' $round$writer | timeout 120 db5.3_load -T -t btree -h . data.db &
			done
			wait
		done`)
	require.Equal(t, "8\n", runShell(t, f.b, `db5.3_dump -p data.db | grep -c '^ key'`))
}

func testTDBDatabaseExcludesASecondMount(t *testing.T, f fixture) {
	openDatabase := func(path string) (*os.File, error) {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return nil, err
		}
		t.Cleanup(func() { file.Close() })
		return file, errors.Join(setRangeLock(file, unix.F_SETLKW, unix.F_WRLCK, 0, 1),
			setRangeLock(file, unix.F_SETLK, unix.F_UNLCK, 0, 1))
	}
	name, content := "records", "TDB file\n"+strings.Repeat("\x00", kibibyte)
	a, b := f.getPaths(name)
	saveFile(t, a, content)
	first, err := openDatabase(a)
	require.NoError(t, err)
	second, err := openDatabase(a)
	require.NoError(t, err)
	require.NoError(t, setRangeLock(first, unix.F_SETLK, unix.F_WRLCK, 0, 0))
	require.NoError(t, tryFlock(first, unix.LOCK_EX))
	require.NoError(t, first.Close())
	_, err = openDatabase(b)
	require.ErrorIs(t, err, unix.ENOLCK, name)
	require.Equal(t, content, loadFile(t, b))
	require.NoError(t, second.Close())
	waitUntil(t, "the second mount opens "+name, func() bool {
		_, err := openDatabase(b)
		return err == nil
	})
	saveFile(t, f.a+"/text.tdb", strings.Repeat("another format", kibibyte))
	for _, mount := range []string{f.a, f.b} {
		_, err := openDatabase(mount + "/text.tdb")
		require.NoError(t, err)
	}
}

func testBerkeleyEnvironmentWaitsForAnotherMount(t *testing.T, f fixture) {
	first, second := openFile(t, f.a+"/__db.001", os.O_RDWR|os.O_CREATE), openFile(t, f.a+"/__db.001", os.O_RDWR)
	remote := startSteppedProgram(t, f.b, `
send_line("started")
send_line(os.read(os.open("__db.001", os.O_RDWR), 10))
`)
	remote.requireLine("started")
	require.NoError(t, first.Close())
	remote.requireNoLine()
	writeString(t, second, "region")
	require.NoError(t, second.Close())
	remote.requireLine("b'region'")
}

func testPostgresLogReaderSeesLaterWrites(t *testing.T, f fixture) {
	const segmentName = "00000001000000000000000A"
	saveFile(t, f.a+"/"+segmentName, "....")
	startSteppedProgram(t, f.a, `
os.write(os.open("/proc/self/comm", os.O_WRONLY), b"postgres")
sender = os.open(sys.argv[1], os.O_RDONLY)
os.pread(sender, 4, 0)
os.write(os.open(sys.argv[1], os.O_RDWR), b"AA")
send_line(os.pread(sender, 4, 0))
`, segmentName).requireLine("b'AA..'")
}

func testPostgresServerIsKnownByItsPIDFile(t *testing.T, f fixture) {
	saveFile(t, f.a+"/16384", "....")
	server := startSteppedProgram(t, f.a, `
os.close(os.open("postmaster.pid", os.O_RDWR | os.O_CREAT | os.O_EXCL))
first, second = os.open("16384", os.O_RDWR), os.open("16384", os.O_RDWR)
os.pread(second, 4, 0)
os.write(first, b"AA")
send_line(os.pread(second, 4, 0))
wait_for_resume()
`)
	assert.Equal(t, "b'AA..'", server.readLine(), "a server with another command name")
	require.ErrorIs(t, unix.Unlink(f.b+"/postmaster.pid"), unix.EBUSY)
	server.resumeProgram()
	waitUntil(t, "the pid file of the exited server is deleted", func() bool {
		return unix.Unlink(f.b+"/postmaster.pid") == nil
	})
}

func TestStoppingMountReadsNoUncommittedTransaction(t *testing.T) {
	f := newFixture(t, testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 2}))
	program := startSQLiteProgram(t, f, `
writer, reader = connect_database(local), connect_database(local)
writer.executescript("CREATE TABLE t (v); BEGIN; INSERT INTO t VALUES (1)")
reader.execute("PRAGMA busy_timeout = 0").fetchall()
send_row_count(reader)
wait_for_resume()
send_row_count(reader)
try:
    writer.execute("COMMIT")
except sqlite3.OperationalError:
    pass
send_row_count(reader)
send_row_count(connect_database(remote))
send_row_count(reader)
`)
	program.requireLine("0")
	require.NoError(t, f.SignalNode(f.getMountNode(0), syscall.SIGTERM))
	waitUntil(t, "the mount is stopping", func() bool {
		return strings.Contains(loadFile(t, f.GetLogPath(f.getMountNode(0))), "the mount is stopping")
	})
	program.resumeProgram()
	program.requireLine("0")
	localCount, remoteCount := program.readLine(), program.readLine()
	require.NotEqual(t, "error", remoteCount)
	require.Contains(t, []string{remoteCount, "error"}, localCount)
	program.requireLine(remoteCount)
}
