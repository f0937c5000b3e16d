package posix

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestLocksAndSavesOfEndedTools ends a tool that a lock's holder has started through a shell, during a storage outage.
func TestLocksAndSavesOfEndedTools(t *testing.T) {
	runCases(t, startClusterWithShortSessions(t).Cluster,
		testUnlockWaitsForAToolThatIsStillExiting,
		testUnlockWaitsForTheMappingOfAnExitedTool,
		testLockOfAKilledJobOutlastsTheMappingOfItsTool,
		testExecveEndsALockAfterItsStores,
		testStoppedToolKeepsNoClosedLock,
		testLostLockFencesAKilledTool,
		testLostLockFencesTheMappingOfAnExitedTool,
	)
}

const (
	writeAndWaitForKill = `
os.write(output, os.urandom(3))
wait_for_shell_exit()
os.kill(os.getpid(), signal.SIGKILL)`
	storeAfterCloseAndExit = `
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
address = libc.mmap(None, ctypes.c_size_t(3), mmap.PROT_WRITE, mmap.MAP_SHARED, output, ctypes.c_long(0))
os.close(output)
ctypes.memmove(address, os.urandom(3), 3)
wait_for_shell_exit()
os._exit(0)`
)

// endToolUnderLock runs tool, which changes "file", below a shell that exits first. It returns the holder of a flock
// on "lock" once the tool is killed or has exited. The holder unlocks in its next step.
func endToolUnderLock(t *testing.T, f fixture, tool string) (holder *steppedProgram, resumeStorage func()) {
	saveFile(t, f.a+"/file", "old")
	holder = startSteppedProgram(t, f.a, `
def wait_for_shell_exit():
    os.write(pipe_writer, b"%d" % os.getpid())
    while os.getppid() == shell:
        time.sleep(0.01)
def is_running(process):
    try:
        status = open("/proc/%d/status" % process).read()
    except OSError:
        return False
    return "VmSize" in status if "SIGKILL" in sys.argv[1] else "(zombie)" not in status
lock = os.open("lock", os.O_RDWR | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
pipe_reader, pipe_writer = os.pipe()
shell = os.fork()
if shell == 0:
    os.close(lock)
    shell = os.getpid()
    if os.fork():
        signal.pause()
    output = os.open("file", os.O_RDWR)
    exec(sys.argv[1])
tool = int(os.read(pipe_reader, 20))
send_line("written")
wait_for_resume()
os.kill(shell, signal.SIGKILL)
while is_running(tool):
    time.sleep(0.01)
send_line("ended")
wait_for_resume()
fcntl.flock(lock, fcntl.LOCK_UN)
send_line("unlocked")`, tool)
	holder.requireLine("written")
	resumeStorage = f.pauseStorageNodes(t)
	require.Equal(t, "ended", runJobStep(holder))
	return holder, resumeStorage
}

func requireUnlockWaitsForTool(t *testing.T, f fixture, tool string) {
	holder, resumeStorage := endToolUnderLock(t, f, tool)
	holder.resumeProgram()
	holder.requireNoLine()
	resumeStorage()
	holder.requireLine("unlocked")
	require.NotEqual(t, "old", loadFile(t, f.b+"/file"))
}

func testUnlockWaitsForAToolThatIsStillExiting(t *testing.T, f fixture) {
	requireUnlockWaitsForTool(t, f, writeAndWaitForKill)
}

func testUnlockWaitsForTheMappingOfAnExitedTool(t *testing.T, f fixture) {
	requireUnlockWaitsForTool(t, f, storeAfterCloseAndExit)
}

// The tool's writeback waits for the paused metadata nodes, so it follows the holder's exit.
func testLockOfAKilledJobOutlastsTheMappingOfItsTool(t *testing.T, f fixture) {
	job := startSteppedProgram(t, f.a, `
lock = os.open("lock", os.O_RDWR | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
if os.fork():
    signal.pause()
os.close(lock)
`+mapWithoutDescriptor)
	job.requireLine("stored")
	lock, resumeStorage := openFile(t, f.b+"/lock", os.O_RDWR), f.pauseStorageNodes(t)
	resumeMetadata := pauseMetadataNodes(t, f)
	require.NoError(t, unix.Kill(-job.command.Process.Pid, unix.SIGKILL))
	waitUntil(t, "the holder has exited", job.hasExited)
	resumeMetadata()
	var isStorageResumed atomic.Bool
	time.AfterFunc(longOutageDuration, func() {
		isStorageResumed.Store(true)
		resumeStorage()
	})
	require.NoError(t, unix.Flock(int(lock.Fd()), unix.LOCK_EX))
	require.True(t, isStorageResumed.Load(), "the lock has ended before the save")
}

func requireLostLockFencesTool(t *testing.T, f fixture, tool string) {
	const metric = "vulcan_client_failed_writers_total"
	failureCount := f.readMetric(t, 0, metric)
	_, resumeStorage := endToolUnderLock(t, f, tool)
	runWhilePaused(t, f, 0, func() {
		require.NoError(t, unix.Flock(int(openFile(t, f.b+"/lock", os.O_RDWR).Fd()), unix.LOCK_EX))
	})
	waitUntil(t, "the mount has a new session", func() bool { return os.MkdirAll(f.a+"/directory", 0o755) == nil })
	resumeStorage()
	waitUntil(t, "the save has ended", func() bool {
		return f.readMetric(t, 0, metric) > failureCount || loadFile(t, f.b+"/file") != "old"
	})
	require.Equal(t, "old", loadFile(t, f.b+"/file"))
}

func testLostLockFencesAKilledTool(t *testing.T, f fixture) {
	requireLostLockFencesTool(t, f, writeAndWaitForKill)
}

func testLostLockFencesTheMappingOfAnExitedTool(t *testing.T, f fixture) {
	requireLostLockFencesTool(t, f, storeAfterCloseAndExit)
}

func testExecveEndsALockAfterItsStores(t *testing.T, f fixture) {
	job := startSteppedProgram(t, f.a, `fcntl.lockf(os.open("lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)`+
		mapWithoutDescriptor+`
os.execv("/bin/sleep", ["sleep", "600"])`)
	job.requireLine("stored")
	lock, resumeStorage := openFile(t, f.b+"/lock", os.O_RDWR), f.pauseStorageNodes(t)
	job.resumeProgram()
	// If the kernel closes the descriptors before it writes back the mapping, execve returns and only the unlock waits.
	waitUntilBlocked(t, job.command.Process.Pid, mountWaitPattern+"|nanosleep")
	job.requireNoLine()
	require.ErrorIs(t, setRangeLock(lock, unix.F_SETLK, unix.F_WRLCK, 0, 0), unix.EAGAIN)
	resumeStorage()
	require.NoError(t, setRangeLock(lock, unix.F_SETLKW, unix.F_WRLCK, 0, 0))
	require.Equal(t, "mapped", loadFile(t, f.b+"/file"))
}

func testStoppedToolKeepsNoClosedLock(t *testing.T, f fixture) {
	job := startSteppedProgram(t, f.a, `
PTRACE_TRACEME = 0
lock = os.open("lock", os.O_RDWR | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
if os.fork() == 0:
    assert ctypes.CDLL(None).ptrace(PTRACE_TRACEME, 0, None, None) == 0
    os.execv("/bin/true", ["true"])
assert os.WIFSTOPPED(os.wait()[1])
os.close(lock)
send_line("closed")
signal.pause()`)
	job.requireLine("closed")
	lock := openFile(t, f.b+"/lock", os.O_RDWR)
	waitUntil(t, "the lock is granted", func() bool { return tryFlock(lock, unix.LOCK_EX) == nil })
}
