package posix

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// With synchronous=NORMAL, a commit leaves unsaved frames in the log, to which the shared index refers.
func TestKilledSQLiteWriterKeepsItsCommitsThroughALongOutage(t *testing.T) {
	const insertRows = `
connection = connect_database(local)
connection.executescript("PRAGMA busy_timeout = 60000; PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;"
    "CREATE TABLE IF NOT EXISTS t (v)")
for _ in range(2):
    connection.execute("INSERT INTO t VALUES (randomblob(10000))")
    send_row_count(connection)
    wait_for_resume()
connection.close()
send_line("closed")`
	const checkRemotely = `
while True:
    connection = connect_database(remote)
    try:
        send_line(connection.execute("SELECT count(*), integrity_check FROM t, pragma_integrity_check").fetchone())
        break
    except sqlite3.OperationalError:  # The first mount still has its claim.
        connection.close()
        time.sleep(0.1)`
	type database struct {
		fixture
		killed, living *steppedProgram
	}
	var databases []database
	cluster := startCluster(t)
	for _, isShared := range []bool{false, true} {
		for _, hasLivingWriter := range []bool{true, false} {
			d := database{fixture: newFixture(t, cluster)}
			if isShared {
				runShell(t, d.a, `"$1" shared set "$0"`, d.Executable)
			}
			d.killed = startSQLiteProgram(t, d.fixture, insertRows)
			d.killed.requireLine("1")
			if hasLivingWriter {
				d.living = startSQLiteProgram(t, d.fixture, insertRows)
				d.living.requireLine("2")
			}
			databases = append(databases, d)
		}
	}
	for _, d := range databases {
		runJobStep(d.killed)
	}
	resumeStorage := databases[0].pauseStorageNodes(t)
	for _, d := range databases {
		require.NoError(t, d.killed.command.Process.Kill())
	}
	for _, d := range databases {
		waitUntil(t, "the writer has exited", d.killed.hasExited)
	}
	resumeStorage()
	for _, d := range databases {
		expected := "(2, 'ok')"
		if d.living != nil {
			require.Equal(t, "4", runJobStep(d.living))
			require.Equal(t, "closed", runJobStep(d.living))
			expected = "(4, 'ok')"
		}
		assert.Equal(t, expected, startSQLiteProgram(t, d.fixture, checkRemotely).readLine())
	}
}

func TestKilledLMDBCreatorKeepsOnlyItsDatabaseThroughALongOutage(t *testing.T) {
	f := newFixture(t, startCluster(t))
	creator := startSteppedProgram(t, f.a, `
lock = os.open("lock.mdb", os.O_RDWR | os.O_CREAT)
fcntl.lockf(lock, fcntl.LOCK_EX, 1)
os.write(lock, bytes.fromhex("dec0efbe"))
data = os.open("data.mdb", os.O_RDWR | os.O_CREAT)
fcntl.lockf(lock, fcntl.LOCK_SH, 1)
os.write(data, b"transaction")
os.write(os.open("file", os.O_RDWR | os.O_CREAT), b"output")
send_line("written")
signal.pause()`)
	creator.requireLine("written")
	resumeStorage := f.pauseStorageNodes(t)
	creator.killProcess()
	resumeStorage()
	waitUntil(t, "the database is saved", func() bool { return loadFile(t, f.b+"/data.mdb") == "transaction" })
	require.Equal(t, "output", loadUnpublishedRevision(t, f))
	require.Empty(t, loadFile(t, f.b+"/file"))
}
