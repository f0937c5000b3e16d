package cli

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/clockoffset"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// runWithPrefix returns the output of a command that prefix executes.
func runWithPrefix(t *testing.T, cluster *testcluster.Cluster, prefix []string, arguments ...string) string {
	prefix = append(prefix, cluster.Executable, "--config", cluster.GetAdminConfigPath())
	output, err := exec.CommandContext(t.Context(), prefix[0], append(prefix[1:], arguments...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestRestoreIgnoresTheClockOfItsMachine(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3})
	api, ctx := cluster.Connect(t), t.Context()
	offsetPath := filepath.Join(t.TempDir(), "offset")
	prefix := clockoffset.GetCommandPrefix(offsetPath)
	require.NoError(t, api.Mkdir(ctx, "/run", 0o755))
	require.NoError(t, api.WriteFile(ctx, "/run/file", []byte("saved"), 0o644))
	saved, err := api.Stat(ctx, "/run/file")
	require.NoError(t, err)
	savedTime := saved.Sys().(*client.Attributes).ChangeTime.Add(time.Second)
	time.Sleep(time.Until(savedTime.Add(time.Second)))
	require.NoError(t, api.Remove(ctx, "/run/file"))

	require.NoError(t, clockoffset.SetOffset(offsetPath, -10*time.Hour))
	runWithPrefix(t, cluster, prefix, "restore", "/run", "--at", savedTime.Format(time.RFC3339Nano), "--to", "/past")
	require.NoError(t, clockoffset.SetOffset(offsetPath, 10*time.Hour))
	runWithPrefix(t, cluster, prefix, "restore", "/run", "--deleted-within", "1h")
	for _, path := range []string{"/past/file", "/run/file"} {
		require.Equal(t, "saved", cluster.RequireCommand("cat", path))
	}
	// The directory did not exist an hour ago.
	command := append(prefix, cluster.Executable, "--config", cluster.GetAdminConfigPath(),
		"restore", "/run", "--at", "1h", "--to", "/earlier")
	output, _ := exec.Command(command[0], command[1:]...).CombinedOutput() // The output shows the failure.
	require.Contains(t, string(output), "no such")
}

func TestGetSyncsAFileBeforeItHasItsName(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3})
	require.NoError(t, cluster.Connect(t).WriteFile(t.Context(), "/file", []byte("saved"), 0o644))
	trace := runWithPrefix(t, cluster, []string{"strace", "--follow-forks", "--trace", "fsync,/^rename"},
		"get", "/file", t.TempDir())
	require.Regexp(t, `(?s)fsync\(.*rename`, trace)
}
