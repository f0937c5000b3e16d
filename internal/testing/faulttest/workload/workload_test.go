package workload

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
)

// recordAndCheck runs the load on two clients of a local directory, calls damage, and audits.
func recordAndCheck(t *testing.T, damage func(directory string), classes ...history.Class) *history.Result {
	return checkLocalDirectory(t, func(options Options, writer *history.Writer) {
		options.Classes = classes
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		require.NoError(t, Record(ctx, options, writer))
		damage(options.Mounts[0])
	})
}

// checkLocalDirectory checks the history that record writes, and its audit.
func checkLocalDirectory(t *testing.T, record func(Options, *history.Writer)) *history.Result {
	return history.Check(recordLocalDirectory(t, record), 0)
}

// recordLocalDirectory returns the operations that record writes, and those of its audit.
func recordLocalDirectory(t *testing.T, record func(Options, *history.Writer)) []*history.Operation {
	t.Parallel()
	directory, path := t.TempDir(), filepath.Join(t.TempDir(), "history")
	options := Options{Mounts: []string{directory, directory}, RunName: "test"}
	writer, err := history.NewWriter(path)
	require.NoError(t, err)
	record(options, writer)
	require.NoError(t, writer.Close())

	recorded, err := history.Load(path)
	require.NoError(t, err)
	writer, err = history.NewWriter(path + ".audit")
	require.NoError(t, err)
	require.NoError(t, Audit(t.Context(), options, recorded, writer))
	require.NoError(t, writer.Close())
	recorded, err = history.Load(path, path+".audit")
	require.NoError(t, err)
	return recorded
}

func TestLocalDirectoryKeepsPromisesThatItShares(t *testing.T) {
	classes := []history.Class{history.ClassFiles, history.ClassTree, history.ClassReplaced,
		history.ClassSaved, history.ClassLog, history.ClassCounter}
	result := recordAndCheck(t, func(string) {}, classes...)
	require.Empty(t, result.Violations)
	require.Empty(t, result.FailureCounts)
	require.Len(t, result.AnswerCounts, len(classes))
}

func TestLocalDirectoryViolatesWholeVersions(t *testing.T) {
	result := checkLocalDirectory(t, func(options Options, writer *history.Writer) {
		r, err := newRecorder(t.Context(), options, writer)
		require.NoError(t, err)
		require.NoError(t, r.makeTopDirectories())
		reader, other := r.newWorker(options.Mounts[0]), r.newWorker(options.Mounts[1])
		overwritten := behaviors[history.ClassOverwritten]
		for _, w := range []*worker{reader, other} {
			w.object = history.Object{Class: history.ClassOverwritten, ID: 1}
			require.NoError(t, w.openRoot())
			t.Cleanup(w.closeRoot)
			require.NoError(t, overwritten.prepare(w))
		}
		// A third of the steps write, so the probability that none does is below 1e-11.
		reader.readVersion(func() {
			for range 64 {
				overwritten.step(other)
			}
		})
	})
	require.Len(t, result.Violations, 1)
	require.Contains(t, result.Violations[0].Detail, "differs from its version")
}

func TestAuditFindsLostData(t *testing.T) {
	classes := []history.Class{history.ClassSaved, history.ClassLog, history.ClassCounter}
	result := recordAndCheck(t, func(directory string) {
		paths, err := filepath.Glob(filepath.Join(directory, "*", "*"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Truncate(path, 0))
		}
	}, classes...)
	violated := map[history.Class]bool{}
	for _, violation := range result.Violations {
		violated[violation.Object.Class] = true
	}
	require.Len(t, violated, len(classes))
}

func TestIdentifyContentRejectsMixedVersions(t *testing.T) {
	first, second := newValue(9001), newValue(9001)
	data := generateContent(first)
	value, prefixLength, err := identifyContent(data)
	require.NoError(t, err)
	require.Equal(t, first, value)
	require.Zero(t, prefixLength)

	_, _, err = identifyContent(append(generateContent(first), 0))
	require.ErrorContains(t, err, "has 9002 bytes")
	copy(data[4096:], generateContent(second)[4096:])
	_, _, err = identifyContent(data)
	require.ErrorContains(t, err, "differs from its version")
}

func TestModificationTimeMustAdvanceAndBeNearTrueTime(t *testing.T) {
	const second = int64(time.Second)
	start, end := 100*second, 110*second
	require.NoError(t, checkModificationTime(96*second, 95*second, start, end))
	require.NoError(t, checkModificationTime(114*second, 95*second, start, end))
	require.ErrorContains(t, checkModificationTime(start, start, start, end), "expected an increase")
	require.ErrorContains(t, checkModificationTime(94*second, 0, start, end), "6s before")
	require.ErrorContains(t, checkModificationTime(116*second, 0, start, end), "6s after")
}
