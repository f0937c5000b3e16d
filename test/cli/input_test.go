package cli

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestFileNamesAreEscaped(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3})
	const path, escapedPath = "/é\x1b[2J\n\xff\u202e\u009b", `/é\x1b[2J\n\xff\u202e\u009b`
	require.Equal(t, "vulcan: open "+escapedPath+": no such file or directory\n",
		cluster.RunCommand("cat", path).Stderr)

	require.NoError(t, cluster.Connect(t).Mkdir(t.Context(), path, 0o755))
	require.Equal(t, `"`+escapedPath+"\"\n", cluster.RequireCommand("ls"))
	cluster.RequireCommand("quota", "set", path, "--files", "10")
	var entry struct {
		Path []byte `json:"path_base64"`
	}
	require.NoError(t, json.Unmarshal([]byte(cluster.RequireCommand("ls", "--json")), &entry))
	require.Equal(t, path, string(entry.Path))
	encodedPath, err := json.Marshal(entry.Path)
	require.NoError(t, err)
	require.Contains(t, cluster.RequireCommand("du", "--json", path), string(encodedPath))
	require.Contains(t, cluster.RequireCommand("quota", "list", "--json"), string(encodedPath))
}

func TestJoinedErrorsShareOneLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "admin.toml")
	require.NoError(t, os.WriteFile(path, []byte("meta_addresses = ['a', 'b']\ncredentials_file = 'c'"), 0o644))
	output, err := exec.Command(testcluster.BuildExecutable(t), "status", "--config", path).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), `"a", expected HOST:PORT; meta_addresses has "b"`)
}

func TestUnusableArgumentsAreRefused(t *testing.T) {
	for arguments, expected := range map[string]string{
		"init --dir new :7400":        "other machines can reach",
		"init --dir new 0.0.0.0:7400": "other machines can reach",
		"init --dir new a:0":          "other machines can reach",
		"backup create .":             "is a directory",
		"put --parallel 0 a /b":       "--parallel is 0",
	} {
		command := exec.Command(testcluster.BuildExecutable(t), strings.Fields(arguments)...)
		command.Dir = t.TempDir()
		output, err := command.CombinedOutput()
		require.Error(t, err, arguments)
		require.Contains(t, string(output), expected)
	}
}

func TestStatusWaitsForALeader(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Create(t, localcluster.Spec{
		Meta: localcluster.Tier{Count: 1}, Storage: localcluster.Tier{Count: 3},
	})
	file, err := config.Load(cluster.GetAdminConfigPath())
	require.NoError(t, err)
	file.Client.Timeout.Duration = 500 * time.Millisecond
	configPath := filepath.Join(t.TempDir(), "admin.toml")
	require.NoError(t, file.Save(configPath))

	start := time.Now()
	result := cluster.RunCommand("status", "--wait", "3s", "--config", configPath)
	require.GreaterOrEqual(t, time.Since(start), 3*time.Second)
	require.Equal(t, 10, result.ExitCode)
	require.Contains(t, result.Stderr, "no leader")

	require.Equal(t, 2, cluster.RunCommand("status", "--wait", "-5s").ExitCode)
	cluster.StartStoppedNodes()
	cluster.RequireCommand("status", "--wait", "0.002d", "--config", configPath)
}
