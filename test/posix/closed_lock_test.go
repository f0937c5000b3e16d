package posix

import (
	"errors"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func testClosedLockIsFreeOnEveryMount(t *testing.T, f fixture) {
	a, b := f.getPaths("lock")
	for _, tryLock := range []func(*os.File) error{
		func(file *os.File) error { return tryFlock(file, unix.LOCK_EX) },
		func(file *os.File) error { return setRangeLock(file, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 0) },
	} {
		for _, path := range slices.Repeat([]string{a, a, b}, 10) {
			file := openFile(t, path, os.O_RDWR|os.O_CREATE)
			require.NoError(t, tryLock(file))
			require.NoError(t, file.Close())
		}
	}
}

// If the close notice is not withdrawn, every attempt takes CloseNoticeTimeout.
func testCloseOfADuplicateWithdrawsItsNotice(t *testing.T, f fixture) {
	a, b := f.getPaths("lock")
	holder := openFile(t, a, os.O_RDWR|os.O_CREATE)
	require.NoError(t, tryFlock(holder, unix.LOCK_EX))
	contender := openFile(t, b, os.O_RDONLY)
	waitUntil(t, "a lock call fails before the close notice expires", func() bool {
		duplicate, err := unix.FcntlInt(holder.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		require.NoError(t, err)
		closeTime := time.Now()
		require.NoError(t, unix.Close(duplicate))
		require.ErrorIs(t, tryFlock(contender, unix.LOCK_EX), unix.EAGAIN)
		return time.Since(closeTime) < namespacepb.CloseNoticeTimeout/4
	})
}

// A mapping delays the kernel's report of the close until the mount is paused, which delays the unlock.
func testNonBlockingLockWaitsForADelayedUnlock(t *testing.T, f fixture) {
	// After maxReportDelay the mount may assume that the mapping stays, so such an attempt shows nothing.
	const maxReportDelay, unlockDelay = 200 * time.Millisecond, 1500 * time.Millisecond
	a, b := f.getPaths("lock")
	saveFile(t, a, "content")
	contender, result := openFile(t, b, os.O_RDONLY), make(chan error, 1)
	waitUntil(t, "the mount is paused soon after the close", func() (isInTime bool) {
		holder := openFile(t, a, os.O_RDONLY)
		require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
		mapping, err := unix.Mmap(int(holder.Fd()), 0, 1, unix.PROT_READ, unix.MAP_PRIVATE)
		require.NoError(t, err)
		closeTime := time.Now()
		require.NoError(t, holder.Close())
		runWhilePaused(t, f, 0, func() {
			require.NoError(t, unix.Munmap(mapping))
			if isInTime = time.Since(closeTime) < maxReportDelay; isInTime {
				go func() { result <- tryFlock(contender, unix.LOCK_EX) }()
				time.Sleep(unlockDelay)
			}
		})
		return isInTime
	})
	require.NoError(t, <-result)
}

// pinToOneCPU makes the kernel reuse the addresses of objects of the test and its children.
func pinToOneCPU(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test. Each CPU has its own list of free addresses.
	var cpus, oneCPU unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &cpus))
	for cpu := 0; oneCPU.Count() == 0; cpu++ {
		if cpus.IsSet(cpu) {
			oneCPU.Set(cpu)
		}
	}
	require.NoError(t, unix.SchedSetaffinity(0, &oneCPU))
}

// The kernel derives the owner of an open file description lock from an address that the next open reuses.
func TestNewDescriptionDoesNotInheritTheLockOfAClosedOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, startCluster(t))
	pinToOneCPU(t)
	for index := range 5 {
		a, b := f.getPaths(strconv.Itoa(index))
		saveFile(t, a, makeRandomContent(coldFileBytes))
		closed := openFile(t, b, os.O_RDONLY)
		require.NoError(t, setRangeLock(closed, unix.F_OFD_SETLK, unix.F_RDLCK, 0, 1))
		// Read-ahead delays the RELEASE until the storage nodes resume.
		resumeStorage := f.pauseStorageNodes(t)
		require.NoError(t, unix.Fadvise(int(closed.Fd()), coldFileBytes-1, 1, unix.FADV_WILLNEED))
		require.NoError(t, closed.Close())
		successor := openFile(t, b, os.O_RDONLY)
		time.AfterFunc(100*time.Millisecond, resumeStorage)
		require.NoError(t, setRangeLock(successor, unix.F_OFD_SETLK, unix.F_RDLCK, 1, 1))
		resumeStorage()
		contender := openFile(t, a, os.O_RDWR)
		waitUntil(t, "the lock of the closed description has ended", func() bool {
			return setRangeLock(contender, unix.F_OFD_SETLK, unix.F_WRLCK, 0, 1) == nil
		})
		require.ErrorIs(t, setRangeLock(contender, unix.F_OFD_SETLK, unix.F_WRLCK, 1, 1), unix.EAGAIN)
	}
}

// The kernel derives the owner of a process's locks from an address that the next fork reuses.
func TestSaveOfAKilledProcessDoesNotEndTheLockOfANewOne(t *testing.T) {
	requirePrograms(t, "python3")
	t.Parallel()
	// Each side of the exchange waits for one line from the other.
	const script = `
import fcntl, os, signal, sys
def start_child(takes_lock, content):
    child = os.fork()
    if child == 0:
        descriptor = os.open(sys.argv[1], os.O_WRONLY)
        if takes_lock:
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, content)
        os.write(1, b"\n")
        signal.pause()
    return child
def kill_after_input(child):
    os.read(0, 1)
    os.kill(child, signal.SIGKILL)
    os.waitpid(child, 0)
kill_after_input(start_child(sys.argv[2] == "true", os.urandom(1 << 19)))
successor = start_child(True, b"")
os.write(1, b"\n")
kill_after_input(successor)
`
	f := newFixture(t, startCluster(t))
	pinToOneCPU(t)
	for index, hadLock := range []string{"true", "false"} {
		a, b := f.getPaths(hadLock)
		saveFile(t, a, "")
		parent := exec.Command("python3", "-c", script, a, hadLock)
		input, err := parent.StdinPipe()
		require.NoError(t, err)
		output, err := parent.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, parent.Start())
		t.Cleanup(func() { require.NoError(t, errors.Join(input.Close(), parent.Wait())) })
		waitForLine := func() {
			_, err := output.Read(make([]byte, 1))
			require.NoError(t, err)
		}
		waitForLine() // The first child has written.
		resumeStorage := f.pauseStorageNodes(t)
		_, err = input.Write([]byte("\n"))
		require.NoError(t, err)
		waitForLine() // Its successor has started.
		time.AfterFunc(300*time.Millisecond, resumeStorage)
		waitForLine() // The successor has the lock.
		waitUntil(t, "the killed child's bytes are in history", func() bool {
			return f.readMetric(t, 0, "vulcan_client_discarded_saves_total") > index
		})
		contender := openFile(t, b, os.O_WRONLY)
		for range 10 {
			require.ErrorIs(t, setRangeLock(contender, unix.F_SETLK, unix.F_WRLCK, 0, 0), unix.EAGAIN)
		}
	}
}
