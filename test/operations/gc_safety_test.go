package operations

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func startFixtureWithGCInterval(t *testing.T, interval time.Duration) fixture {
	t.Parallel()
	return fixture{testcluster.Start(t, testcluster.Options{
		StorageCount: 3,
		Configure: func(node localcluster.Node, file *config.File) {
			configureNode(node, file)
			file.Meta.GCInterval.Duration, file.Meta.ShardCount = interval, 2
		},
	}), t}
}

func TestEndedGCRequestKeepsLaterHistory(t *testing.T) {
	f := startFixtureWithGCInterval(t, time.Hour)
	// The restart of meta1 must keep the control leader, or precede its election.
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleMeta)[:2]))
	f.startNodes(f.getNode("meta1"))
	f.waitUntilStatusContains("GC waits")
	files := f.Connect(t)
	control := clientcore.Get(files).Control
	request := &controlpb.RunGCRequest{
		Horizon: 1 << 40, RetentionNanoseconds: new(int64(0)), WaitNanoseconds: int64(time.Second),
	}
	_, err := controlclient.Poll(t.Context(), control, controlpb.RunGC, request)
	require.NoError(t, err)
	writeFiles(t, files, "/deleted", 5)
	require.NoError(t, files.RemoveAll(t.Context(), "/deleted"))

	f.StartStoppedNodes()
	require.Zero(t, f.collectGarbage())
	f.RequireCommand("restore", "/deleted")
	f.requireFiles("/deleted", 5)
}

// loseBackupHold returns the path of a backup of 5 files in /saved, of which the recovered cluster knows nothing.
func (f fixture) loseBackupHold() string {
	f.requireHealthy()
	require.NoError(f.t, f.KillNodes(f.getNode("meta0")))
	writeFiles(f.t, f.Connect(f.t), "/saved", 5)
	path, _ := f.createBackup()
	f.continueFromFirstDisk()
	require.Empty(f.t, f.readBackupList())
	return path
}

func TestDeclaredLossKeepsTheBlocksOfALostBackup(t *testing.T) {
	f := startFixtureWithGCInterval(t, 200*time.Millisecond)
	path := f.loseBackupHold()
	control := clientcore.Get(f.Connect(t)).Control
	// An automatic cycle starts after the sweeps of the previous one.
	sweptEpochs := make(map[uint64]bool)
	f.waitUntil("several cycles are swept", func() bool {
		status, err := control.GetStatus(t.Context())
		require.NoError(t, err)
		sweptEpochs[status.StorageNodes[0].Report.GetSweptEpoch()] = true
		return len(sweptEpochs) > 4
	})
	require.Equal(t, 5*3, f.countBlockCopies())
	require.Contains(t, f.RequireCommand("status", "--wait", "1m"), "vulcan gc resume")
	result := f.RunCommand("gc", "run")
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, "vulcan gc resume")
	f.restoreBackup(path)
	f.requireFiles("/saved", 5)
}

func TestResumedGCDeletesTheBlocksOfLostCommits(t *testing.T) {
	f := startFixtureWithGCInterval(t, time.Hour)
	f.loseBackupHold()
	f.RequireCommand("gc", "resume")
	require.Equal(t, 5*3, f.collectGarbage())
	require.NotContains(t, f.RequireCommand("status", "--wait", "1m"), "vulcan gc resume")
}

func TestRestoredClusterIsUnhealthyUntilItsBlocksAreAudited(t *testing.T) {
	f := startFixtureWithGCInterval(t, time.Hour)
	files := f.Connect(t)
	writeFiles(t, files, "/released", 5)
	path, id := f.createBackup()
	f.RequireCommand("backup", "release", id)
	require.NoError(t, files.RemoveAll(t.Context(), "/released"))
	require.Equal(t, 5*3, f.collectGarbage("--retention", "0s"))
	writeFiles(t, files, "/later", 2)

	f.restoreBackup(path)
	f.waitUntil("status reports the lost blocks", func() bool {
		result := f.RunCommand("status", "--wait", "1s")
		require.NotZero(t, result.ExitCode, result.Stdout)
		return strings.Contains(result.Stdout, "blocks have no copy")
	})
	require.Equal(t, 2*3, f.collectGarbage(), "the early audit must delete no block")
}
