// Package cli tests the commands that start, join and secure a cluster.
package cli

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func listProcesses(t *testing.T, cluster *testcluster.Cluster) []localcluster.Process {
	var processes []localcluster.Process
	require.NoError(t,
		json.Unmarshal([]byte(cluster.RequireCommand("cluster", "ps", "--dir", cluster.Directory, "--json")),
			&processes))
	return processes
}

func TestSavedFilesSurviveKillAndDown(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MountCount: 2})
	contents := make([]byte, 9<<20)
	rand.Read(contents)
	require.NoError(t, os.WriteFile(filepath.Join(cluster.Mounts[0], "saved"), contents, 0o644))
	restartAndVerify := func() {
		output := cluster.RequireCommand("cluster", "up", "--dir", cluster.Directory)
		require.True(t, strings.HasSuffix(output, "\n"+strings.Join(cluster.Mounts, ",")+"\n"), output)
		actual, err := os.ReadFile(filepath.Join(cluster.Mounts[1], "saved"))
		require.NoError(t, err)
		require.True(t, bytes.Equal(contents, actual))
	}

	for _, process := range listProcesses(t, cluster) {
		require.Positive(t, process.PID)
		require.NoError(t, syscall.Kill(process.PID, syscall.SIGKILL))
	}
	restartAndVerify()

	cluster.RequireCommand("cluster", "down", "--dir", cluster.Directory)
	for _, process := range listProcesses(t, cluster) {
		require.Zero(t, process.PID)
	}
	require.NoFileExists(t, filepath.Join(cluster.Mounts[0], "saved"))
	restartAndVerify()
}

func TestUpAddsNodesAndLeavesRunningOnesAlone(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{StorageCount: 3})
	before := listProcesses(t, cluster)
	t.Cleanup(func() {
		require.NoError(t, exec.Command(cluster.Executable, "cluster", "down", "--dir", cluster.Directory).Run())
	})
	cluster.RequireCommand("cluster", "up", "--dir", cluster.Directory, "--storage", "4")
	after := listProcesses(t, cluster)
	require.Equal(t, before, after[:len(before)])
	require.Equal(t, "storage3", after[len(before)].Name)

	result := cluster.RunCommand("cluster", "up", "--dir", cluster.Directory, "--storage", "3")
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "storage count 3 is not between 4 and")
}

func TestDemoCleansUp(t *testing.T) {
	for name, isInterrupted := range map[string]bool{"completed": false, "interrupted": true} {
		t.Run(name, func(t *testing.T) {
			temporaryDirectory := t.TempDir()
			demo := exec.Command(testcluster.BuildExecutable(t), "demo")
			demo.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
			var output bytes.Buffer
			demo.Stdout, demo.Stderr = &output, &output
			require.NoError(t, demo.Start())
			expectedCode := 0
			if isInterrupted {
				require.Eventually(t, func() bool {
					written, _ := filepath.Glob(filepath.Join(temporaryDirectory, "*/mnt/mount0/*/*"))
					return len(written) > 0
				}, time.Minute, 10*time.Millisecond)
				require.NoError(t, demo.Process.Signal(os.Interrupt))
				expectedCode = 130
			}
			_ = demo.Wait()
			require.Equal(t, expectedCode, demo.ProcessState.ExitCode(), output.String())
			remaining, err := os.ReadDir(temporaryDirectory)
			require.NoError(t, err)
			require.Empty(t, remaining)
		})
	}
}

func TestExitCodes(t *testing.T) {
	for _, testCase := range []struct {
		arguments       string
		expectedCode    int
		expectedMessage string
	}{
		{"unknown", 2, "unknown command"},
		{"cluster unknown --dir d", 2, "unknown command"},
		{"cluster up", 2, `"dir" not set`},
		{"cluster up --dir /dev/null/d --storage x", 2, "--storage"},
		{"quota set /project", 2, "[bytes files]"},
		{"storage --config /nonexistent.toml", 1, "/nonexistent.toml"},
		{"storage --config /nonexistent.toml --json", 1, `{"code":1,"error":"read configuration`},
	} {
		command := exec.Command(testcluster.BuildExecutable(t), strings.Fields(testCase.arguments)...)
		output, _ := command.CombinedOutput()
		require.Equal(t, testCase.expectedCode, command.ProcessState.ExitCode(), testCase.arguments)
		require.Contains(t, string(output), testCase.expectedMessage)
	}
}
