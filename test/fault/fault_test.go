// Package fault runs a short form of each fault scenario on real processes and mounts.
// docs/internals/fault-harness.md has the commands for long runs.
package fault

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/testbed"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// runScenario runs "vulcan-faulttest run" and requires success.
func runScenario(t *testing.T, arguments string) {
	require.NoError(t, testbed.CheckSandboxSupport())
	command := exec.CommandContext(t.Context(), testcluster.BuildFaultHarness(t),
		"run", "--vulcan", testcluster.BuildExecutable(t), "--dir", t.TempDir(), "--mounts", "2")
	command.Args = append(command.Args, strings.Fields(arguments)...)
	output, err := command.CombinedOutput()
	t.Logf("%s\n%s", command, output)
	require.NoError(t, err)
}

// briefToleratedFaults are the tolerated faults that do not wait for status, so that several fit into a short run.
const briefToleratedFaults = "kill,pause,partition,one-way,depose,drain,empty-disk,old-disk,bit-flip,truncation"

func TestRollingRestartFailsNoCall(t *testing.T) {
	runScenario(t, "random --duration 0 --faults rolling-restart")
}

func TestToleratedFaultsFailNoCall(t *testing.T) {
	runScenario(t, "random --duration 25s --faults "+briefToleratedFaults)
}

func TestSevereFaultsGiveNoWrongAnswer(t *testing.T) {
	runScenario(t, "random --faults kill-all,kill-mount,pause-mount --duration 20s")
}

func TestPowerLossLosesNothingSaved(t *testing.T) {
	runScenario(t, "random --faults power-loss --duration 5s")
}

func TestMinorityRefusesOpensAndWrites(t *testing.T) {
	runScenario(t, "minority")
}

func TestMountWithCutLinksKeepsWorking(t *testing.T) {
	t.Parallel()
	runScenario(t, "mount-links --mounts 4")
}

func TestCorruptionIsDetectedAndRepaired(t *testing.T) {
	runScenario(t, "corruption")
}

func TestCodedBlocksSurviveFaultsDuringConversion(t *testing.T) {
	t.Parallel()
	runScenario(t, "coding --storage 13 --duration 0 --classes saved")
}

func TestShardSplitsDuringFaultsFailNoCall(t *testing.T) {
	runScenario(t, "split --duration 0 --faults kill,pause,depose")
}

func TestGarbageCollectionKeepsLiveBlocks(t *testing.T) {
	runScenario(t, "churn --duration 12s --scale 0.5")
}

func TestWaveSurvivesTwoStorageNodesKilled(t *testing.T) {
	runScenario(t, "wave-kill --scale 0.1")
}

func TestWaveSurvivesARunawayUser(t *testing.T) {
	runScenario(t, "wave-runaway --scale 0.02")
}

func TestWaveSurvivesARollingRestart(t *testing.T) {
	runScenario(t, "wave-restart --scale 0.02 --storage 5")
}

// These runs spend most of their time waiting for a fault's detection, so they are parallel and have a light load.
func TestStatusNamesEachFault(t *testing.T) {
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
	for _, scenario := range []string{"wave-meta-link", "wave-meta-bandwidth"} {
		t.Run(scenario, func(t *testing.T) {
			t.Parallel()
			runScenario(t, scenario+" --duration 0 --scale 0.03")
		})
	}
}
