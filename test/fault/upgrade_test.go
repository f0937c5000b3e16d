package fault

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// previousReleaseCommit is release 0.6.0.
	previousReleaseCommit = "5b6af1da650c"
	// oldestReleaseCommit is release 0.5.0, the oldest from which a rolling upgrade can start.
	oldestReleaseCommit = "3188654674f4"
	// previousFormatCommit is the last build of format 6.
	previousFormatCommit = "ebe0d7c04ccd"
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

func TestRollingUpgradeFromTheOldestSupportedReleaseFailsNoCall(t *testing.T) {
	runScenario(t, "upgrade --duration 20s --old-vulcan "+buildCommit(t, oldestReleaseCommit))
}

func TestRollingUpgradeFromThePreviousFormatFailsNoCall(t *testing.T) {
	runScenario(t, "upgrade --duration 20s --old-vulcan "+buildCommit(t, previousFormatCommit))
}
