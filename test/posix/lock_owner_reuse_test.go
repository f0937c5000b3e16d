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
		waitForLine, resumeStorage := f.killHolderDuringOutage(t, killedHolderScript, a, operation)
		time.AfterFunc(2*blockedCallDuration, resumeStorage)
		waitForLine() // Both children have exited.
		contender := openFile(t, b, os.O_RDWR)
		require.NoError(t, setRangeLock(contender, unix.F_SETLKW, unix.F_WRLCK, 0, 0))
		info, err := contender.Stat()
		require.NoError(t, err)
		assert.EqualValues(t, 1<<19, info.Size(), "file size under the next lock, after operation %q", operation)
		resumeStorage()
	}
}

// flockSuccessorScript kills a child that has written under a flock lock. It then requests that lock through
// new descriptions, one of which usually has the child's owner id, and prints a line at each grant.
const flockSuccessorScript = `
import fcntl, os, signal, sys, threading
holder = os.fork()
if holder == 0:
    descriptor = os.open(sys.argv[1], os.O_WRONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(descriptor, os.urandom(1 << 19))
    os.write(1, b"\n")
    signal.pause()
os.read(0, 1)
os.kill(holder, signal.SIGKILL)
os.waitpid(holder, 0)
os.write(1, b"\n")
def acquire_lock(descriptor):
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os.write(1, b"\n")
    os.close(descriptor)
descriptors = [os.open(sys.argv[1], os.O_RDONLY) for _ in range(32)]
for descriptor in descriptors:
    threading.Thread(target=acquire_lock, args=[descriptor]).start()
`

func TestFlockWaitsForTheSaveOfAClosedDescription(t *testing.T) {
	requirePrograms(t, "python3")
	t.Parallel()
	f := newFixture(t, startCluster(t))
	pinToOneCPU(t)
	for index := range 3 {
		a, b := f.getPaths(strconv.Itoa(index))
		saveFile(t, a, "")
		waitForLine, resumeStorage := f.killHolderDuringOutage(t, flockSuccessorScript, a)
		time.AfterFunc(2*blockedCallDuration, resumeStorage)
		waitForLine() // The holder has exited.
		waitForLine() // A new description has the lock.
		assert.EqualValues(t, 1<<19, statPath(t, b).Size, "file size at the first grant, in trial %d", index)
		resumeStorage()
	}
}

// killHolderDuringOutage starts a Python script and waits for its first line. It then pauses the storage nodes,
// and sends the line at which the script kills its child.
func (f fixture) killHolderDuringOutage(
	t *testing.T, script string, arguments ...string,
) (waitForLine, resumeStorage func()) {
	parent := exec.Command("python3", append([]string{"-c", script}, arguments...)...)
	input, err := parent.StdinPipe()
	require.NoError(t, err)
	output, err := parent.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, parent.Start())
	t.Cleanup(func() { require.NoError(t, errors.Join(input.Close(), parent.Wait())) })
	waitForLine = func() {
		_, err := output.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	waitForLine()
	resumeStorage = f.pauseStorageNodes(t)
	_, err = input.Write([]byte("\n"))
	require.NoError(t, err)
	return waitForLine, resumeStorage
}
