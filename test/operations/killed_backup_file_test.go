package operations

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestBackupRemovesTheFileOfAKilledCommand(t *testing.T) {
	f, directory := startSmallFixture(t), t.TempDir()
	listPaths := func() []string {
		paths, err := filepath.Glob(filepath.Join(directory, "*"))
		require.NoError(t, err)
		return paths
	}
	require.NoError(t, f.KillNodes(f.getNode("meta0")))
	command := exec.CommandContext(t.Context(), testcluster.BuildExecutable(t),
		"backup", "create", filepath.Join(directory, "first"), "--config", f.GetAdminConfigPath())
	require.NoError(t, command.Start())
	f.waitUntil("the temporary file exists", func() bool { return len(listPaths()) > 0 })
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	f.StartStoppedNodes()
	path := filepath.Join(directory, "second")
	f.RequireCommand("backup", "create", path)
	require.Equal(t, []string{path}, listPaths())
}
