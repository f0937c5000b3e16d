// Package fault runs a short form of each fault scenario on real processes and mounts.
// docs/fault-harness.md has the commands for long runs.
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

// buildHarness returns a function that runs "vulcan-faulttest run" and requires success.
func buildHarness(t *testing.T) (runScenario func(t *testing.T, arguments string)) {
	require.NoError(t, testbed.CheckSandboxSupport())
	vulcan := testcluster.BuildExecutable(t)
	harness := filepath.Join(t.TempDir(), "vulcan-faulttest")
	output, err := exec.Command("go", "build", "-o", harness, "../../cmd/vulcan-faulttest").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return func(t *testing.T, arguments string) {
		common := []string{"run", "--vulcan", vulcan, "--dir", t.TempDir(), "--mounts", "2"}
		command := exec.CommandContext(t.Context(), harness, append(common, strings.Fields(arguments)...)...)
		output, err := command.CombinedOutput()
		t.Logf("%s\n%s", command, output)
		require.NoError(t, err)
	}
}

// briefToleratedFaults are the tolerated faults that do not wait for status, so that several fit into a short run.
const briefToleratedFaults = "kill,pause,partition,one-way,depose,drain,empty-disk,old-disk,bit-flip,truncation"

func TestScenarios(t *testing.T) {
	runScenario := buildHarness(t)
	for name, arguments := range map[string]string{
		"tolerated faults fail no call":          "random --duration 25s --faults " + briefToleratedFaults,
		"severe faults give no wrong answer":     "random --faults kill-all,kill-mount,pause-mount --duration 20s",
		"power loss loses nothing saved":         "random --faults power-loss --duration 5s",
		"minority refuses opens and writes":      "minority",
		"corruption is detected and repaired":    "corruption",
		"garbage collection keeps live blocks":   "churn --duration 12s --scale 0.5",
		"wave survives two storage nodes killed": "wave-kill --scale 0.1",
	} {
		t.Run(name, func(t *testing.T) { runScenario(t, arguments) })
	}
}

// These runs spend most of their time waiting for a fault's detection, so they are parallel and have a light load.
func TestStatusNamesEachFault(t *testing.T) {
	runScenario := buildHarness(t)
	for _, faults := range []string{
		"failed-disk,hung-disk",
		"full-disk,clock-step",
		"storage-mtu",
		"truncated-log,lose-last-holders,restart-mount",
	} {
		// The name becomes part of the mount paths, which the harness separates with commas.
		t.Run(strings.ReplaceAll(faults, ",", " "), func(t *testing.T) {
			t.Parallel()
			runScenario(t, "random --duration 0 --retention 10s --classes saved,timed,retained --faults "+faults)
		})
	}
}

// With a duration of 0 these runs compare no rates, which a shared machine cannot measure.
func TestWaveSurvivesAHalfFailedMetadataNode(t *testing.T) {
	runScenario := buildHarness(t)
	for _, scenario := range []string{"wave-meta-link", "wave-meta-bandwidth"} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			runScenario(t, scenario+" --duration 0 --scale 0.03")
		})
	}
}
