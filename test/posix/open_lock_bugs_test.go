package posix

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// TestOpenLockBugs shows the bugs of locks for which the kernel gives a mount too little information.
func TestOpenLockBugs(t *testing.T) {
	runCases(t, startClusterWithShortSessions(t).Cluster,
		testDirectoryLockExcludesAnotherMount,
		testLostLockFencesExactlyTheDescendantsOfItsHolder,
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
	orphan := startSteppedProgram(t, f.a, createDirectory+`
PR_SET_CHILD_SUBREAPER = 36
assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
subreaper = os.getpid()
if os.fork() == 0:
    fcntl.flock(os.open("lock", os.O_RDWR | os.O_CREAT), fcntl.LOCK_EX)
    if os.fork() == 0:
        if os.fork() == 0:
            while os.getppid() != subreaper:
                time.sleep(0.01)
            create_directory("orphan")
        os._exit(0)
signal.pause()
`)
	orphan.requireLine("started")
	unrelated.resumeProgram()
	unrelated.requireLine("started")
	runWhilePaused(t, f, 0, func() {
		require.NoError(t, unix.Flock(int(openFile(t, f.b+"/lock", os.O_RDWR).Fd()), unix.LOCK_EX))
	})
	orphanResult, unrelatedResult := runJobStep(orphan), runJobStep(unrelated)
	require.Subset(t, []string{"created", "Input/output error"}, []string{orphanResult, unrelatedResult})
	knownbug.ExpectFailure(t, "lost-lock-orphans", orphanResult == "created",
		"an orphan of the holder that a subreaper has adopted is not fenced")
	knownbug.ExpectFailure(t, "lost-lock-orphans", unrelatedResult != "created",
		"an unrelated process with a new Unix session is fenced")
}
