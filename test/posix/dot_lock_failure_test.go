package posix

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// commitWithFailingSave returns the result of a unix-dotfile COMMIT with synchronous=OFF whose save fails. The save is
// a partial update that would discard another mount's version during a restart.
func commitWithFailingSave(t *testing.T, journalMode string) string {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	runShell(t, f.b, `python3 -c "$1"`,
		`import sqlite3; sqlite3.connect("db").executescript("create table t(a); create table unchanged(a)")`)
	// A writer in an ancestor of the SQLite process would give it ESTALE.
	startOpeningJob(t, f, `open("db", O_RDWR)`)
	startSuccessor(t, f, unix.SIGTERM)
	return runShell(t, f.a, `python3 -c "$@"`, `
import sqlite3, sys
database = sqlite3.connect("file:db?vfs=unix-dotfile", uri=True, isolation_level=None)
database.executescript(f"pragma synchronous=off; pragma journal_mode={sys.argv[2]}; begin; insert into t values(1)")
with open(sys.argv[1], "r+b") as other:
    other.seek(63)  # The last byte of user_version, in the page that the commit writes too.
    other.write(b"1")
try:
    database.execute("commit")
    result = "committed"
except sqlite3.OperationalError:
    result = "failed"
database.close()
print(result, *sqlite3.connect(sys.argv[1]).execute("select count(*) from t").fetchone())`, f.b+"/db", journalMode)
}

func TestDotLockCommitReportsAFailedSave(t *testing.T) {
	for _, mode := range []string{"delete", "truncate", "persist"} {
		t.Run(mode, func(t *testing.T) { require.Equal(t, "failed 0\n", commitWithFailingSave(t, mode)) })
	}
}

func TestDotLockCommitWithoutJournalFileReportsAFailedSave(t *testing.T) {
	expectOutcome(t, "exits-7", "failed 0\n", "committed 0\n", commitWithFailingSave(t, "memory"))
}

func TestDotLockConnectionWorksAfterAQuotaError(t *testing.T) {
	f := newFixture(t, startCluster(t))
	f.RequireCommand("quota", "set", "/"+filepath.Base(f.a), "--bytes", "1MiB")
	require.Equal(t, "refused\n1\n1 ok\n", runShell(t, f.a, `python3 -c "$@"`, `
import sqlite3, sys
database = sqlite3.connect("file:db?vfs=unix-dotfile", uri=True, isolation_level=None)
database.executescript("create table t(a); insert into t values(1)")
try:
    database.execute("update t set a = randomblob(1500000)")
except sqlite3.OperationalError:
    print("refused")
try:
    print(*database.execute("select a from t").fetchall()[0])
except sqlite3.OperationalError as error:
    print(error)
other = sqlite3.connect(f"file:{sys.argv[1]}/db?vfs=unix-dotfile", uri=True)
print(*other.execute("select * from t, pragma_integrity_check").fetchall()[0])`, f.b))
}
