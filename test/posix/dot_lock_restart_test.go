package posix

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestUnsynchronizedDotLockTransactionAcrossARestart(t *testing.T) {
	for name, statements := range map[string]string{
		"existing": "create table t(a); begin immediate", "new": "begin immediate; create table t(a)",
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, "1\n", commitAcrossRestart(t, newFixture(t, startCluster(t)), statements))
		})
	}
}

// Without CAP_SYS_PTRACE, the successor may not trace a job that has that capability.
func TestUntraceableDotLockTransactionAcrossARestart(t *testing.T) {
	f := newFixture(t, startCluster(t))
	prefixMountCommands(t, f.Cluster, "setpriv", "--bounding-set", "-sys_ptrace", "--inh-caps", "-sys_ptrace")
	require.Equal(t, "disk I/O error", commitAcrossRestart(t, f, "create table t(a); begin immediate"))
}

// commitAcrossRestart inserts one row after statements, and returns the row count that the other mount reads, or
// the error of the commit.
func commitAcrossRestart(t *testing.T, f fixture, statements string) string {
	requireRoot(t)
	program := startSteppedProgram(t, "/", `
database = sqlite3.connect(f"file:{sys.argv[1]}/db?vfs=unix-dotfile", uri=True, isolation_level=None)
database.executescript("pragma synchronous = off; `+statements+`; insert into t values(1)")
send_line("inserted")
wait_for_resume()
try:
    database.execute("commit")
    send_line("committed")
except sqlite3.OperationalError as error:
    send_line(error)
signal.pause()`, f.a)
	program.requireLine("inserted")
	startSuccessor(t, f, unix.SIGTERM)
	program.resumeProgram()
	if result := program.readLine(); result != "committed" {
		return result
	}
	return runShell(t, f.b, `python3 -c "$1"`, `
import sqlite3
print(*sqlite3.connect("file:db?vfs=unix-dotfile", uri=True).execute("select count(*) from t").fetchone())`)
}
