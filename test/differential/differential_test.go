// Package differential runs seeded random programs on a mount and on a local directory, and
// requires every call to give the same result. A failing program is shrunk before it is printed.
//
//	go test ./test/differential -programs 2000 -timeout 1h
//	go test ./test/differential -run TestMountAgreesWithLocalDirectory/HandOff -seed 17 -programs 1
package differential

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

const shrinkTimeout = 30 * time.Second

var (
	firstSeed       = flag.Uint64("seed", 1, "seed of each profile's first program")
	programCount    = flag.Uint64("programs", 12, "number of programs of each profile")
	maxFailureCount = flag.Int("failures", 1, "number of failing programs after which a profile stops")
)

func TestMain(m *testing.M) {
	if os.Getenv(interpreterVariable) == "" {
		m.Run()
	} else if err := runInterpreter(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func TestMountAgreesWithLocalDirectory(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MountCount: 2, Configure: collectGarbageEarly})
	t.Run("KnownDifference", func(t *testing.T) { requireDifferenceIsFoundAndShrunk(t, cluster.Mounts) })
	t.Run("DelayedRelease", func(t *testing.T) {
		require.Empty(t, compareRuns(t, cluster.Mounts, generateProgram(generateDelayedRelease, 1)))
	})
	for name, profile := range profiles {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			failureCount := 0
			for seed := *firstSeed; seed < *firstSeed+*programCount && failureCount < *maxFailureCount; seed++ {
				if report := checkProgram(t, cluster.Mounts, generateProgram(profile, seed)); report != "" {
					t.Errorf("-run %s -seed %d -programs 1\n%s", t.Name(), seed, report)
					failureCount++
				}
			}
		})
	}
}

// collectGarbageEarly bounds the disk use of a long run.
func collectGarbageEarly(_ localcluster.Node, file *config.File) {
	file.Meta.GCInterval.Duration = 2 * time.Second
	file.Meta.Retention = new(config.Duration)
}

// checkProgram returns the listing of the shortest failing program that it can derive, or "".
func checkProgram(t *testing.T, mounts []string, steps program) string {
	report := compareRuns(t, mounts, steps)
	if report == "" {
		return ""
	}
	deadline := time.Now().Add(shrinkTimeout)
	shrinkProgram(steps, func(reduced program) bool {
		if time.Now().After(deadline) {
			return false
		}
		reducedReport := compareRuns(t, mounts, reduced)
		report = cmp.Or(reducedReport, report)
		return reducedReport != ""
	})
	return report
}

// compareRuns runs a program in both kinds of directory. It returns a listing if a result differs, or "".
func compareRuns(t *testing.T, mounts []string, steps program) string {
	local, err := os.MkdirTemp("", "vulcan-differential-")
	require.NoError(t, err)
	name := filepath.Base(local)
	require.NoError(t, os.Mkdir(filepath.Join(mounts[0], name), 0o755))
	defer func() {
		require.NoError(t, os.RemoveAll(local))
		require.NoError(t, os.RemoveAll(filepath.Join(mounts[0], name)))
	}()

	expected, err := runProgram(t.Context(), steps, [2]string{local + "/file", local + "/file"}, true)
	require.NoError(t, err, "the reference run failed:\n%s", steps.formatListing("", expected, expected))
	steps = steps.mapCalls(func(c *call) {
		require.NotEmpty(t, expected[c.ID], "the reference run has no result for %v", c)
		c.IsSkipped = expected[c.ID] == unspecifiedResult
	})
	paths := [2]string{filepath.Join(mounts[0], name, "file"), filepath.Join(mounts[1], name, "file")}
	actual, err := runProgram(t.Context(), steps, paths, false)
	if err != nil {
		return fmt.Sprintf("%sthe run on the mount failed: %v", steps.formatListing("", expected, actual), err)
	}
	if maps.Equal(expected, actual) {
		return ""
	}
	return steps.formatListing("", expected, actual)
}

// generateDelayedRelease has an fstat arrive before the RELEASE of another handle, which a duplicate keeps open.
func generateDelayedRelease(generator) program {
	return program{newStep(
		call{Name: "open", Flags: os.O_RDWR | os.O_CREATE | os.O_EXCL}, call{Name: "pwrite", Length: 11},
		call{Name: "open", Slot: 1, Flags: os.O_RDWR}, call{Name: "dup", Slot: 1, Flags: 2},
		call{Name: "pwrite", Slot: 1, Offset: 1, Length: 14}, call{Name: "close", Slot: 1},
		call{Name: "fstat"}, call{Name: "pwrite", Offset: 8, Length: 11},
	)}
}

// A reader keeps the version that it opened, unlike on a local disk, so this program must fail.
func requireDifferenceIsFoundAndShrunk(t *testing.T, mounts []string) {
	report := checkProgram(t, mounts, generateProgram(func(generator) program {
		return program{
			newStep(call{Name: "write-file", Length: 9}), newStep(call{Name: "stat"}), newStep(call{Name: "open"}),
			newStep(call{Name: "write-file", Length: 5, Mount: 1}),
			newStep(newFork(newStep(call{Name: "stat"}), newStep(call{Name: "pread", Length: 5}))),
		}
	}, 1))
	require.Regexp(t, `pread .* 5\*#4\n +MOUNT DIFFERS: .* 5\*#1`, report)
	require.NotContains(t, report, "stat")
}
