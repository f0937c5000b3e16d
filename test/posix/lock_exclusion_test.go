package posix

import (
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// TestLockExclusion shows the bugs of locks for which the kernel gives a mount too little information.
func TestLockExclusion(t *testing.T) {
	runCases(t, startClusterWithShortSessions(t).Cluster,
		testDirectoryLockExcludesAnotherMount,
		testLostLockFencesExactlyTheDescendantsOfItsHolder,
		testLostLockFencesTheSavesOfKilledProcesses,
		testLostLockFencesKilledProcessesBeforeTheirDeadline,
		testSaveInExecvePrecedesTheNextLockHolder,
	)
}

func testDirectoryLockExcludesAnotherMount(t *testing.T, f fixture) {
	require.NoError(t, tryFlock(openFile(t, f.a, os.O_RDONLY), unix.LOCK_EX))
	require.ErrorIs(t, tryFlock(openFile(t, f.a, os.O_RDONLY), unix.LOCK_EX), unix.EAGAIN)
	err := tryFlock(openFile(t, f.b, os.O_RDONLY), unix.LOCK_EX)
	if err != nil {
		require.ErrorIs(t, err, unix.EAGAIN)
	}
	knownbug.ExpectFailure(t, "documented-3", err == nil, "two mounts hold an exclusive flock on one directory")
}

func testLostLockFencesExactlyTheDescendantsOfItsHolder(t *testing.T, f fixture) {
	requireRoot(t)
	isOrphanFenced, isUnrelatedFenced := checkFenceOfLostLock(t, f)
	require.True(t, isOrphanFenced, "an orphan without the lock's descriptor is not fenced")
	require.False(t, isUnrelatedFenced, "an unrelated process with a new Unix session is fenced")
}

// checkFenceOfLostLock requires the fence of an orphan whose parent had the lock's descriptor. isOrphanFenced
// describes one whose parent had not.
func checkFenceOfLostLock(t *testing.T, f fixture) (isOrphanFenced, isUnrelatedFenced bool) {
	const createDirectory = `
def create_directory(name):
    send_line("started")
    wait_for_resume()
    try:
        os.mkdir(name)
        send_line("created")
    except OSError as error:
        send_line(error.strerror)
`
	unrelated := startSteppedProgram(t, f.a, createDirectory+`
wait_for_resume()
if os.fork() == 0:
    os.setsid()
    create_directory("unrelated")
else:
    os.wait()
`)
	const holderWithOrphan = createDirectory + `
PR_SET_CHILD_SUBREAPER = 36
assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
subreaper = os.getpid()
if os.fork() == 0:
    lock = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
    fcntl.flock(lock, fcntl.LOCK_EX)
    if os.fork() == 0:
        if sys.argv[1] == "closed":
            os.close(lock)
        if os.fork() == 0:
            while os.getppid() != subreaper:
                time.sleep(0.01)
            create_directory(sys.argv[1] + ".orphan")
        os._exit(0)
signal.pause()
`
	orphanWithoutDescriptor := startSteppedProgram(t, f.a, holderWithOrphan, "closed")
	orphanWithoutDescriptor.requireLine("started")
	orphan := startSteppedProgram(t, f.a, holderWithOrphan, "lock")
	orphan.requireLine("started")
	unrelated.resumeProgram()
	unrelated.requireLine("started")
	runWhilePaused(t, f, 0, func() {
		require.NoError(t, unix.Flock(int(openFile(t, f.b+"/lock", os.O_RDWR).Fd()), unix.LOCK_EX))
	})
	require.Equal(t, "Input/output error", runJobStep(orphan))
	unrelatedResult, orphanResult := runJobStep(unrelated), runJobStep(orphanWithoutDescriptor)
	require.Subset(t, []string{"created", "Input/output error"}, []string{orphanResult, unrelatedResult})
	return orphanResult != "created", unrelatedResult != "created"
}

func testLostLockFencesTheSavesOfKilledProcesses(t *testing.T, f fixture) {
	const metric = "vulcan_client_discarded_saves_total"
	holder := startSteppedProgram(t, f.a, `
fcntl.flock(os.open("lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
child = os.fork()
os.write(os.open("holder" if child else "child", os.O_WRONLY | os.O_CREAT | os.O_APPEND), os.urandom(100000))
os.write(1, b"written\n")
if child:
    wait_for_resume()
    os.kill(child, signal.SIGKILL)
    os.wait()
    os.kill(os.getpid(), signal.SIGKILL)
signal.pause()`)
	holder.requireLine("written")
	holder.requireLine("written")
	discardedCount, resumeStorage := f.readMetric(t, 0, metric), f.pauseStorageNodes(t)
	holder.resumeProgram()
	waitUntil(t, "the holder has exited", holder.hasExited)
	runWhilePaused(t, f, 0, func() {
		require.NoError(t, unix.Flock(int(openFile(t, f.b+"/lock", os.O_RDWR).Fd()), unix.LOCK_EX))
	})
	waitUntil(t, "the mount has a new session", func() bool { return os.MkdirAll(f.a+"/directory", 0o755) == nil })
	resumeStorage()
	getSavedBytes := func() int64 { return statPath(t, f.b+"/holder").Size + statPath(t, f.b+"/child").Size }
	waitUntil(t, "the saves have ended", func() bool {
		return f.readMetric(t, 0, metric) >= discardedCount+2 || getSavedBytes() > 0
	})
	require.Zero(t, getSavedBytes())
}

func testLostLockFencesKilledProcessesBeforeTheirDeadline(t *testing.T, f fixture) {
	holder := startSteppedProgram(t, f.a, `
fcntl.flock(os.open("lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
name = "holder" if os.fork() else "child"
os.write(os.open(name, os.O_WRONLY | os.O_CREAT | os.O_APPEND), os.urandom(100000))
os.write(1, b"written\n")
signal.pause()`)
	holder.requireLine("written")
	holder.requireLine("written")
	resumeStorage := f.pauseStorageNodes(t)
	require.NoError(t, unix.Kill(-holder.command.Process.Pid, unix.SIGKILL))
	time.Sleep(blockedCallDuration)
	require.False(t, holder.hasExited())
	runWhilePaused(t, f, 0, func() {
		require.NoError(t, unix.Flock(int(openFile(t, f.b+"/lock", os.O_RDWR).Fd()), unix.LOCK_EX))
	})
	waitUntil(t, "the mount has a new session", func() bool { return os.MkdirAll(f.a+"/directory", 0o755) == nil })
	resumeStorage()
	waitUntil(t, "the holder has exited", holder.hasExited)
	require.Empty(t, <-holder.lines, "the child's exit closes the pipe")
	require.Zero(t, statPath(t, f.b+"/holder").Size)
	require.Zero(t, statPath(t, f.b+"/child").Size)
}

func testSaveInExecvePrecedesTheNextLockHolder(t *testing.T, f fixture) {
	saveFile(t, f.a+"/state", "old")
	job := startSteppedProgram(t, f.a, `
fcntl.flock(os.open("lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
if os.fork():
    signal.pause()
output = os.open("state", os.O_RDWR)
os.ftruncate(output, 0)
os.write(output, b"former holder")
signal.signal(signal.SIGTERM, lambda *_: os.execv("/bin/echo", ["echo", "executed"]))
os.chdir("/")
send_line(os.getpid())
wait_for_resume()
os.killpg(0, signal.SIGTERM)`)
	childID, err := strconv.Atoi(job.readLine())
	require.NoError(t, err)
	resumeStorage := f.pauseStorageNodes(t)
	job.resumeProgram()
	waitUntilBlockedInMount(t, childID)
	job.requireNoLine()
	runWhilePaused(t, f, 0, func() {
		require.NoError(t, unix.Flock(int(openFile(t, f.b+"/lock", os.O_RDWR).Fd()), unix.LOCK_EX))
	})
	resumeStorage()
	job.requireLine("executed")
	require.Equal(t, "old", loadFile(t, f.b+"/state"))
}
