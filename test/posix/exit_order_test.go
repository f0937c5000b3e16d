package posix

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestLocksEndAfterTheSavesOfAnExit checks that the next holder of a lock file reads what the previous one wrote.
func TestLocksEndAfterTheSavesOfAnExit(t *testing.T) {
	const prelude = `
lock = os.open("lock", os.O_RDWR)
set_lock = getattr(fcntl, sys.argv[1])
set_lock(lock, fcntl.LOCK_EX)
def write_ledger():
    os.write(os.open("ledger", os.O_WRONLY | os.O_APPEND), sys.argv[2].encode())
    send_line("written")
def start_child():
    child = os.fork()
    if child == 0:
        os.close(lock)
        write_ledger()
        signal.pause()
    wait_for_resume()
    return child
def run_killed_child():
    os.kill(start_child(), signal.SIGKILL)
    os.wait()
`
	endings := map[string]string{
		"exit":                      "write_ledger(); wait_for_resume(); os._exit(0)",
		"kill":                      "write_ledger(); wait_for_resume(); os.kill(os.getpid(), signal.SIGKILL)",
		"kill with child":           "start_child(); os.killpg(0, signal.SIGKILL)",
		"close after killed child":  "run_killed_child(); os.close(lock); signal.pause()",
		"unlock after killed child": "run_killed_child(); set_lock(lock, fcntl.LOCK_UN); signal.pause()",
	}
	cluster := startCluster(t)
	for name, ending := range endings {
		for _, lockCall := range []string{"flock", "lockf"} {
			t.Run(name+" "+lockCall, func(t *testing.T) {
				f := newFixture(t, cluster)
				saveFile(t, f.a+"/lock", "")
				saveFile(t, f.a+"/ledger", "")
				holder := startSteppedProgram(t, f.a, prelude+ending, lockCall, t.Name())
				holder.requireLine("written")
				lock := openFile(t, f.b+"/lock", os.O_RDWR)
				time.AfterFunc(blockedCallDuration, f.pauseStorageNodes(t))
				holder.resumeProgram()
				if lockCall == "flock" {
					waitUntil(t, "the lock is free", func() bool { return tryFlock(lock, unix.LOCK_EX) == nil })
				} else {
					waitForWholeFileLock(t, lock)
				}
				require.Equal(t, t.Name(), loadFile(t, f.b+"/ledger"))
			})
		}
	}
}

func TestProcessLockEndsAfterEveryCloseOfAnExitOrExecve(t *testing.T) {
	cluster := startCluster(t)
	// The kernel closes the descriptors in ascending or descending order.
	for _, names := range []string{"lock ledger", "ledger lock"} {
		for call, ending := range map[string]string{
			"exit": "os._exit(0)", "execve": `os.execlp("cat", "cat")`,
			"execve on one mount": `os.execlp("cat", "cat")`,
		} {
			t.Run(names+" "+call, func(t *testing.T) {
				f := newFixture(t, cluster)
				ledgerMount, readerMount := f.b, f.a
				if call == "execve on one mount" {
					ledgerMount, readerMount = f.a, f.b
				}
				holder := startSteppedProgram(t, f.a, `
paths = {"lock": "lock", "ledger": sys.argv[2]}
files = {name: os.open(paths[name], os.O_RDWR | os.O_CREAT) for name in sys.argv[1].split()}
fcntl.lockf(files["lock"], fcntl.LOCK_EX)
os.write(files["ledger"], sys.argv[3].encode())
send_line("written")
wait_for_resume()
`+ending, names, ledgerMount+"/ledger", t.Name())
				holder.requireLine("written")
				lock := openFile(t, f.b+"/lock", os.O_RDWR)
				time.AfterFunc(blockedCallDuration, f.pauseStorageNodes(t))
				holder.resumeProgram()
				waitForWholeFileLock(t, lock)
				require.Equal(t, t.Name(), loadFile(t, readerMount+"/ledger"))
			})
		}
	}
}

func waitForWholeFileLock(t *testing.T, file *os.File) {
	waitUntil(t, "the lock is free", func() bool { return setRangeLock(file, unix.F_SETLK, unix.F_WRLCK, 0, 0) == nil })
}

// TestSQLiteJournalIsSavedBeforeTheUnlock checks programs that end without closing their connection.
func TestSQLiteJournalIsSavedBeforeTheUnlock(t *testing.T) {
	runCases(t, startCluster(t), testKilledTransactionIsRolledBack, testCommitSurvivesExit,
		testCommitWithOpenCursorIsVisible)
}

// runSQLiteExit runs transaction and exits. It returns the sum that a waiting connection on another mount reads.
func runSQLiteExit(t *testing.T, f fixture, transaction, exit string) string {
	writer := startSteppedProgram(t, f.a, `
connection = sqlite3.connect("database", isolation_level=None)
connection.executescript("""create table rows(value, padding);
    with recursive numbers(n) as (select 1 union all select n + 1 from numbers limit 200)
    insert into rows select 0, zeroblob(2000) from numbers""")
# The exit closes the database first, these outputs next, and the journal last.
for index in range(16):
    os.write(os.open("output%d" % index, os.O_WRONLY | os.O_CREAT), os.urandom(500_000))
`+transaction+`
send_line("written")
wait_for_resume()
`+exit)
	writer.requireLine("written")
	reader := startSteppedProgram(t, f.b, `
lock = os.open("database", os.O_RDWR)
send_line("waiting")
fcntl.lockf(lock, fcntl.LOCK_EX)
os.close(lock)
send_line(sqlite3.connect("database").execute("select sum(value) from rows").fetchone()[0])`)
	reader.requireLine("waiting")
	writer.resumeProgram()
	defer reader.waitForExit()
	return reader.readLine()
}

func testKilledTransactionIsRolledBack(t *testing.T, f fixture) {
	require.Equal(t, "0", runSQLiteExit(t, f, `
connection.executescript("pragma synchronous=off; pragma cache_size=10; begin; update rows set value = 1")`,
		"os.kill(os.getpid(), signal.SIGKILL)"))
}

// commitWithOpenCursor leaves the journal open, with the truncation that commits the transaction.
const commitWithOpenCursor = `
connection.executescript("pragma journal_mode=truncate; pragma synchronous=normal")
cursor = connection.execute("select * from rows")
cursor.fetchone()
connection.execute("insert into rows values (1, 0)")`

func testCommitSurvivesExit(t *testing.T, f fixture) {
	require.Equal(t, "1", runSQLiteExit(t, f, commitWithOpenCursor, "os._exit(0)"))
}

func testCommitWithOpenCursorIsVisible(t *testing.T, f fixture) {
	startSteppedProgram(t, f.a, `
connection = sqlite3.connect("database", isolation_level=None)
connection.executescript("create table rows(value, padding); insert into rows values (0, 0), (0, 0), (0, 0)")`+
		commitWithOpenCursor+`
send_line("committed")
signal.pause()`).requireLine("committed")
	startSteppedProgram(t, f.b, `
send_line(sqlite3.connect("database").execute("select sum(value) from rows").fetchone()[0])`).requireLine("1")
}
