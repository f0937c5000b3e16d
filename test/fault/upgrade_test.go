package fault

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

const (
	// previousReleaseCommit is release 0.6.0.
	previousReleaseCommit = "5b6af1da650c"
	// refusedReleaseCommit is release 0.5.0.
	refusedReleaseCommit = "3188654674f4"
)

// buildCommit builds the binary from this repository's history, which a shallow clone lacks.
func buildCommit(t *testing.T, commit string) string {
	directory := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c",
		`git -C ../.. archive "$0" | tar -x -C "$1"; go build -C "$1" -trimpath -o vulcan ./cmd/vulcan`,
		commit, directory).CombinedOutput()
	require.NoError(t, err, "build commit %s: %s", commit, output)
	return filepath.Join(directory, "vulcan")
}

func TestRollingUpgradeFromThePreviousReleaseFailsNoCall(t *testing.T) {
	runScenario(t, "upgrade --duration 20s --old-vulcan "+buildCommit(t, previousReleaseCommit))
}

func TestReleaseBeforeThePreviousIsRefused(t *testing.T) {
	refusedExecutable := buildCommit(t, refusedReleaseCommit)
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3})
	currentExecutable := cluster.Executable
	cluster.Executable = refusedExecutable
	for _, arguments := range [][]string{
		{"put", refusedExecutable, "/file"}, {"backup", "create", filepath.Join(t.TempDir(), "backup")},
	} {
		result := cluster.RunCommand(arguments...)
		require.NotZero(t, result.ExitCode, arguments)
		require.Contains(t, result.Stderr, "upgrade it to release 0.6.0 or later", arguments)
	}
	cluster.Executable = currentExecutable
	require.Empty(t, cluster.RequireCommand("ls", "/"))
}
