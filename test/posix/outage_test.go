package posix

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// TestOutages checks outages that outlast client.timeout. The writers are separate
// processes, because a fork of the test would flush its descriptors and wait too.
func TestOutages(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{
		StorageCount: 3,
		MountCount:   2,
		Configure: func(node localcluster.Node, file *config.File) {
			if node.Role == localcluster.RoleMount {
				file.Client.Timeout = config.Duration{Duration: 3 * time.Second}
			}
		},
	})
	runCases(t, cluster,
		testReadAndSaveWaitForStorage,
		testAppendWaitsForMetadataAndIsSavedOnce,
		testFatalSignalEndsBlockedCalls,
		testSaveOfKilledWriterKeepsNewerVersion,
		testReaderOpenOfALogEndsWithinTheTimeout,
		testDatabaseLockSucceedsAfterATimeout,
		testWaitForAnEndedMappingEndsWithinTheTimeout,
	)
}

func testReadAndSaveWaitForStorage(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "previous")
	reader, writer := openFile(t, b, os.O_RDONLY), startAppender(t, a)
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleStorage)))
	writer.beginClose(t)
	var loaded []byte
	var calls errgroup.Group
	calls.Go(func() (err error) {
		loaded, err = io.ReadAll(reader)
		return err
	})
	waitUntil(t, "the put and the get have timed out", func() bool {
		const metric = "vulcan_client_outage_retries_total"
		return f.readMetric(t, 0, metric) > 0 && f.readMetric(t, 1, metric) > 0
	})
	require.EqualValues(t, len("previous"), statPath(t, b).Size)
	f.StartStoppedNodes()
	require.NoError(t, calls.Wait())
	require.Equal(t, "previous", string(loaded[:len("previous")]))
	require.NoError(t, writer.Wait())
	require.Equal(t, "previous+appended", loadFile(t, b))
}

func testAppendWaitsForMetadataAndIsSavedOnce(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "previous")
	writer := startAppender(t, a)
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleMeta)))
	writer.beginClose(t)
	time.Sleep(lease.DefaultDuration) // Until then a lease may answer the stat.
	for range 2 {                     // Together these outlast the first timeout of the commit.
		require.ErrorIs(t, unix.Stat(a, new(unix.Stat_t)), unix.EIO)
	}
	f.StartStoppedNodes()
	require.NoError(t, writer.Wait())
	require.Equal(t, "previous+appended", loadFile(t, b))
}

func testFatalSignalEndsBlockedCalls(t *testing.T, f fixture) {
	const metric = "vulcan_client_outage_retries_total"
	a, b := f.getPaths("file")
	saveFile(t, a, "uncached")
	closing, idle := startAppender(t, a), startAppender(t, a)
	discardedCount := f.readMetric(t, 0, "vulcan_client_discarded_saves_total")
	retryCounts := []int{f.readMetric(t, 0, metric), f.readMetric(t, 1, metric)}
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleStorage)))
	closing.beginClose(t)
	reader := exec.CommandContext(t.Context(), "cat", b)
	require.NoError(t, reader.Start())
	waitUntil(t, "the close and the read are blocked", func() bool {
		return f.readMetric(t, 0, metric) > retryCounts[0] && f.readMetric(t, 1, metric) > retryCounts[1]
	})
	// The idle writer blocks only after the signal, when the kernel closes its descriptors.
	for _, command := range []*exec.Cmd{closing.Cmd, idle.Cmd, reader} {
		require.NoError(t, command.Process.Signal(unix.SIGTERM))
		result := make(chan error, 1)
		go func() { result <- command.Wait() }()
		waitUntil(t, "the process has exited", func() bool { return len(result) > 0 })
		require.ErrorContains(t, <-result, "terminated")
	}
	f.StartStoppedNodes()
	waitUntil(t, "the accepted bytes are in history", func() bool {
		return f.readMetric(t, 0, "vulcan_client_discarded_saves_total") > discardedCount
	})
	require.Equal(t, "uncached", loadFile(t, a))
}

func testSaveOfKilledWriterKeepsNewerVersion(t *testing.T, f fixture) {
	restartedA, restartedB := f.getPaths("restarted")
	untouchedA, untouchedB := f.getPaths("file")
	const metric = "vulcan_client_discarded_saves_total"
	discardedCount := f.readMetric(t, 0, metric)
	writers := []appender{startWriter(t, ">", restartedA), startWriter(t, ">", untouchedA)}
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleStorage)))
	for _, writer := range writers {
		require.NoError(t, writer.Process.Kill())
		require.ErrorContains(t, writer.Wait(), "killed")
	}
	// A version that consists of a hole needs no storage node.
	require.NoError(t, os.Truncate(restartedB, 3))
	f.StartStoppedNodes()
	require.Equal(t, "+appended", loadUnpublishedRevision(t, f))
	require.Empty(t, loadFile(t, untouchedB))
	waitUntil(t, "the other save has ended", func() bool { return f.readMetric(t, 0, metric) > discardedCount+1 })
	require.Equal(t, "\x00\x00\x00", loadFile(t, restartedA))
	require.Equal(t, "\x00\x00\x00", loadFile(t, restartedB))
}

// appender is a process that has appended to a file, and keeps it open until its
// input ends. Like many programs, it ignores the result of close.
type appender struct {
	*exec.Cmd
	input io.Closer
}

func startAppender(t *testing.T, path string) appender { return startWriter(t, ">>", path) }

// startWriter is startAppender with any mode of perl's open.
func startWriter(t *testing.T, mode, path string) appender {
	requirePrograms(t, "perl")
	const script = `open(my $file, $ARGV[1], $ARGV[0]) or die; syswrite($file, "+appended") or die; ` +
		`close(STDOUT); <STDIN>`
	command := exec.CommandContext(t.Context(), "perl", "-e", script, path, mode)
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = io.ReadAll(output)
	require.NoError(t, err)
	return appender{command, input}
}

func (a appender) beginClose(t *testing.T) { require.NoError(t, a.input.Close()) }

func testDatabaseLockSucceedsAfterATimeout(t *testing.T, f fixture) {
	saveFile(t, f.a+"/records", "TDB file\n"+string(make([]byte, kibibyte)))
	user := startSteppedProgram(t, f.a, `
database = os.open("records", os.O_RDWR)
fcntl.flock(database, fcntl.LOCK_SH)
send_line("opened")
while True:
    wait_for_resume()
    try:
        fcntl.lockf(database, fcntl.LOCK_EX | fcntl.LOCK_NB, 1)
        send_line("locked")
    except OSError as error:
        send_line(error.strerror)`)
	user.requireLine("opened")
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleMeta)))
	require.Equal(t, "Input/output error", runJobStep(user))
	f.StartStoppedNodes()
	var result string
	waitUntil(t, "the shard answers", func() bool {
		result = runJobStep(user)
		return result != "Input/output error"
	})
	require.Equal(t, "locked", result)
	remote := openFile(t, f.b+"/records", unix.O_RDWR)
	require.ErrorIs(t, setRangeLock(remote, unix.F_SETLK, unix.F_WRLCK, 1, 1), unix.ENOLCK)
}

func testWaitForAnEndedMappingEndsWithinTheTimeout(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, makeRandomContent(len(t.Name())))
	job := startUnsavedMapper(t, f, "os.close(output)")
	resumeStorage := f.pauseStorageNodes(t)
	defer time.AfterFunc(waitTimeout, resumeStorage).Stop()
	job.resumeProgram()
	job.waitForExit()
	// Until the kernel's RELEASE has arrived, a call returns the saved version.
	waitUntil(t, "a stat on each mount fails with EIO", func() bool {
		remoteResult := make(chan error)
		go func() { remoteResult <- unix.Stat(b, new(unix.Stat_t)) }()
		localErr, remoteErr := unix.Stat(a, new(unix.Stat_t)), <-remoteResult
		return errors.Is(localErr, unix.EIO) && errors.Is(remoteErr, unix.EIO)
	})
	resumeStorage()
	waitUntil(t, "the mapping is saved", func() bool {
		content, err := os.ReadFile(b)
		return err == nil && string(content) == t.Name()
	})
}
