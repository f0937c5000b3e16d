package posix

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestLockOfAStoppingMountEndsAfterSavesInItsSuccessor(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 2}))
	saveFile(t, f.a+"/lock", "")
	job := startRecordProgram(t, "/", f.a+"/lock", "set_lock(fcntl.LOCK_EX, 0)", `
for name in ["first", *range(20), "last"]:
    os.write(os.open("%s.%s" % (sys.argv[1], name), os.O_WRONLY | os.O_CREAT), b"new")
os._exit(0)`)
	killed := startRecordProgram(t, "/", f.a+"/lock", "set_lock(fcntl.LOCK_EX, 1)", `
os.write(os.open(sys.argv[1] + ".killed", os.O_WRONLY | os.O_CREAT), os.urandom(100000))
send_line("written")
signal.pause()`)
	mapper := startRecordProgram(t, "/", f.a+"/lock", "set_lock(fcntl.LOCK_EX, 2)", `
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
output = os.open(sys.argv[1] + ".mapped", os.O_RDWR | os.O_CREAT)
os.ftruncate(output, 16)
address = libc.mmap(None, 16, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, output, ctypes.c_long(0))
os.close(output)
ctypes.memmove(address, os.urandom(16), 16)
send_line("stored")
signal.pause()`)
	writer := startSQLiteProgram(t, f, `
connection = connect_database(local)
connection.executescript("PRAGMA journal_mode = TRUNCATE; PRAGMA synchronous = NORMAL;"
    "CREATE TABLE t (v); INSERT INTO t VALUES (1), (2), (3)")
send_line("connected")
wait_for_resume()
cursor = connection.execute("SELECT v FROM t")  # It keeps the journal open.
connection.execute("INSERT INTO t VALUES (4)")
send_line("committed")
wait_for_resume()
`)
	writer.requireLine("connected")
	pid := startSuccessor(t, f, syscall.SIGTERM)
	defer func() { require.NoError(t, syscall.Kill(pid, syscall.SIGKILL)) }()

	lock := openFile(t, f.b+"/lock", os.O_RDWR)
	job.resumeProgram()
	require.NoError(t, setRangeLock(lock, unix.F_SETLKW, unix.F_WRLCK, 0, 1))
	assert.Equal(t, "newnew", loadFile(t, f.b+"/lock.last")+loadFile(t, f.b+"/lock.first"))

	require.Equal(t, "committed", runJobStep(writer))
	assert.Zero(t, statPath(t, f.b+"/db-journal").Size, "the journal of the committed transaction")

	require.Equal(t, "written", runJobStep(killed))
	require.Equal(t, "stored", runJobStep(mapper))
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleStorage)))
	require.NoError(t, killed.command.Process.Kill())
	require.NoError(t, mapper.command.Process.Kill())
	// An F_SETLK would wait 10 s for the exiting holder, which leaves little time before the deadline.
	const readUnderLock = `
fcntl.lockf(os.open("lock", os.O_RDWR), fcntl.LOCK_EX, 1, int(sys.argv[1]))
content = open(sys.argv[2], "rb").read()
send_line((len(content), any(content)))`
	nextWriter := startSteppedProgram(t, f.b, readUnderLock, "1", "lock.killed")
	nextMapper := startSteppedProgram(t, f.b, readUnderLock, "2", "lock.mapped")
	time.Sleep(longOutageDuration)
	f.StartStoppedNodes()
	nextWriter.requireLine("(100000, True)")
	nextMapper.requireLine("(16, True)")
}

func TestUnlockWaitsForSavesOfKilledDescendants(t *testing.T) {
	const unlockTimeout = 3 * time.Second
	const killWriterAndUnlock = `
import select
pipe_reader, pipe_writer = os.pipe()
child = os.fork()
if child == 0:
    os.close(descriptor)
    if is_grandchild and os.fork():
        os._exit(0)
    os.write(os.open("%s.%d" % (sys.argv[1], os.getpid()), os.O_WRONLY | os.O_CREAT), os.urandom(100000))
    os.write(pipe_writer, b"%d" % os.getpid())
    signal.pause()
writer = os.pidfd_open(int(os.read(pipe_reader, 20)))
if is_grandchild:
    os.waitpid(child, 0)
send_line("written")
wait_for_resume()
signal.pidfd_send_signal(writer, signal.SIGKILL)
send_line("killed")
select.select([writer], [], [])
fcntl.lockf(descriptor, fcntl.LOCK_UN)
signal.pause()`
	requireRoot(t)
	f := newFixture(t, testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 2}))
	a, b := f.getPaths("lock")
	saveFile(t, a, "")
	parent := startRecordProgram(t, "/", a, "set_lock(fcntl.LOCK_EX, 0); is_grandchild = False", killWriterAndUnlock)
	pid := startSuccessor(t, f, syscall.SIGTERM)
	defer func() { require.NoError(t, syscall.Kill(pid, syscall.SIGKILL)) }()
	grandparent := startRecordProgram(t, "/", a, "set_lock(fcntl.LOCK_EX, 1); is_grandchild = True",
		killWriterAndUnlock)
	require.Equal(t, "written", runJobStep(parent))
	require.Equal(t, "written", runJobStep(grandparent))
	lock := openFile(t, b, os.O_RDWR)
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleStorage)))
	isUnlockedEarly := func(holder *steppedProgram, offset int64) bool {
		require.Equal(t, "killed", runJobStep(holder))
		for start := time.Now(); time.Since(start) < unlockTimeout; time.Sleep(10 * time.Millisecond) {
			err := setRangeLock(lock, unix.F_SETLK, unix.F_WRLCK, offset, 1)
			if err == nil {
				return true
			}
			require.ErrorIs(t, err, unix.EAGAIN)
		}
		return false
	}
	assert.False(t, isUnlockedEarly(parent, 0), "an unlock in a stopping mount precedes the save of a killed child")
	assert.False(t, isUnlockedEarly(grandparent, 1), "an unlock precedes the save of a killed grandchild")
	f.StartStoppedNodes()
}
