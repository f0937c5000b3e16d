package posix

import (
	"io"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// longOutageDuration exceeds the time for which a lookup waits for the save of a killed process.
const longOutageDuration = 7 * time.Second

// TestResumedJob continues the output of a killed job whose appends an outage has delayed.
func TestResumedJob(t *testing.T) {
	runCases(t, startCluster(t),
		testResumedAppenderCountsTheDelayedBytes,
		testRemoteStatCountsTheDelayedBytes,
		testRemoteAppenderWaitsForTheDelayedBytes,
		testRemoteExtensionFollowsTheDelayedBytes,
		testRemoteReaderWaitsForTheDelayedBytes,
		testAppenderThatMissedTheDelayedBytesDropsThem,
		testAppenderThatMissedADelayedRewriteDropsIt,
		testStatWaitsForASecondDelayedAppend,
		testKillDuringAChangeOfLeaderAnnouncesTheAppend,
		testStatOutlastsALongOutage,
		testStatCountsADelayedRewrite,
		testLocalOpenCountsADelayedRewrite,
		testStatOfABindMountCountsTheDelayedBytes,
		testDelayedBytesLandBetweenFstatAndOpen,
	)
}

func killAppenderDuringOutage(t *testing.T, f fixture) (resumeStorage func()) {
	job := startUnsavedWriter(t, f, "os.O_APPEND", "")
	resumeStorage = f.pauseStorageNodes(t)
	job.killProcess()
	return resumeStorage
}

// killWriterDuringOutage kills a job that has written 100 bytes to the existing file through an open with flags.
func killWriterDuringOutage(t *testing.T, f fixture, flags string) (resumeStorage func()) {
	job := startSteppedProgram(t, f.a, `
os.write(os.open("file", os.O_WRONLY | `+flags+`), os.urandom(100))
send_line("written")
signal.pause()`)
	job.requireLine("written")
	resumeStorage = f.pauseStorageNodes(t)
	job.killProcess()
	return resumeStorage
}

// readSizeWithoutDelayedBytes returns the size in the reply to a lookup of path, which waits for only 5 s.
func readSizeWithoutDelayedBytes(t *testing.T, path string) int64 {
	var status unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status))
	return int64(status.Size)
}

func testResumedAppenderCountsTheDelayedBytes(t *testing.T, f fixture) {
	time.AfterFunc(blockedCallDuration, killAppenderDuringOutage(t, f))
	require.EqualValues(t, len(t.Name()), statFile(t, openFile(t, f.a+"/file", os.O_WRONLY|os.O_APPEND)).Size)
}

func testRemoteStatCountsTheDelayedBytes(t *testing.T, f fixture) {
	time.AfterFunc(blockedCallDuration/2, killAppenderDuringOutage(t, f))
	require.EqualValues(t, len(t.Name()), statPath(t, f.b+"/file").Size)
}

func testRemoteAppenderWaitsForTheDelayedBytes(t *testing.T, f fixture) {
	time.AfterFunc(longOutageDuration, killAppenderDuringOutage(t, f))
	require.EqualValues(t, len(t.Name()), statFile(t, openFile(t, f.b+"/file", os.O_WRONLY|os.O_APPEND)).Size)
}

func testRemoteExtensionFollowsTheDelayedBytes(t *testing.T, f fixture) {
	time.AfterFunc(longOutageDuration, killAppenderDuringOutage(t, f))
	output := openFile(t, f.b+"/file", os.O_RDWR)
	size, err := output.Seek(0, io.SeekEnd)
	require.NoError(t, err)
	require.NoError(t, output.Truncate(size+1))
	require.NoError(t, output.Close())
	require.Equal(t, t.Name()+"\x00", loadFile(t, f.b+"/file"))
}

func testRemoteReaderWaitsForTheDelayedBytes(t *testing.T, f fixture) {
	time.AfterFunc(longOutageDuration, killAppenderDuringOutage(t, f))
	statPath(t, f.b+"/file")
	require.Equal(t, t.Name(), loadFile(t, f.b+"/file"))
}

func testAppenderThatMissedADelayedRewriteDropsIt(t *testing.T, f fixture) {
	const metric = "vulcan_client_discarded_saves_total"
	job, b := startUnsavedWriter(t, f, "os.O_TRUNC", ""), f.b+"/file"
	discardedCount, resumeStorage := f.readMetric(t, 0, metric), f.pauseStorageNodes(t)
	job.killProcess()
	offset := readSizeWithoutDelayedBytes(t, b)
	output := openFile(t, b, os.O_WRONLY|os.O_APPEND)
	resumeStorage()
	waitUntil(t, "the delayed save has ended", func() bool {
		return f.readMetric(t, 0, metric) > discardedCount || statPath(t, b).Size != offset
	})
	writeString(t, output, t.Name()[offset:])
	require.NoError(t, output.Close())
	require.Equal(t, t.Name(), loadFile(t, b))
}

func testAppenderThatMissedTheDelayedBytesDropsThem(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	resumeStorage := killAppenderDuringOutage(t, f)
	require.Zero(t, readSizeWithoutDelayedBytes(t, b))
	output := openFile(t, b, os.O_WRONLY|os.O_APPEND)
	resumeStorage()
	require.Empty(t, loadFile(t, a)) // This open waits for the delayed save.
	_, err := output.WriteString(t.Name() + " resumed")
	require.NoError(t, err)
	require.NoError(t, output.Close())
	require.Equal(t, t.Name()+" resumed", loadFile(t, a))
}

func testStatWaitsForASecondDelayedAppend(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	openFile(t, b, os.O_WRONLY|os.O_CREATE) // It keeps that mount's state of the file.
	resumeStorage := killAppenderDuringOutage(t, f)
	require.Zero(t, readSizeWithoutDelayedBytes(t, b))
	resumeStorage()
	require.Equal(t, t.Name(), loadFile(t, a))
	time.AfterFunc(blockedCallDuration/2, killWriterDuringOutage(t, f, "os.O_APPEND"))
	require.EqualValues(t, len(t.Name())+100, statPath(t, b).Size)
}

func pauseMetadataNodes(t *testing.T, f fixture) (resumeMetadata func()) {
	nodes := f.ListNodes(localcluster.RoleMeta)
	resumeMetadata = sync.OnceFunc(func() {
		for _, node := range nodes {
			assert.NoError(t, f.SignalNode(node, syscall.SIGCONT))
		}
	})
	t.Cleanup(resumeMetadata)
	for _, node := range nodes {
		require.NoError(t, f.SignalNode(node, syscall.SIGSTOP))
		waitUntilStopped(t, f, node)
	}
	return resumeMetadata
}

func testKillDuringAChangeOfLeaderAnnouncesTheAppend(t *testing.T, f fixture) {
	job := startUnsavedWriter(t, f, "os.O_APPEND", "")
	resumeStorage, resumeMetadata := f.pauseStorageNodes(t), pauseMetadataNodes(t, f)
	require.NoError(t, job.command.Process.Kill())
	time.Sleep(blockedCallDuration)
	require.False(t, job.hasExited(), "the exit precedes the announcement")
	resumeMetadata()
	waitUntil(t, "the job has exited", job.hasExited)
	time.AfterFunc(blockedCallDuration, resumeStorage)
	require.EqualValues(t, len(t.Name()), statFile(t, openFile(t, f.b+"/file", os.O_WRONLY|os.O_APPEND)).Size)
}

func testStatOutlastsALongOutage(t *testing.T, f fixture) {
	time.AfterFunc(longOutageDuration, killAppenderDuringOutage(t, f))
	require.EqualValues(t, len(t.Name()), statPath(t, f.b+"/file").Size)
}

func testStatCountsADelayedRewrite(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	for _, path := range []string{b, a} {
		saveFile(t, a, "the previous version")
		reader := openFile(t, path, os.O_RDONLY)
		resumeStorage := killWriterDuringOutage(t, f, "os.O_TRUNC")
		require.EqualValues(t, len("the previous version"), statFile(t, reader).Size)
		time.AfterFunc(longOutageDuration, resumeStorage)
		require.EqualValues(t, 100, statPath(t, path).Size, path)
	}
}

func testLocalOpenCountsADelayedRewrite(t *testing.T, f fixture) {
	for _, flags := range []int{os.O_WRONLY | os.O_APPEND, os.O_RDWR, os.O_RDONLY} {
		saveFile(t, f.a+"/file", "the previous version")
		time.AfterFunc(2*blockedCallDuration, killWriterDuringOutage(t, f, "os.O_TRUNC"))
		require.Equal(t, 100, seekFile(t, openFile(t, f.a+"/file", flags), io.SeekEnd), "flags %#x", flags)
	}
}

func testStatOfABindMountCountsTheDelayedBytes(t *testing.T, f fixture) {
	requireRoot(t)
	target := t.TempDir() + "/bound"
	saveFile(t, target, "")
	saveFile(t, f.a+"/file", "")
	require.NoError(t, unix.Mount(f.b+"/file", target, "", unix.MS_BIND, ""))
	defer func() { require.NoError(t, unix.Unmount(target, unix.MNT_DETACH)) }()
	time.AfterFunc(blockedCallDuration, killWriterDuringOutage(t, f, "os.O_APPEND"))
	require.EqualValues(t, 100, statPath(t, target).Size)
}

func testDelayedBytesLandBetweenFstatAndOpen(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	earlier := openFile(t, b, os.O_RDONLY|os.O_CREATE)
	resumeStorage := killAppenderDuringOutage(t, f)
	offset := statFile(t, earlier).Size
	resumeStorage()
	loadFile(t, a)
	appendToFile(t, b, t.Name()[offset:])
	expectOutcome(t, "record-1", t.Name(), t.Name()+t.Name(), loadFile(t, b))
}

func TestDelayedAppendEndsWithItsSession(t *testing.T) {
	f := startClusterWithShortSessions(t)
	a, b := f.getPaths("file")
	resumeStorage := killAppenderDuringOutage(t, f)
	sessionHolder := startSteppedProgram(t, f.a, `
fcntl.flock(os.open("lock", os.O_RDONLY | os.O_CREAT), fcntl.LOCK_EX)
send_line("locked")
signal.pause()`)
	sessionHolder.requireLine("locked")
	var output *os.File
	runWhilePaused(t, f, 0, func() {
		require.NoError(t, syscall.Flock(int(openFile(t, f.b+"/lock", os.O_RDWR).Fd()), syscall.LOCK_EX))
		output = openFile(t, b, os.O_WRONLY|os.O_APPEND)
		require.Zero(t, statFile(t, output).Size)
	})
	resumeStorage()
	require.Empty(t, loadFile(t, a)) // This open waits for the delayed save.
	writeString(t, output, t.Name()+" resumed")
	require.NoError(t, output.Close())
	require.Equal(t, t.Name()+" resumed", loadFile(t, a))
}

func TestLookupsOutlastTheAnnouncementOfAPausedMount(t *testing.T) {
	f := newFixture(t, startCluster(t))
	killAppenderDuringOutage(t, f)
	runWhilePaused(t, f, 0, func() {
		requireSuccessWithinRestartTimeout(t, func() (err error) {
			for count := 0; count < 10 && err == nil; count++ {
				err = unix.Access(f.b+"/file", unix.F_OK)
			}
			return err
		})
	})
}

func TestStatOfADelayedAppendTimesOut(t *testing.T) {
	f := newFixture(t, testcluster.Start(t, testcluster.Options{
		StorageCount: 3, MountCount: 2,
		Configure: func(_ localcluster.Node, file *config.File) { file.Client.Timeout.Duration = longOutageDuration },
	}))
	killAppenderDuringOutage(t, f)
	_, err := os.Stat(f.b + "/file")
	require.ErrorIs(t, err, syscall.EIO)
	require.NoError(t, os.Remove(f.b+"/file"))
}

func TestWaitForAnExpiredAppendDoesNotShortenTheNext(t *testing.T) {
	const clientTimeout = 2 * longOutageDuration
	f := newFixture(t, testcluster.Start(t, testcluster.Options{
		StorageCount: 3, MountCount: 2,
		Configure: func(_ localcluster.Node, file *config.File) {
			file.Client.Timeout.Duration, file.Meta.SessionTimeout.Duration = clientTimeout, 4*time.Second
		},
	}))
	a, b := f.getPaths("file")
	resumeStorage := killAppenderDuringOutage(t, f)
	timeout := time.After(clientTimeout + blockedCallDuration)
	runWhilePaused(t, f, 0, func() { require.Zero(t, statPath(t, b).Size) })
	resumeStorage()
	require.Empty(t, loadFile(t, a))
	<-timeout
	time.AfterFunc(blockedCallDuration, killWriterDuringOutage(t, f, "os.O_APPEND"))
	require.EqualValues(t, 100, statFile(t, openFile(t, b, os.O_WRONLY|os.O_APPEND)).Size)
}
