package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// newOptions returns a small run on three clients of one local directory.
func newOptions(t *testing.T) Options {
	return Options{
		Mounts: slices.Repeat([]string{t.TempDir()}, 3), Scale: 0.02, Seed: 7, Duration: 300 * time.Millisecond,
	}
}

func getRoot(options Options, workload string) string {
	return filepath.Join(options.Mounts[0], fmt.Sprintf("vulcan-bench-%s-%d", workload, options.Seed))
}

func runWorkers(ctx context.Context, workload string, options Options, workerCount int) ([]*Report, error) {
	reports := make([]*Report, workerCount)
	var group errgroup.Group
	for index := range workerCount {
		own := options
		own.WorkerIndex, own.WorkerCount = index, workerCount
		group.Go(func() (err error) {
			reports[index], err = Run(ctx, workload, own)
			return err
		})
	}
	return reports, group.Wait()
}

// damageBefore makes options apply damage to the files that match pattern when stage starts.
func damageBefore(t *testing.T, options *Options, stage, pattern string, damage func(path string) error) {
	options.Progress = func(progress Progress) {
		if progress.Stage != stage || progress.Done != 0 {
			return
		}
		paths, err := filepath.Glob(filepath.Join(options.Mounts[0], "*", pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			require.NoError(t, damage(path))
		}
	}
}

func editFile(edit func(data []byte) []byte) func(path string) error {
	return func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.WriteFile(path, edit(data), 0o644)
	}
}

var (
	flipLastBit = editFile(func(data []byte) []byte { data[len(data)-1] ^= 1; return data })
	dropByte    = editFile(func(data []byte) []byte { return data[:len(data)-1] })
	appendByte  = editFile(func(data []byte) []byte { return append(data, 0) })
	// flipEveryPage damages whatever range a random read chooses.
	flipEveryPage = editFile(func(data []byte) []byte {
		for offset := 100; offset < len(data); offset += contentPageSize {
			data[offset] ^= 1
		}
		return data
	})
)

func createSibling(suffix string) func(path string) error {
	return func(path string) error { return os.WriteFile(path+suffix, nil, 0o644) }
}

func TestWorkloadsPassOnLocalDirectory(t *testing.T) {
	expectedCounts := map[string]map[string]int64{
		"wave":          {"wave": 40},
		"ops":           {"create": 48, "rm_rf": 24, "write_1m_one_stream": 20, "read_4k": 768},
		"hotdir":        {"create": 60, "rename_control": 60, "directory-rename": 60},
		"hotfile":       {"one_reader": 1, "all_readers": 3},
		"churn":         {},
		"large-files":   {"shared_load": 48, "merge": 1920, "regions": 3, "huge_file": 240, "reread_after_touch": 3},
		"publish":       {"publish": 80},
		"single-caller": {"tar_x": 1, "warm_linked_import": 1, "git_status": 1, "rm_r": 1},
		"peak":          {"metadata": 4, "write": 1, "read": 1},
	}
	for workload, counts := range expectedCounts {
		t.Run(workload, func(t *testing.T) {
			options := newOptions(t)
			report, err := Run(t.Context(), workload, options)
			require.NoError(t, err)
			require.NoError(t, report.Err())
			require.Positive(t, report.Phases[0].RatePerSecond)
			require.Positive(t, report.LongestCall.Milliseconds)
			for name, count := range counts {
				require.Equal(t, count, report.GetPhase(name).Count, name)
			}
			require.NoDirExists(t, getRoot(options, workload))
		})
	}
}

func TestWrongAnswersFailRun(t *testing.T) {
	cases := []struct {
		name, workload, stage, pattern string
		damage                         func(path string) error
		expectedError                  string
	}{
		{"flipped bit", "wave", "wave", "inputs/03/*", flipLastBit, "differs from the saved content"},
		{"short file", "wave", "wave", "inputs/03/*", dropByte, "bytes, expected"},
		{"long file", "wave", "wave", "inputs/03/*", appendByte, "bytes, expected"},
		{"missing file", "wave", "wave", "inputs/03/*", os.Remove, "no such file"},
		{"wrong size", "wave", "wave", "software/*/*/*/*/*/*.py", appendByte, "has size"},
		{"present name", "wave", "wave", "software/*/*/*/*/*/*.py", createSibling(".so"), "expected ENOENT"},
		{"extra entry", "wave", "wave", runDirectory, createSibling("/extra"), `unexpected entry "extra"`},
		{"missing entry", "wave", stageVerify, "run/job000003*", os.RemoveAll, `lacks "job000003`},
		{"pread", "ops", "random_read_64k", "stream_1m_0", flipEveryPage, "differs from the saved content"},
		{"mmap", "ops", "random_mmap_64k", "stream_1m_0", flipEveryPage, "differs from the saved content"},
		{"hot file", "hotfile", "all_readers", "hot.idx", flipLastBit, "differs from the saved content"},
		{"merged file", "large-files", "merge", "merge_7", flipLastBit, "differs from the saved content"},
		{"region", "large-files", "regions", "alignments_1", flipEveryPage, "differs from the saved content"},
		{
			"second claim", "publish", "publish", publishDirectory, createSibling("/claim3"),
			"19 exclusive creates of 20",
		},
		{"lost module", "single-caller", "du", "tree/*/*/module1.py", os.Remove, `printed "59"`},
		{"churned file", "churn", stageVerify, "0/*", flipLastBit, "differs from the saved content"},
	}
	for _, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			options := newOptions(t)
			if testCase.workload == "ops" {
				options.Parts = []string{partLargeIO}
			}
			damageBefore(t, &options, testCase.stage, testCase.pattern, testCase.damage)
			report, err := Run(t.Context(), testCase.workload, options)
			require.NoError(t, err)
			require.ErrorContains(t, report.Err(), testCase.expectedError)
			require.Positive(t, report.WrongAnswers)
			require.DirExists(t, getRoot(options, testCase.workload))
		})
	}
}

func TestWaveFailsEveryJobOnDamagedReferences(t *testing.T) {
	options := newOptions(t)
	damageBefore(t, &options, "wave", "references/*", flipEveryPage)
	report, err := Run(t.Context(), "wave", options)
	require.NoError(t, err)
	require.Zero(t, report.GetPhase("wave").Count)
	require.GreaterOrEqual(t, report.WrongAnswers, 40)
}

func TestWaveCheckFindsDamageInKeptRun(t *testing.T) {
	options := newOptions(t)
	options.KeepFiles = true
	_, err := Run(t.Context(), "wave", options)
	require.NoError(t, err)

	check := Options{Mounts: options.Mounts[:1], Seed: options.Seed}
	report, err := Run(t.Context(), "wave-check", check)
	require.NoError(t, err)
	require.NoError(t, report.Err())
	require.EqualValues(t, softwareFileCount+3+3*40, report.GetPhase("check").Count)

	damageBefore(t, &check, "check", "run/*.bam", flipLastBit)
	report, err = Run(t.Context(), "wave-check", check)
	require.NoError(t, err)
	require.Equal(t, 30, report.WrongAnswers)
}

func TestWorkersShareOneRun(t *testing.T) {
	options := newOptions(t)
	reports, err := runWorkers(t.Context(), "wave", options, 3)
	require.NoError(t, err)
	for _, report := range reports {
		require.NoError(t, report.Err())
		require.Equal(t, 9, report.MountCount)
		require.EqualValues(t, 40, report.GetPhase("wave").Count)
		require.Equal(t, reports[0].Phases, report.Phases)
	}
	require.NoDirExists(t, getRoot(options, "wave"))
}

func TestWorkersWithDifferentOptionsAbort(t *testing.T) {
	first := newOptions(t)
	first.WorkerCount = 2
	second := first
	second.WorkerIndex, second.Scale = 1, 0.03
	firstErr := make(chan error)
	go func() {
		_, err := Run(t.Context(), "wave", first)
		firstErr <- err
	}()
	_, err := Run(t.Context(), "wave", second)
	require.ErrorContains(t, err, "differ from those of worker 0")
	require.ErrorContains(t, <-firstErr, "aborted by worker 1")
}

func TestPeakVerifiesEveryKindOfMutation(t *testing.T) {
	options := newOptions(t)
	options.Scale, options.Parts = 3, []string{partMetadata}
	reports, err := runWorkers(t.Context(), "peak", options, 2)
	require.NoError(t, err)
	require.NoError(t, reports[0].Err())
	var text strings.Builder
	reports[0].WriteCalls(&text)
	for _, call := range []string{"create", "rename", "unlink", "stat", "open"} {
		require.Contains(t, text.String(), call)
	}
}

func TestCancellationStopsRun(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	options := newOptions(t)
	options.Progress = func(progress Progress) {
		if progress.Stage == "wave" {
			cancel()
		}
	}
	_, err := Run(ctx, "wave", options)
	require.ErrorIs(t, err, context.Canceled)
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	for expected, change := range map[string]func(*Options){
		"mounts=":          func(o *Options) { o.Mounts = nil },
		"mounts: stat":     func(o *Options) { o.Mounts[0] += "/absent" },
		"scale=-1":         func(o *Options) { o.Scale = -1 },
		"worker-index=2":   func(o *Options) { o.WorkerIndex, o.WorkerCount = 2, 2 },
		"nonzero seed":     func(o *Options) { o.Seed, o.WorkerCount = 0, 2 },
		`unknown part "x"`: func(o *Options) { o.Parts = []string{"x"} },
	} {
		options := newOptions(t)
		change(&options)
		_, err := Run(t.Context(), "ops", options)
		require.ErrorContains(t, err, expected)
	}
}
