package posix

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// TestDelayedSavesOfKilledWriters kills jobs during a storage outage. Another mount then saves a hole, which needs no
// storage node.
func TestDelayedSavesOfKilledWriters(t *testing.T) {
	runCases(t, startCluster(t),
		testDelayedAppendKeepsARewrite,
		testDelayedLockedSaveKeepsARewrite,
		testKillOfALockHolderRenewsNoDelayedSave,
		testDelayedAppendFollowsOtherAppends,
		testDelayedSaveBesideIdleDescriptorKeepsARewrite,
		testDelayedSaveFailsALivingWriterOfItsWorkingCopy,
		testDelayedAppendAfterAnExtensionIsInHistory,
		testLockOnAnotherMountEndsAfterDelayedSave,
	)
}

func startUnsavedWriter(t *testing.T, f fixture, flags, lockCall string) *steppedProgram {
	saveFile(t, f.a+"/file", "")
	job := startSteppedProgram(t, f.a, `
output = os.open("file", os.O_WRONLY | `+flags+`)
`+lockCall+`
os.write(output, sys.argv[1].encode())
send_line("written")
wait_for_resume()`, t.Name())
	job.requireLine("written")
	return job
}

// requireSaveIsDropped kills job, rewrites its file on another mount, and calls beforeResume.
func requireSaveIsDropped(t *testing.T, f fixture, job *steppedProgram, beforeResume func()) {
	require.Equal(t, "\x00\x00\x00", loadAfterDelayedSave(t, f, job, beforeResume))
}

// loadAfterDelayedSave kills job, resizes its file to 3 bytes on another mount, and calls beforeResume. It returns the
// content after the delayed save.
func loadAfterDelayedSave(t *testing.T, f fixture, job *steppedProgram, beforeResume func()) string {
	const metric = "vulcan_client_discarded_saves_total"
	discardedCount, resumeStorage := f.readMetric(t, 0, metric), f.pauseStorageNodes(t)
	job.killProcess()
	require.NoError(t, os.Truncate(f.b+"/file", 3))
	beforeResume()
	resumeStorage()
	waitUntil(t, "the delayed save has ended", func() bool {
		return f.readMetric(t, 0, metric) > discardedCount || statPath(t, f.b+"/file").Size != 3
	})
	return loadFile(t, f.b+"/file")
}

func testDelayedAppendKeepsARewrite(t *testing.T, f fixture) {
	requireSaveIsDropped(t, f, startUnsavedWriter(t, f, "os.O_APPEND", ""), func() {})
}

func testDelayedLockedSaveKeepsARewrite(t *testing.T, f fixture) {
	requireSaveIsDropped(t, f, startUnsavedWriter(t, f, "0", "fcntl.lockf(output, fcntl.LOCK_EX)"), func() {})
}

func testKillOfALockHolderRenewsNoDelayedSave(t *testing.T, f fixture) {
	holder := startSteppedProgram(t, f.a, `
fcntl.flock(os.open("lock", os.O_RDONLY | os.O_CREAT), fcntl.LOCK_SH)
send_line("locked")
wait_for_resume()`)
	holder.requireLine("locked")
	requireSaveIsDropped(t, f, startUnsavedWriter(t, f, "0", ""), func() {
		require.EqualValues(t, 3, statPath(t, f.a+"/file").Size)
		holder.killProcess()
	})
}

func testDelayedAppendFollowsOtherAppends(t *testing.T, f fixture) {
	job := startUnsavedWriter(t, f, "os.O_APPEND", "")
	appendToFile(t, f.b+"/file", "other;")
	time.AfterFunc(blockedCallDuration, f.pauseStorageNodes(t))
	job.killProcess()
	require.Equal(t, "other;"+t.Name(), loadFile(t, f.b+"/file"))
}

func testDelayedSaveBesideIdleDescriptorKeepsARewrite(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "")
	idle := openFile(t, a, os.O_RDWR)
	requireProcessLock(t, idle, unix.F_WRLCK, 0, 0)
	requireProcessLock(t, idle, unix.F_UNLCK, 0, 0)
	requireSaveIsDropped(t, f, startUnsavedWriter(t, f, "0", "fcntl.lockf(output, fcntl.LOCK_EX)"), func() {})
	waitUntil(t, "the lock is granted", func() bool {
		return setRangeLock(idle, unix.F_SETLK, unix.F_WRLCK, 0, 0) == nil
	})
	content, err := io.ReadAll(idle)
	require.NoError(t, err)
	require.Equal(t, "\x00\x00\x00", string(content))
	_, err = idle.WriteString("idle")
	require.NoError(t, err)
	require.NoError(t, idle.Close())
	require.Equal(t, "\x00\x00\x00idle", loadFile(t, b))
}

func testDelayedSaveFailsALivingWriterOfItsWorkingCopy(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	job := startUnsavedWriter(t, f, "0", "fcntl.lockf(output, fcntl.LOCK_EX, len(sys.argv[1]))")
	living, offset := openFile(t, a, os.O_RDWR), int64(len(t.Name()))
	requireProcessLock(t, living, unix.F_WRLCK, offset, 0)
	resumeStorage := f.pauseStorageNodes(t)
	_, err := living.WriteAt([]byte("living"), offset)
	require.NoError(t, err)
	job.killProcess()
	require.NoError(t, os.Truncate(b, 3))
	resumeStorage()
	require.ErrorIs(t, living.Close(), unix.EIO)
	require.Equal(t, "\x00\x00\x00", loadFile(t, b))
	require.Equal(t, t.Name()+"living", loadUnpublishedRevision(t, f))
}

func testDelayedAppendAfterAnExtensionIsInHistory(t *testing.T, f fixture) {
	const extended = "\x00\x00\x00"
	job := startUnsavedWriter(t, f, "os.O_APPEND", `os.write(output, b"\0"); os.fsync(output)`)
	content := loadAfterDelayedSave(t, f, job, func() {})
	require.Equal(t, extended, content)
	require.Equal(t, "\x00"+t.Name(), loadUnpublishedRevision(t, f))
}

func testLockOnAnotherMountEndsAfterDelayedSave(t *testing.T, f fixture) {
	const lockThroughB = `(os.open("%s/lock", os.O_RDWR), fcntl.LOCK_EX)`
	// The wrapper has exited when its child begins to save.
	const startChild = `
if os.fork():
    signal.pause()
os.closerange(output + 1, 100)`
	saveFile(t, f.b+"/lock", "")
	for _, lockCall := range []string{
		"fcntl.lockf" + lockThroughB, "fcntl.flock" + lockThroughB, "fcntl.flock" + lockThroughB + startChild,
	} {
		job := startUnsavedWriter(t, f, "0", fmt.Sprintf(lockCall, f.b))
		next := startSteppedProgram(t, f.b, `
lock = os.open("lock", os.O_RDWR)
fcntl.lockf(lock, fcntl.LOCK_EX)
fcntl.flock(lock, fcntl.LOCK_EX)
send_line(str(os.stat("file").st_size))`)
		resumeStorage := f.pauseStorageNodes(t)
		require.NoError(t, unix.Kill(-job.command.Process.Pid, unix.SIGKILL))
		time.Sleep(2 * blockedCallDuration)
		probe := openFile(t, f.a+"/lock", os.O_RDWR)
		if strings.HasPrefix(lockCall, "fcntl.lockf") {
			require.ErrorIs(t, setRangeLock(probe, unix.F_SETLK, unix.F_WRLCK, 0, 0), unix.EAGAIN)
		} else {
			require.ErrorIs(t, tryFlock(probe, unix.LOCK_EX), unix.EAGAIN)
		}
		require.NoError(t, probe.Close())
		next.requireNoLine()
		resumeStorage()
		next.requireLine(fmt.Sprint(len(t.Name())))
		next.waitForExit()
	}
}
