package fault

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// previousReleaseCommit is release 0.5.0.
const previousReleaseCommit = "3188654674f4"

// buildPreviousRelease builds the binary from this repository's history, which a shallow clone lacks.
func buildPreviousRelease(t *testing.T) string {
	directory := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c",
		`git -C ../.. archive "$0" | tar -x -C "$1"; go build -C "$1" -trimpath -o vulcan ./cmd/vulcan`,
		previousReleaseCommit, directory).CombinedOutput()
	require.NoError(t, err, "build commit %s: %s", previousReleaseCommit, output)
	return filepath.Join(directory, "vulcan")
}

func TestRollingUpgradeFromThePreviousReleaseFailsNoCall(t *testing.T) {
	runScenario(t, "upgrade --duration 20s --old-vulcan "+buildPreviousRelease(t))
}
