package posix

import (
	"errors"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// killedHolderScript kills a child that has written through one descriptor and locked through another. A second
// child, which usually gets the same owner id, then runs the operation in argv[2].
const killedHolderScript = `
import fcntl, os, signal, sys
path, operation = sys.argv[1:]
holder = os.fork()
if holder == 0:
    writer, locker = os.open(path, os.O_WRONLY), os.open(path, os.O_WRONLY)
    fcntl.lockf(locker, fcntl.LOCK_EX)
    os.write(writer, os.urandom(1 << 19))
    os.write(1, b"\n")
    signal.pause()
os.read(0, 1)
os.kill(holder, signal.SIGKILL)
os.waitpid(holder, 0)
if os.fork() == 0:
    if operation != "none":
        descriptor = os.open(path, os.O_RDONLY)
        if operation == "unlock":
            fcntl.lockf(descriptor, fcntl.LOCK_UN)
    os._exit(0)
os.wait()
os.write(1, b"\n")
`

func TestLockOfAKilledProcessEndsAfterItsSave(t *testing.T) {
	requirePrograms(t, "python3")
	t.Parallel()
	f := newFixture(t, startCluster(t))
	pinToOneCPU(t)
	for _, operation := range []string{"none", "close", "unlock"} {
		a, b := f.getPaths(operation)
		saveFile(t, a, "")
		parent := exec.Command("python3", "-c", killedHolderScript, a, operation)
		input, err := parent.StdinPipe()
		require.NoError(t, err)
		output, err := parent.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, parent.Start())
		t.Cleanup(func() { require.NoError(t, errors.Join(input.Close(), parent.Wait())) })
		_, err = output.Read(make([]byte, 1)) // The holder has written.
		require.NoError(t, err)
		resumeStorage := f.pauseStorageNodes(t)
		_, err = input.Write([]byte("\n"))
		require.NoError(t, err)
		_, err = output.Read(make([]byte, 1)) // Both children have exited.
		require.NoError(t, err)

		contender := openFile(t, b, os.O_RDWR)
		time.AfterFunc(300*time.Millisecond, resumeStorage)
		require.NoError(t, setRangeLock(contender, unix.F_SETLKW, unix.F_WRLCK, 0, 0))
		info, err := contender.Stat()
		require.NoError(t, err)
		assert.EqualValues(t, 1<<19, info.Size(), "file size under the next lock, after operation %q", operation)
		resumeStorage()
	}
}

// The next open reuses the owner id of a description whose RELEASE still saves the stores to its mapping.
func TestFlockWaitsForTheSaveOfAClosedDescription(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t))
	pinToOneCPU(t)
	for index := range 3 {
		a, b := f.getPaths(strconv.Itoa(index))
		expected := makeRandomContent(mebibyte / 2)
		saveFile(t, a, makeRandomContent(len(expected)))
		closed := openFile(t, a, os.O_RDWR)
		require.NoError(t, unix.Flock(int(closed.Fd()), unix.LOCK_EX))
		mapping, err := unix.Mmap(int(closed.Fd()), 0, len(expected), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		require.NoError(t, closed.Close())
		copy(mapping, expected)
		resumeStorage := f.pauseStorageNodes(t)
		time.AfterFunc(time.Second, resumeStorage)
		require.NoError(t, unix.Munmap(mapping))

		successor := openFile(t, a, os.O_RDWR)
		require.NoError(t, unix.Flock(int(successor.Fd()), unix.LOCK_EX))
		require.True(t, loadFile(t, b) == expected, "flock returned before the previous holder's save")
		resumeStorage()
	}
}
