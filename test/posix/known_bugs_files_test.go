package posix

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestKnownBugsOfOpenFiles(t *testing.T) {
	requireRoot(t)
	runCases(t, testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 2}),
		testUnlockedLMDBReaderSeesACommitUnderAnyName,
		testOutputOfAnOldVersionIsOlderThanTheInput,
		testLockEndsAtMunmap,
		testOldReadOnlyDescriptorTakesALock,
		testAcceptedStoreIsSavedAfterARemoteShrink,
		testStoreAfterAFailedMsyncIsInHistory,
		testUnprivilegedMountReportsNoCloseOfAnOpenWriter,
		testAtimeSurvivesTheKillOfItsMount,
		testRestartDividesTheMemoryLimit,
		testFenceEndsAtTheCloseOfTheLockedDescriptor,
	)
}

func testUnlockedLMDBReaderSeesACommitUnderAnyName(t *testing.T, f fixture) {
	requirePrograms(t, "mdb_load")
	runShell(t, f.a, commitLMDBValue, "first", "-n", "samples")
	reader := startLMDBUser(t, f.a, "samples", lmdbNoSubdirectory|lmdbReadOnly|lmdbNoLock)
	require.Equal(t, "first", runJobStep(reader))
	runShell(t, f.a, commitLMDBValue, "second", "-n", "samples")
	expectOutcome(t, "read-only-lmdb", "second", "first", runJobStep(reader))
}

func testOutputOfAnOldVersionIsOlderThanTheInput(t *testing.T, f fixture) {
	a, b := f.getPaths("input")
	saveFile(t, a, "old")
	input := openFile(t, b, os.O_RDONLY)
	saveFile(t, a, "new")
	saveFile(t, f.b+"/output", readWholeFile(t, input))
	inputTime, outputTime := statPath(t, a).Mtim, statPath(t, f.a+"/output").Mtim
	knownbug.ExpectFailure(t, "prompt-save-mtime",
		loadFile(t, f.a+"/output") == "old" && outputTime.Nano() >= inputTime.Nano(),
		"an output of the previous version counts as up to date")
}

// The pause of the holder's mount delays the kernel's asynchronous RELEASE.
func testLockEndsAtMunmap(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "saved")
	holder := startSteppedProgram(t, "/", `
libc, descriptor = ctypes.CDLL(None), os.open(sys.argv[1], os.O_RDONLY)
libc.mmap.restype = ctypes.c_void_p
fcntl.flock(descriptor, fcntl.LOCK_SH)
address = libc.mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
os.close(descriptor)
send_line("mapped")
wait_for_resume()
send_line(libc.munmap(ctypes.c_void_p(address), 1))
signal.pause()`, a)
	holder.requireLine("mapped")
	file := openFile(t, b, os.O_RDONLY)
	require.ErrorIs(t, tryFlock(file, unix.LOCK_EX), unix.EAGAIN)
	runWhilePaused(t, f, 0, func() {
		require.Equal(t, "0", runJobStep(holder))
		expectOutcome(t, "ended-lock", "success", "EAGAIN", formatError(tryFlock(file, unix.LOCK_EX)))
	})
	waitUntil(t, "the lock has ended", func() bool { return tryFlock(file, unix.LOCK_EX) == nil })
}

func testOldReadOnlyDescriptorTakesALock(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "old")
	reader := openFile(t, a, os.O_RDONLY)
	startSteppedProgram(t, f.a, `reader = open("file"); send_line(reader.read()); signal.pause()`).requireLine("old")
	saveFile(t, b, "new")
	expectOutcome(t, "lock-of-old-descriptor", "success", "ESTALE", formatError(tryFlock(reader, unix.LOCK_SH)))
}

func testAcceptedStoreIsSavedAfterARemoteShrink(t *testing.T, f fixture) {
	a, b := f.createProject(t)
	saveFile(t, a+"/table", makeRandomContent(7*mebibyte))
	job := startSteppedProgram(t, a, `
mapping = mmap.mmap(os.open("table", os.O_RDWR), 0)
send_line(len(mapping[:]))
wait_for_resume()
mapping[:] = bytes([1]) * len(mapping)
try:
    send_line(mapping.flush())
except OSError as error:
    send_line(error.strerror)`)
	job.requireLine(strconv.Itoa(7 * mebibyte))
	saveFile(t, b+"/table", "small")
	saveFile(t, b+"/other", makeRandomContent(8*mebibyte))
	expectOutcome(t, "shrunk-mapping-quota", "None", "Disk quota exceeded", runJobStep(job))
}

func testStoreAfterAFailedMsyncIsInHistory(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, strings.Repeat(".", 2*os.Getpagesize()))
	job := startSteppedProgram(t, f.a, `
descriptor = os.open("file", os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
def report_result(call):
    try:
        send_line(call())
    except OSError as error:
        send_line(error.strerror)
mapping[0] = ord("A")
send_line("stored")
wait_for_resume()
report_result(mapping.flush)
mapping[1] = ord("B")
report_result(mapping.flush)
mapping.close()`)
	job.requireLine("stored")
	writer := openFile(t, b, os.O_WRONLY)
	writeStringAt(t, writer, "W", 0)
	require.NoError(t, writer.Close())
	require.Equal(t, "Input/output error", runJobStep(job))
	job.requireLine("Input/output error")
	job.waitForExit()
	require.Equal(t, "W.", loadFile(t, a)[:2])
	expectOutcome(t, "store-after-failed-msync", "AB", "A.", loadUnpublishedRevision(t, f)[:2])
}

func testAtimeSurvivesTheKillOfItsMount(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "saved")
	isLost := false
	// A periodic report between the read and the kill hides the symptom.
	for round := 0; round < repetitionCount && !isLost; round++ {
		setOldTimes(t, b)
		loadFile(t, a)
		require.False(t, hasOldAccessTime(t, a))
		restartMount(t, f, f.getMountNode(0), unix.SIGKILL)
		isLost = hasOldAccessTime(t, a)
	}
	knownbug.ExpectFailure(t, "unreported-atime", isLost, "the atime of a read is lost with its mount")
}

func testFenceEndsAtTheCloseOfTheLockedDescriptor(t *testing.T, f fixture) {
	holder := startLockFileJob(t, f, "file",
		`fcntl.flock(lock, fcntl.LOCK_EX); other = os.open(path + ".lock", os.O_RDWR)`)
	startSuccessor(t, f, unix.SIGKILL)
	for range 2 {
		require.Equal(t, "refused", runJobStep(holder))
	}
	expectOutcome(t, "lost-lock-other-descriptor", "saved", "refused", runJobStep(holder))
}

// A mount in a user namespace cannot use fanotify, like that of a user other than root.
func testUnprivilegedMountReportsNoCloseOfAnOpenWriter(t *testing.T, f fixture) {
	saveFile(t, f.a+"/file", "first")
	output := runShell(t, t.TempDir(), `unshare --user --map-root-user --mount bash -euc "$@"`, `
		mkdir mounted; "$0" mount --config "$1" --subdirectory "$2" mounted &
		trap 'kill -INT $!; wait' EXIT
		until [[ -e mounted/file ]]; do kill -0 $!; sleep 0.05; done
		python3 -Ic "$3" mounted/file`, f.Executable, f.GetAdminConfigPath(), f.getNamespacePath(""), `
import ctypes, mmap, os, select, sys
IN_CLOSE_WRITE, libc, path = 8, ctypes.CDLL(None), sys.argv[1]
reader = os.open(path, os.O_RDONLY)
mapping = mmap.mmap(reader, 0, prot=mmap.PROT_READ)
assert mapping[:] == b"first"
watcher = libc.inotify_init()
assert libc.inotify_add_watch(watcher, path.encode(), IN_CLOSE_WRITE) >= 0
os.write(os.open(path, os.O_WRONLY | os.O_APPEND), b"next")
assert os.pread(reader, 100, 0) == b"firstnext"
print("event" if select.select([watcher], [], [], 30)[0] else "no event", end="")`)
	expectOutcome(t, "reads-9", "no event", "event", output)
}

// TestReloadsDivideTheMemoryLimit has the log line of a division.
func testRestartDividesTheMemoryLimit(t *testing.T, f fixture) {
	file := openFile(t, f.a+"/file", os.O_WRONLY|os.O_CREATE)
	pid := startSuccessor(t, f, unix.SIGTERM)
	time.Sleep(blockedCallDuration)
	require.False(t, hasMountExited(pid))
	isDivided := strings.Contains(loadFile(t, f.GetLogPath(f.getMountNode(0))), `"process_count":2`)
	knownbug.ExpectFailure(t, "restart-memory-limit", !isDivided, "both processes of a mount apply the whole limit")
	require.NoError(t, file.Close())
	waitUntil(t, "the stopping process has exited", func() bool { return hasMountExited(pid) })
}
