// Package fault runs a short form of each fault scenario on real processes and mounts.
// docs/guarantees.md has the commands for long runs.
package fault

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestScenarios(t *testing.T) {
	require.NoError(t, testbed.CheckSandboxSupport())
	vulcan := testcluster.BuildExecutable(t)
	harness := filepath.Join(t.TempDir(), "vulcan-faulttest")
	output, err := exec.Command("go", "build", "-o", harness, "../../cmd/vulcan-faulttest").CombinedOutput()
	require.NoError(t, err, "%s", output)

	for name, arguments := range map[string]string{
		"tolerated faults fail no call":          "random --faults tolerated --duration 25s",
		"severe faults give no wrong answer":     "random --faults kill-all,kill-mount,pause-mount --duration 20s",
		"power loss loses nothing saved":         "random --faults power-loss --duration 5s",
		"minority refuses opens and writes":      "minority",
		"corruption is detected and repaired":    "corruption",
		"garbage collection keeps live blocks":   "churn --duration 12s --scale 0.5",
		"wave survives two storage nodes killed": "wave-kill --scale 0.1",
	} {
		t.Run(name, func(t *testing.T) {
			command := exec.CommandContext(t.Context(), harness,
				append([]string{"run", "--vulcan", vulcan, "--dir", t.TempDir(), "--mounts", "2"}, strings.Fields(arguments)...)...)
			output, err := command.CombinedOutput()
			t.Logf("%s\n%s", command, output)
			require.NoError(t, err)
		})
	}
}
