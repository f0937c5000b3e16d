package operations

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestEraseChangesNothingWhileSweepsAreSuspended(t *testing.T) {
	f := startFixtureWithGCInterval(t, time.Hour)
	f.loseBackupHold()
	require.NoError(t, f.Connect(t).WriteFile(t.Context(), "/erased", []byte("contents"), 0o644))
	receiptPath := filepath.Join(t.TempDir(), "receipt.json")
	result := f.RunCommand("erase", "/erased", "--yes", "--receipt", receiptPath)
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "vulcan gc resume")
	require.Equal(t, "contents", f.RequireCommand("cat", "/erased"))
	require.NoFileExists(t, receiptPath)
}

func TestCodingStatusWaitsWhileSweepsAreSuspended(t *testing.T) {
	t.Parallel()
	assignRack := localcluster.AssignRacks(12)
	f := fixture{testcluster.Start(t, testcluster.Options{
		StorageCount: 12, Configure: func(node localcluster.Node, file *config.File) {
			assignRack(node, file)
			file.Meta.SessionTimeout.Duration = 5 * time.Second
			file.Meta.GCInterval.Duration, file.Meta.ShardCount = time.Hour, 2
		},
	}), t}
	f.RequireCommand("coding", "enable", "--after", "0s")
	f.loseBackupHold()
	require.Contains(t, f.RequireCommand("status", "--wait", "1m"), "vulcan gc resume")
	f.RequireCommand("coding", "status", "--wait", "2m")
}
