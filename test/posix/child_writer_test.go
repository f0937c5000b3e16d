package posix

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestSizeAfterChildWrites checks the size that a writer sees after a process that it has started writes.
func TestSizeAfterChildWrites(t *testing.T) {
	runCases(t, startCluster(t), testAppendFollowsAdoptedVersion, testFstatFindsHandleThatChildUsed)
}

// The first handle stays open in another process, and the program was its last user.
func testFstatFindsHandleThatChildUsed(t *testing.T, f fixture) {
	requirePrograms(t, "python3")
	const program = `
import os, subprocess
first = os.open("file", os.O_RDWR)
os.read(first, 1)
holder = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[first])
os.close(first)
second = os.open("file", os.O_RDWR)
os.pwrite(second, b"b", 0)
if os.fork() == 0:
    os.pwrite(second, b"child", 3)
    os._exit(0)
os.wait()
print(os.fstat(second).st_size)
holder.communicate()`
	require.Equal(t, "8\n", runShell(t, f.a, `printf abc >file; python3 -c "$1"`, program))
}

// The kernel keeps its old size when a writer adopts the version of a process that it has started.
func testAppendFollowsAdoptedVersion(t *testing.T, f fixture) {
	for _, adopted := range []string{"abc", "abcdefghijklmnop"} {
		a, b := f.getPaths(adopted)
		file := openFile(t, a, os.O_RDWR|os.O_CREATE|os.O_EXCL)
		writeString(t, file, "original")
		saveFile(t, a, adopted)
		require.NoError(t, file.Sync())
		writeStringAt(t, file, "A", 0)
		_, err := unix.Pwritev2(int(file.Fd()), [][]byte{[]byte("+end")}, 0, unix.RWF_APPEND)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.Equal(t, "A"+adopted[1:]+"+end", loadFile(t, b))
	}
}
