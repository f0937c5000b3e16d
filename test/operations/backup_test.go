package operations

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/tools/backupfile"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// directoryCount top-level directories span several shards.
const directoryCount = 8

func (f fixture) createBackup() (path, id string) {
	path = filepath.Join(f.t.TempDir(), "backup")
	return path, decodeOutput[backupfile.Summary](f.t, f.RequireCommand("backup", "create", path, "--json")).ID
}

// replaceMetadataNodes leaves new, empty metadata nodes and no storage node running.
func (f fixture) replaceMetadataNodes() {
	require.NoError(f.t, f.KillNodes(f.Nodes))
	f.destroyNodes(f.ListNodes(localcluster.RoleMeta))
	for _, node := range f.ListNodes(localcluster.RoleMeta) {
		require.NoError(f.t, f.StartNode(node))
	}
	file, err := config.Load(f.GetAdminConfigPath())
	require.NoError(f.t, err)
	endpoint, err := file.NewEndpoint()
	require.NoError(f.t, err)
	defer endpoint.Close()
	control := controlclient.New(controlclient.Options{MetaAddresses: file.MetaAddresses, Endpoint: endpoint})
	_, err = control.BootstrapForRestore(f.t.Context())
	require.NoError(f.t, err)
	// The marks of the empty cluster must not reach the storage nodes.
	f.collectGarbage()
}

func TestBackupUnderLoadSurvivesLossOfAllMetadataNodes(t *testing.T) {
	f := startFixture(t, 4)
	files, ctx := f.Connect(t), context.Background()
	writeFiles(t, files, "/data", 50)
	for index := range directoryCount {
		writeFiles(t, files, fmt.Sprint("/d", index), 0)
	}
	// One worker creates names in order on different shards, and others move
	// trees between shards.
	getOrderedPath := func(index int) string { return fmt.Sprintf("/d%d/ordered%d", index%directoryCount, index) }
	stops := []func() int{
		repeatInBackground(t, func(index int) error { return files.Symlink(ctx, "target", getOrderedPath(index)) }),
	}
	for mover := range 8 {
		getPath := func(index int) string { return fmt.Sprintf("/d%d/moved%d", index%directoryCount, mover) }
		writeFiles(t, files, getPath(0), 1)
		stops = append(stops, repeatInBackground(t, func(index int) error {
			return files.Rename(ctx, getPath(index), getPath(index+1))
		}))
	}
	path, id := f.createBackup()
	f.RequireCommand("fsck")
	orderedCount := stops[0]()
	for _, stop := range stops {
		stop()
	}
	require.Contains(t, f.RunCommand("backup", "restore", path).Stderr, "the cluster has 4 storage nodes")
	require.NoError(t, files.RemoveAll(ctx, "/data"))
	writeFiles(t, files, "/later", 10)
	require.NoError(t, files.Close())
	f.collectGarbage("--retention", "0s")

	staleClient := f.Connect(t)
	f.replaceMetadataNodes()
	f.RequireCommand("backup", "restore", path)
	f.StartStoppedNodes()
	f.requireHealthy()
	f.collectGarbage("--retention", "0s")
	f.waitUntil("the blocks saved after the backup are collected", func() bool {
		return f.countBlockCopies() == 3*(50+8)
	})
	f.requireFiles("/data", 50)
	_, err := staleClient.Stat(ctx, "/data/0")
	require.Error(t, err, "a client of the lost metadata must not use the restored one")

	files = f.Connect(t)
	restoredCount := 0
	for index := range orderedCount {
		if _, err := files.Lstat(ctx, getOrderedPath(index)); !errors.Is(err, fs.ErrNotExist) {
			require.NoError(t, err)
			require.Equal(t, restoredCount, index, "the backup has a name but not one that was created before it")
			restoredCount++
		}
	}
	require.Positive(t, restoredCount)
	require.Less(t, restoredCount, orderedCount)

	// The restored cluster reclaims, and can be backed up and restored in turn.
	require.NoError(t, files.RemoveAll(ctx, "/data"))
	f.RequireCommand("backup", "release", id)
	require.Equal(t, 3*50, f.collectGarbage("--retention", "0s"))
	writeFiles(t, files, "/second", 10)
	require.NoError(t, files.Close())
	path, _ = f.createBackup()
	f.replaceMetadataNodes()
	f.RequireCommand("backup", "restore", path)
	f.StartStoppedNodes()
	f.requireHealthy()
	f.requireFiles("/second", 10)
}

func TestBackupHoldsOnlyItsBlocksUntilReleased(t *testing.T) {
	f := startFixture(t, 3)
	files := f.Connect(t)
	writeFiles(t, files, "/before", 10)
	_, id := f.createBackup()
	writeFiles(t, files, "/after", 7)
	require.NoError(t, errors.Join(files.RemoveAll(t.Context(), "/before"), files.RemoveAll(t.Context(), "/after")))
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleMeta)))
	f.StartStoppedNodes()
	f.requireHealthy()

	require.Equal(t, 3*7, f.collectGarbage("--retention", "0s"))
	require.Contains(t, f.RequireCommand("backup", "list"), id)
	f.RequireCommand("backup", "release", id)
	require.Empty(t, f.RequireCommand("backup", "list"))
	require.Equal(t, 3*10, f.collectGarbage("--retention", "0s"))
}

func TestDamagedBackupIsRefusedAndRestoreCanBeRepeated(t *testing.T) {
	f := startFixture(t, 3)
	files := f.Connect(t)
	writeFiles(t, files, "/data", 20)
	require.NoError(t, files.Close())
	path, _ := f.createBackup()
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".truncated", contents[:len(contents)-20], 0o600))
	require.NotZero(t, f.RunCommand("backup", "verify", path+".truncated").ExitCode)
	f.RequireCommand("backup", "verify", path)

	f.replaceMetadataNodes()
	require.Contains(t, f.RunCommand("backup", "restore", path+".truncated").Stderr, "unexpected EOF")
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleMeta)))
	for _, node := range f.ListNodes(localcluster.RoleMeta) {
		require.NoError(t, f.StartNode(node))
	}
	f.RequireCommand("backup", "restore", path)
	f.StartStoppedNodes()
	f.requireFiles("/data", 20)
}
