package posix

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
)

// TestRestartedJob restarts a job on another mount while a storage outage delays the save of its killed mapping.
func TestRestartedJob(t *testing.T) {
	runCases(t, startCluster(t),
		testTruncationSurvivesTheSaveOfAKilledMapping,
		testKilledMappingIsNotSavedAfterAStat,
		testOpenWaitsForTheMappingOfTheSecondRun,
		testStatDoesNotWaitForAKilledWorker,
	)
}

// killMapperDuringOutage leaves the save of a mapping of "file" pending until resumeStorage is called.
func killMapperDuringOutage(t *testing.T, f fixture) (resumeStorage func()) {
	job := startSteppedProgram(t, f.a, mapWithoutDescriptor)
	job.requireLine("stored")
	resumeStorage = f.pauseStorageNodes(t)
	// Before Linux 6.16 the writeback follows the exit, and a reaped process has no exit status.
	require.NoError(t, job.command.Process.Signal(syscall.SIGTERM))
	waitUntil(t, "the job has exited", job.hasExited)
	return resumeStorage
}

// restartTimeout bounds how long a restarted job may wait for the save of its killed predecessor.
const restartTimeout = filedata.CommitTimeout + 5*time.Second

func requireSuccessWithinRestartTimeout(t *testing.T, call func() error) {
	t.Helper()
	result := make(chan error, 1)
	go func() { result <- call() }()
	select {
	case err := <-result:
		require.NoError(t, err)
	case <-time.After(restartTimeout):
		t.Fatalf("the call has not returned after %v", restartTimeout)
	}
}

func requireStatWithinRestartTimeout(t *testing.T, path string) {
	t.Helper()
	requireSuccessWithinRestartTimeout(t, func() error {
		_, err := os.Stat(path)
		return err
	})
}

func testTruncationSurvivesTheSaveOfAKilledMapping(t *testing.T, f fixture) {
	const metric = "vulcan_client_discarded_saves_total"
	_, b := f.getPaths("file")
	discardedCount, resumeStorage := f.readMetric(t, 0, metric), killMapperDuringOutage(t, f)
	var restarted *os.File
	requireSuccessWithinRestartTimeout(t, func() (err error) {
		restarted, err = os.OpenFile(b, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
		if err == nil {
			_, err = os.Stat(b)
		}
		return err
	})
	resumeStorage()
	waitUntil(t, "the old save is dropped", func() bool { return f.readMetric(t, 0, metric) > discardedCount })
	require.NoError(t, restarted.Close())
	require.Empty(t, loadFile(t, b))
}

func testKilledMappingIsNotSavedAfterAStat(t *testing.T, f fixture) {
	_, b := f.getPaths("file")
	resumeStorage := killMapperDuringOutage(t, f)
	requireStatWithinRestartTimeout(t, b)
	previous := loadFile(t, b)
	resumeStorage()
	require.NotEqual(t, previous, loadUnpublishedRevision(t, f))
	require.Equal(t, previous, loadFile(t, b))
}

func testOpenWaitsForTheMappingOfTheSecondRun(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	resumeStorage := killMapperDuringOutage(t, f)
	requireStatWithinRestartTimeout(t, b)
	saveFile(t, b, "")
	job := startSteppedProgram(t, f.b, mapWithoutDescriptor)
	job.requireLine("stored")
	job.resumeProgram()
	job.waitForExit()
	defer time.AfterFunc(8*time.Second, resumeStorage).Stop()
	require.Equal(t, "mapped", loadFile(t, a))
}

func testStatDoesNotWaitForAKilledWorker(t *testing.T, f fixture) {
	a, b := f.getPaths("file")
	saveFile(t, a, "before")
	job := startSteppedProgram(t, f.a, mapInForkedWorker)
	job.requireLine("stored")
	resumeStorage := f.pauseStorageNodes(t)
	job.resumeProgram()
	job.requireLine("killed")
	requireStatWithinRestartTimeout(t, b)
	resumeStorage()
	require.Equal(t, "killed", loadUnpublishedRevision(t, f))
	require.Equal(t, "before", loadFile(t, b))
}
