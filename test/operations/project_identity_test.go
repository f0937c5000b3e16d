package operations

import (
	"errors"
	"math"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

func TestScopeCoversNoArchivedFileAfterItsDirectoryIsRemoved(t *testing.T) {
	f, ctx := startSmallFixture(t), t.Context()
	files := f.Connect(t)
	writeFiles(t, files, "/sequencer", 1)
	f.RequireCommand("quota", "set", "/sequencer", "--bytes", "0")
	scoped := f.connectWithScope("sequencer", "--project", "/sequencer")
	require.NoError(t, errors.Join(files.Link(ctx, "/sequencer/0", "/archived"), files.RemoveAll(ctx, "/sequencer")))
	_, err := scoped.ReadFile(ctx, "/archived")
	require.ErrorIs(t, err, syscall.EACCES)
}

func TestRestoreKeepsSmallInodeNumbersAndDistinctScopes(t *testing.T) {
	f := startSmallFixture(t)
	createProject := func(name string) (configPath string) {
		files, path := f.Connect(t), "/data/runs/"+name
		require.NoError(t, files.MkdirAll(t.Context(), "/data/runs", 0o755))
		writeFiles(t, files, path, 1)
		info, err := files.Stat(t.Context(), path+"/0")
		require.NoError(t, errors.Join(err, files.Close()))
		require.Less(t, info.Sys().(*client.Attributes).Inode, uint64(math.MaxUint32))
		f.RequireCommand("quota", "set", path, "--bytes", "0")
		directory, result := f.runJoin(name, "client", "--project", path)
		require.Zero(t, result.ExitCode, result.Stderr)
		return directory + "/mount.toml"
	}
	configPaths := map[string]string{"kept": createProject("kept")}
	backupPath, _ := f.createBackup()
	lostConfigPath := createProject("lost")
	f.restoreBackup(backupPath)
	f.requireHealthy()
	configPaths["new"] = createProject("new")
	for name, configPath := range configPaths {
		path := "/data/runs/" + name
		f.RequireCommand("quota", "set", path, "--bytes", "1GiB")
		f.RequireCommand("cat", path+"/0", "--config", configPath)
		require.Contains(t, f.RunCommand("cat", path+"/0", "--config", lostConfigPath).Stderr, "permission denied")
	}
}
