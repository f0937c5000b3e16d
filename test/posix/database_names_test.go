package posix

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestDatabaseNames covers the rules for databases that depend on the names of their files.
func TestDatabaseNames(t *testing.T) {
	runCases(t, startCluster(t),
		testHardLinkSnapshotKeepsAWALReaderConsistent,
		testDotLockUsersKeepAllRows,
		testMyISAMSessionsSeeEachOthersWrites,
		testRefusedMyISAMWriteKeepsUpdatesButNoRewrite,
		testReaderInAWritersProcessAllowsCheckpoints,
		testDotLockIsReleasedAfterAQuotaError,
		testDotLockReaderAfterAHardLinkSnapshot,
		testConnectionsThroughAnOverlayWithAnIndirectLayer,
	)
}

func testHardLinkSnapshotKeepsAWALReaderConsistent(t *testing.T, f fixture) {
	writer := startSteppedProgram(t, f.a, `
os.mkdir("live")
database = sqlite3.connect("live/db", isolation_level=None)
database.executescript("""pragma journal_mode=wal; create table t(a); create table u(a);
    insert into t values(0); insert into u values(0); pragma wal_checkpoint""")
send_line("created")
wait_for_resume()
database.executescript("update t set a = 1; pragma wal_checkpoint; update u set a = 1")
send_line("updated")
signal.pause()`)
	writer.requireLine("created")
	reader := startSteppedProgram(t, f.a, `
database = sqlite3.connect("file:live/db?mode=ro", uri=True)
send_line(database.execute("select * from t, u").fetchall())
wait_for_resume()
send_line(database.execute("select * from t, u").fetchall())`)
	reader.requireLine("[(0, 0)]")
	runShell(t, f.a, "cp -al live snapshot; ls -l snapshot; rm -r snapshot")
	writer.resumeProgram()
	writer.requireLine("updated")
	reader.resumeProgram()
	reader.requireLine("[(1, 1)]")
}

func testDotLockUsersKeepAllRows(t *testing.T, f fixture) {
	program := startSteppedProgram(t, f.a, `
for journal_mode, synchronous, padding_bytes in [
        ("delete", "full", 0), ("truncate", "off", 0), ("persist", "off", 2 << 20)]:
    def connect(directory, mode="rwc"):
        address = f"file:{directory}/{journal_mode}?vfs=unix-dotfile&mode={mode}"
        database = sqlite3.connect(address, uri=True, isolation_level=None)
        database.executescript(f"pragma journal_mode={journal_mode}; pragma synchronous={synchronous}")
        return database
    writers = [connect(".")]
    writers[0].executescript(f"create table t(a); create table padding as select zeroblob({padding_bytes})")
    writers += [connect("."), connect(sys.argv[1]), connect(sys.argv[1])]
    reader = connect(".", "ro")
    for index in range(8):
        writers[index % 4].execute("insert into t values(?)", [index])
        rows = reader.execute("select group_concat(a, '') from t").fetchall()
    send_line(rows[0][0])`, f.b)
	for range 3 {
		program.requireLine("01234567")
	}
}

func testMyISAMSessionsSeeEachOthersWrites(t *testing.T, f fixture) {
	a, b := f.getPaths("table.MYD")
	saveFile(t, a, "000")
	first, second := openFile(t, a, os.O_RDWR), openFile(t, a, os.O_RDWR)
	writeStringAt(t, first, "11", 0)
	require.Equal(t, "110", readWholeFile(t, second))
	writeStringAt(t, second, "22", 1)
	require.NoError(t, second.Close())
	require.NoError(t, first.Close())
	require.Equal(t, "122", loadFile(t, b))
}

func testRefusedMyISAMWriteKeepsUpdatesButNoRewrite(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	saveFile(t, a+"/table.MYD", "000")
	content := makeRandomContent(2 * projectLimitBytes)
	rewriter := openFile(t, a+"/table.MYD", os.O_RDWR|os.O_TRUNC)
	_, err := rewriter.WriteString(content)
	require.ErrorIs(t, err, unix.EDQUOT)
	require.ErrorIs(t, rewriter.Close(), unix.EDQUOT)
	requireSameBytes(t, "000", loadFile(t, b+"/table.MYD"))

	session := openFile(t, a+"/table.MYD", os.O_RDWR)
	writeString(t, session, "111")
	writtenBytes, err := session.WriteString(content)
	require.ErrorIs(t, err, unix.EDQUOT)
	require.NoError(t, session.Close())
	requireSameBytes(t, "111"+content[:writtenBytes], loadFile(t, b+"/table.MYD"))
}

func testReaderInAWritersProcessAllowsCheckpoints(t *testing.T, f fixture) {
	program := startSteppedProgram(t, f.a, `
writer = sqlite3.connect("db", timeout=0, isolation_level=None)
writer.executescript("pragma journal_mode=wal; create table t(a); insert into t values(0)")
reader = sqlite3.connect("file:db?mode=ro", uri=True, isolation_level=None)
def read_value():
    return reader.execute("select a from t").fetchall()[0][0]
def update_and_checkpoint():
    writer.execute("update t set a = a + 1")
    return "busy" if writer.execute("pragma wal_checkpoint(truncate)").fetchall()[0][0] else "done"
send_line([read_value(), update_and_checkpoint(), read_value()])
reader.execute("begin")
send_line([read_value(), update_and_checkpoint(), read_value()])
reader.close()
send_line(update_and_checkpoint())
reader = sqlite3.connect("file:db?mode=ro", uri=True)
send_line(read_value())`)
	for _, line := range []string{"[0, 'done', 1]", "[1, 'busy', 1]", "done", "3"} {
		program.requireLine(line)
	}
}

func testDotLockIsReleasedAfterAQuotaError(t *testing.T, f fixture) {
	f.RequireCommand("quota", "set", "/"+filepath.Base(f.a), "--bytes", "1MiB")
	require.Equal(t, "refused\n1\n", runShell(t, f.a, `python3 -c "$1"`, `
import sqlite3
database = sqlite3.connect("file:db?vfs=unix-dotfile", uri=True, isolation_level=None)
database.executescript("create table t(a); insert into t values(1)")
try:
    database.execute("update t set a = randomblob(1500000)")
except sqlite3.OperationalError:
    print("refused")
database.close()
try:
    print(*sqlite3.connect("file:db?vfs=unix-dotfile", uri=True, timeout=1).execute("select a from t").fetchone())
except sqlite3.OperationalError as error:
    print(error)`))
}

func testDotLockReaderAfterAHardLinkSnapshot(t *testing.T, f fixture) {
	require.Equal(t, "2\n", runShell(t, f.a, `mkdir live; python3 -c "$@"`, `
import sqlite3, subprocess, sys
writer = sqlite3.connect(f"file:{sys.argv[1]}/live/db?vfs=unix-dotfile", uri=True)
writer.executescript("create table t(a); insert into t values(1)")
reader = sqlite3.connect("file:live/db?vfs=unix-dotfile&mode=ro", uri=True)
reader.execute("select * from t").fetchall()
subprocess.run("cp -al live snapshot && du -s snapshot > /dev/null && rm -r snapshot", shell=True, check=True)
writer.executescript("insert into t values(2)")
print(len(reader.execute("select * from t").fetchall()))`, f.b))
}

func testConnectionsThroughAnOverlayWithAnIndirectLayer(t *testing.T, f fixture) {
	linkDirectory := t.TempDir()
	runShell(t, linkDirectory, `python3 -c "$1"; cp db "$2"; ln -s "$2" layer`,
		`import sqlite3; sqlite3.connect("db").executescript("create table t as select 7")`, f.a)
	require.Equal(t, "7\n7\n", runInMountNamespace(t, t.TempDir(), mountOverlayScript+`
		python3 -c "$2"`, linkDirectory+"/layer", `
import sqlite3
for reader in [sqlite3.connect("file:merged/db?mode=ro", uri=True) for _ in range(2)]:
    print(*reader.execute("select * from t").fetchone())`))
}

func TestDotLockUserAcrossARestartOfItsMount(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, startCluster(t))
	program := startSteppedProgram(t, f.a, `
def connect(directory):
    return sqlite3.connect(f"file:{directory}/db?vfs=unix-dotfile", uri=True, isolation_level=None)
database = connect(".")
database.executescript("create table t(a); insert into t values(1)")
send_line("created")
wait_for_resume()
try:
    database.execute("insert into t values(3)")
except sqlite3.OperationalError as error:
    assert str(error) == "database is locked", error
    database.close()
    database = connect(sys.argv[1])
    database.execute("insert into t values(3)")
database.close()
send_line("closed")`, f.a)
	program.requireLine("created")
	startSuccessor(t, f, unix.SIGTERM)
	runShell(t, f.b, `python3 -c "$1"`, `
import sqlite3
sqlite3.connect("file:db?vfs=unix-dotfile", uri=True, isolation_level=None).execute("insert into t values(2)")`)
	program.resumeProgram()
	program.requireLine("closed")
	require.Equal(t, "1,2,3\n", runShell(t, f.b, `python3 -c "$1"`,
		`import sqlite3; print(*sqlite3.connect("db").execute("select group_concat(a) from t").fetchone())`))
}
