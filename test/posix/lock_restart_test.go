package posix

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// startSuccessor sends signal to the first mount and starts another at its path. It returns the first one's process id.
func startSuccessor(t *testing.T, f fixture, signal syscall.Signal) int {
	node := f.getMountNode(0)
	pid, err := f.GetPID(node)
	require.NoError(t, err)
	require.NoError(t, f.SignalNode(node, signal))
	waitUntil(t, "the mount refuses paths", func() bool { return unix.Access(f.a, unix.F_OK) == unix.ENOTCONN })
	require.NoError(t, os.Remove(filepath.Join(f.Directory, "run", node.Name+".pid")))
	require.NoError(t, f.StartNode(node))
	waitUntil(t, "the successor serves", func() bool { return unix.Access(f.a, unix.F_OK) == nil })
	return pid
}

// startLockFileJob starts a job that locks name.lock with lockCall, and overwrites name at each resume. It closes
// the lock before its third write.
func startLockFileJob(t *testing.T, f fixture, name, lockCall string) *steppedProgram {
	job := startSteppedProgram(t, "/", `
path = sys.argv[1]
lock = os.open(path + ".lock", os.O_RDWR | os.O_CREAT)
exec(sys.argv[2])
send_line("locked")
for index in range(3):
    wait_for_resume()
    if index == 2:
        os.closerange(lock, lock + 1)
    try:
        with open(path + ".new", "w") as output:
            output.write("job")
        os.rename(path + ".new", path)
        send_line("saved")
    except OSError as error:
        send_line("refused" if error.strerror == "Input/output error" else error)
`, f.a+"/"+name, lockCall)
	job.requireLine("locked")
	return job
}

func runJobStep(job *steppedProgram) string {
	job.resumeProgram()
	return job.readLine()
}

func TestSuccessorOfAKilledMountFencesItsLockHolders(t *testing.T) {
	requireRoot(t)
	f := startClusterWithShortSessions(t)
	holder := startLockFileJob(t, f, "held", `fcntl.flock(lock, fcntl.LOCK_EX); reader = open(path + ".lock")`)
	former := startLockFileJob(t, f, "released", "fcntl.flock(lock, fcntl.LOCK_EX); fcntl.flock(lock, fcntl.LOCK_UN)")
	for range 2 {
		startSuccessor(t, f, syscall.SIGKILL)
	}
	require.NoError(t, unix.Flock(int(openFile(t, f.b+"/held.lock", os.O_RDWR).Fd()), unix.LOCK_EX))
	saveFile(t, f.b+"/held", "next holder")
	for range 2 {
		require.Equal(t, "refused", runJobStep(holder))
	}
	require.Equal(t, "next holder", loadFile(t, f.b+"/held"))
	require.Equal(t, "saved", runJobStep(former))
	require.Equal(t, "saved", runJobStep(holder), "after the close of the lock")
}

func TestSuccessorOfAStoppingMountFencesOnlyLostLocks(t *testing.T) {
	requireRoot(t)
	f := newFixture(t, testcluster.Start(t, testcluster.Options{
		StorageCount: 3, MountCount: 2,
		Configure: func(_ localcluster.Node, file *config.File) {
			file.Meta.SessionTimeout.Duration, file.Mount.PeerAddress = 12*time.Second, ""
		},
	}))
	holder := startLockFileJob(t, f, "file", "fcntl.flock(lock, fcntl.LOCK_EX)")
	recordHolder := startLockFileJob(t, f, "record", "fcntl.lockf(lock, fcntl.LOCK_EX, 1)")
	pid := startSuccessor(t, f, syscall.SIGTERM)
	require.Equal(t, "saved", runJobStep(holder))
	require.Equal(t, "saved", runJobStep(recordHolder))

	require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
	defer func() { require.NoError(t, syscall.Kill(pid, syscall.SIGKILL)) }()
	require.NoError(t, unix.Flock(int(openFile(t, f.b+"/file.lock", os.O_RDWR).Fd()), unix.LOCK_EX))
	requireProcessLock(t, openFile(t, f.b+"/record.lock", os.O_RDWR), unix.F_WRLCK, 0, 1)
	require.Equal(t, "refused", runJobStep(holder))
	require.Equal(t, "refused", runJobStep(recordHolder))
}
