package posix

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/meta/lease"
)

func TestN5Leases(t *testing.T) {
	t.Parallel()
	runCases(t, startCluster(t),
		testWarmTreeOfHardLinksNeedsNoReads,
		testChangesRecallLeases,
		testPausedHolderSeesChanges,
		testDeniedCreateRecallsNothing,
	)
}

func testWarmTreeOfHardLinksNeedsNoReads(t *testing.T, f fixture) {
	const fileCount, metric = 40, `vulcan_client_metadata_call_seconds_count{kind="read"}`
	for _, directory := range []string{"/packages", "/environment"} {
		require.NoError(t, os.Mkdir(f.a+directory, 0o755))
	}
	for index := range fileCount {
		original := fmt.Sprint(f.a, "/packages/", index)
		saveFile(t, original, fmt.Sprint(index))
		require.NoError(t, os.Link(original, fmt.Sprint(f.a, "/environment/", index)))
	}
	importModules := func() {
		for index := range fileCount {
			entries, err := os.ReadDir(f.b + "/environment")
			require.NoError(t, err)
			require.Len(t, entries, fileCount)
			module := fmt.Sprint(f.b, "/environment/", index)
			require.ErrorIs(t, unix.Access(module+".so", unix.F_OK), unix.ENOENT)
			require.Equal(t, fmt.Sprint(index), loadFile(t, module))
		}
	}
	importModules()
	start, readCount := time.Now(), f.readMetric(t, 1, metric)
	importModules()
	// On a slow machine, the leases of each of the four directories' shards can expire once per duration.
	maxReadCount := 4 * (1 + int(time.Since(start)/(lease.DefaultDuration/2)))
	require.LessOrEqual(t, f.readMetric(t, 1, metric)-readCount, maxReadCount)

	saveFile(t, f.a+"/packages/0", "patched")
	require.Equal(t, "patched", loadFile(t, f.b+"/environment/0"))
	require.NoError(t, os.Remove(f.a+"/packages/1"))
	require.EqualValues(t, 1, statPath(t, f.b+"/environment/1").Nlink)
}

// checkLeasedChanges lets the second mount lease a directory, which runChanges then changes through the first.
func checkLeasedChanges(t *testing.T, f fixture, runChanges func(change func())) {
	saveFile(t, f.a+"/changed", "old")
	saveFile(t, f.a+"/source", "moved")
	for range 2 {
		require.Equal(t, "old", loadFile(t, f.b+"/changed"))
		require.ErrorIs(t, unix.Access(f.b+"/destination", unix.F_OK), unix.ENOENT)
		_, err := os.ReadDir(f.b)
		require.NoError(t, err)
	}
	runChanges(func() {
		saveFile(t, f.a+"/changed", "new")
		require.NoError(t, os.Rename(f.a+"/source", f.a+"/destination"))
	})
	require.Equal(t, "new", loadFile(t, f.b+"/changed"))
	require.Equal(t, "moved", loadFile(t, f.b+"/destination"))
	entries, err := os.ReadDir(f.b)
	require.NoError(t, err)
	require.Len(t, entries, 2)
	require.Equal(t, "destination", entries[1].Name())
}

func testChangesRecallLeases(t *testing.T, f fixture) {
	checkLeasedChanges(t, f, func(change func()) { change() })
}

func testPausedHolderSeesChanges(t *testing.T, f fixture) {
	checkLeasedChanges(t, f, func(change func()) {
		require.NoError(t, f.SignalNode(f.getMountNode(1), unix.SIGSTOP))
		defer func() { require.NoError(t, f.SignalNode(f.getMountNode(1), unix.SIGCONT)) }()
		change()
	})
}

func testDeniedCreateRecallsNothing(t *testing.T, f fixture) {
	const metric = `vulcan_client_metadata_call_seconds_count{kind="mutation"}`
	requireRoot(t)
	waitUntil(t, "a lease lasts from the lookup to the create", func() bool {
		mutationCount := f.readMetric(t, 1, metric)
		command := exec.CommandContext(t.Context(), "touch", f.b+"/module.pyc")
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1, Gid: 1}}
		output, _ := command.CombinedOutput()
		require.Contains(t, string(output), "Permission denied")
		return f.readMetric(t, 1, metric) == mutationCount
	})
	require.Positive(t, f.countRequests(t, 1, "create"))
}
