package posix

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestNodeSelection covers programs that fail if a path leads to another kernel inode than before.
func TestNodeSelection(t *testing.T) {
	requireRoot(t)
	runCases(t, startCluster(t),
		testRenamedSocketKeepsItsListener,
		testOverlayChangesModeAfterStatOfAnotherLink,
		testOverlayReadsALockedFileBesideAReader,
		testOverlayReadsALockedFileBesideADirectReader,
		testStatOfALockedFileKeepsTheDescriptorPath,
		testReadersOfACopiedDatabaseSeeItsFirstCommit,
		testMoveOntoItselfThroughTwoMounts,
		testMoveOntoItselfFromANestedMountOrInAContainer,
		testLibraryMoveOntoItselfThroughTwoMounts,
		testMoveBetweenTwoMountsReplacesOtherEntries,
		testRemovalsThatAreNoMovesSucceed,
	)
}

// mountOverlayScript mounts an overlay at merged, whose lower directory is $1.
const mountOverlayScript = `
	mount -t tmpfs tmpfs .; cd "$PWD"; mkdir upper work merged
	mount -t overlay overlay -o "lowerdir=$1,upperdir=upper,workdir=work" merged`

func testRenamedSocketKeepsItsListener(t *testing.T, f fixture) {
	require.Equal(t, "0\n0\n", runShell(t, f.a, `python3 -c "$1"`, `
import socket, subprocess
listener = socket.socket(socket.AF_UNIX)
listener.bind("old")
listener.listen()
print(socket.socket(socket.AF_UNIX).connect_ex("old"))
subprocess.run(["mv", "old", "new"], check=True)
print(socket.socket(socket.AF_UNIX).connect_ex("new"))`))
}

func testOverlayChangesModeAfterStatOfAnotherLink(t *testing.T, f fixture) {
	runShell(t, f.b, `echo lower > first; ln first second`)
	require.Equal(t, "600\n", runInMountNamespace(t, t.TempDir(), mountOverlayScript+`
		cd merged; python3 -c 'import os; os.stat("second"); os.stat("first"); os.chmod("second", 0o600)'
		stat -c %a second`, f.a))
}

func testOverlayReadsALockedFileBesideAReader(t *testing.T, f fixture) {
	runShell(t, f.b, `echo lower > file; flock file true`)
	require.Equal(t, "6\nlower\nlower\nupper\n", runInMountNamespace(t, t.TempDir(), mountOverlayScript+`
		exec 3< merged/file; stat -c %s merged/file; cp -a merged/file copy
		echo upper >> merged/file; cat copy merged/file`, f.a))
}

func testOverlayReadsALockedFileBesideADirectReader(t *testing.T, f fixture) {
	runShell(t, f.b, `echo lower > file; flock file true`)
	require.Equal(t, "lower\n", runInMountNamespace(t, t.TempDir(), mountOverlayScript+`
		exec 3< merged/file 4< "$1/file"; cat merged/file`, f.a))
}

func testStatOfALockedFileKeepsTheDescriptorPath(t *testing.T, f fixture) {
	runShell(t, f.b, `echo saved > file; flock file true`)
	require.Equal(t, f.a+"/file", runShell(t, f.a, `exec 3< file; test -s file; readlink -n /proc/self/fd/3`))
}

func testReadersOfACopiedDatabaseSeeItsFirstCommit(t *testing.T, f fixture) {
	require.Equal(t, "1\n1\n", runShell(t, t.TempDir(), `python3 -c "$@"`, `
import shutil, sqlite3, subprocess, sys
sqlite3.connect("db").executescript("create table t(a)")
shutil.copy("db", sys.argv[1])
script = """
import sqlite3
connection = sqlite3.connect("file:db?mode=ro", uri=True)
input("connected\\n")
print(*connection.execute("select count(*) from t").fetchone())"""
readers = []
for _ in range(2):
    readers.append(subprocess.Popen(
        [sys.executable, "-c", script], cwd=sys.argv[1], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
    readers[-1].stdout.readline()
sqlite3.connect(sys.argv[2] + "/db").executescript("insert into t values(7)")
for reader in readers:
    print(reader.communicate("\n")[0], end="")`, f.a, f.b))
}

func testMoveOntoItselfThroughTwoMounts(t *testing.T, f fixture) {
	require.Equal(t, "directory\nfile\nlink\nsaved\n", runShell(t, f.a, `
		echo saved > file; mkdir directory; ln -s file link; ln -s "$1" "$2/alias"
		for name in file directory/ link; do
			if mv "$name" "$1" || mv -t . "$1/$name" || mv "$2/alias/$name" "$PWD"; then exit 1; fi
		done
		ls; cat file`, f.b, t.TempDir()))
}

func testLibraryMoveOntoItselfThroughTwoMounts(t *testing.T, f fixture) {
	require.Equal(t, "saved\n", runShell(t, f.a, `
		echo saved > file
		if python3 -c "import shutil; shutil.move('file', '$1/file')"; then exit 1; fi
		head -c 9M /dev/urandom | tee large > "$2/large"
		if python3 -c "import shutil; shutil.move('large', '$1/large')" || ! cmp large "$2/large"; then exit 1; fi
		cp "$(command -v mv)" "$2/renamed-program"
		if "$2/renamed-program" file "$1" || cp --remove-destination file "$1"; then exit 1; fi
		cat file; rm file`, f.b, t.TempDir()))
}

func testMoveBetweenTwoMountsReplacesOtherEntries(t *testing.T, f fixture) {
	require.Equal(t, "./target/file\nnew\n", runShell(t, f.a, `
		mkdir links target; echo new > file; ln file links/file; echo old > target/file
		mv file "$1/links"; mv "$1/links/file" target
		find . -type f; cat target/file`, f.b))
}

func testRemovalsThatAreNoMovesSucceed(t *testing.T, f fixture) {
	require.Empty(t, runShell(t, f.a, `echo saved | tee file > rewritten; python3 -c "$2" "$1/file"; ls`, f.b, `
import os, sys
os.unlink("file")
open("file", "wb").write(b"a" * (2 << 20))
open("file").read()
with open(sys.argv[1], "r+b") as updater:
    os.pwrite(updater.fileno(), b"b", 1 << 20)
os.unlink("file")
open("rewritten").read()
assert os.system("echo saved > rewritten") == 0
os.unlink("rewritten")`))
}
