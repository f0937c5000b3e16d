package testcluster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/clockoffset"
)

// runIDVariable has the same value in all test processes that scripts/run-cluster-tests starts in one run.
const runIDVariable = "VULCAN_TEST_RUN_ID"

// executableVariable names the result of an earlier BuildVulcan, which then runs every node. An emulated guest is too
// slow for the compiler and for the race detector.
const executableVariable = "VULCAN_TEST_EXECUTABLE"

// BuildVulcan is BuildExecutable outside a test.
func BuildVulcan() (string, error) { return buildOnce() }

// BuildExecutable returns the path of a vulcan binary built from this checkout,
// with an adjustable wall clock, and with the race detector if the test has it.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	path, err := buildOnce()
	require.NoError(t, err)
	return path
}

// BuildFaultHarness returns the path of a vulcan-faulttest binary built from this checkout.
func BuildFaultHarness(t testing.TB) string {
	t.Helper()
	path, err := buildFaultHarnessOnce()
	require.NoError(t, err)
	return path
}

var buildFaultHarnessOnce = sync.OnceValues(func() (string, error) {
	return buildVariant("test-harness", "vulcan-faulttest", func(string) ([]string, error) { return nil, nil })
})

var buildOnce = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(executableVariable); path != "" {
		return path, nil
	}
	buildInfo, _ := debug.ReadBuildInfo()
	hasRaceDetector := slices.Contains(buildInfo.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
	raceFlag := fmt.Sprintf("-race=%t", hasRaceDetector)
	return buildVariant("test"+raceFlag, "vulcan", func(directory string) ([]string, error) {
		overlayFlag, err := clockoffset.WriteOverlay(directory)
		return []string{raceFlag, overlayFlag}, err
	})
})

// buildRaceMountOnce omits the clock overlay, so that it reuses the packages that the unit tests have compiled.
var buildRaceMountOnce = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(executableVariable); path != "" {
		return path, nil
	}
	return buildVariant("test-race-mount", "vulcan", func(string) ([]string, error) { return []string{"-race"}, nil })
})

// buildVariant builds bin/NAME/COMMAND with the flags that getFlags returns for that directory.
func buildVariant(name, command string, getFlags func(directory string) ([]string, error)) (string, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/vulcan-fs/vulcan").Output()
	if err != nil {
		return "", fmt.Errorf("find the module root: %w", err)
	}
	moduleRoot := strings.TrimSpace(string(output))
	directory := filepath.Join(moduleRoot, "bin", name)
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	// Test processes run in parallel. One links the binary; the others find it current.
	lock, err := os.Open(directory)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(directory, command)
	runID, runIDPath := os.Getenv(runIDVariable), filepath.Join(directory, "run-id")
	if builtRunID, err := os.ReadFile(runIDPath); err == nil && runID != "" && string(builtRunID) == runID {
		return path, nil
	}
	flags, err := getFlags(directory)
	if err != nil {
		return "", err
	}
	build := exec.Command("go", slices.Concat([]string{"build", "-o", path}, flags, []string{"./cmd/" + command})...)
	build.Dir = moduleRoot
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", path, err, output)
	}
	return path, os.WriteFile(runIDPath, []byte(runID), 0o644)
}

// Result is the outcome of a command.
type Result struct {
	Stdout, Stderr string
	ExitCode       int
}

// RunCommand runs vulcan with the administrator's configuration.
func (c *Cluster) RunCommand(arguments ...string) Result {
	c.t.Helper()
	command := exec.CommandContext(c.t.Context(), c.Executable, arguments...)
	command.Env = append(os.Environ(), config.EnvironmentVariable+"="+c.GetAdminConfigPath())
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); !errors.As(err, new(*exec.ExitError)) {
		require.NoError(c.t, err)
	}
	return Result{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}

// RequireCommand is RunCommand for a command that must succeed. It returns stdout.
func (c *Cluster) RequireCommand(arguments ...string) string {
	c.t.Helper()
	result := c.RunCommand(arguments...)
	require.Zero(c.t, result.ExitCode, "vulcan %s:\n%s%s", strings.Join(arguments, " "), result.Stdout, result.Stderr)
	return result.Stdout
}
