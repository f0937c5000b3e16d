package workload

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
)

// checkWorker checks the history of one worker on a local directory. ENOSPC by itself is no violation.
func checkWorker(t *testing.T, class history.Class, run func(*worker)) []history.Violation {
	return checkWithFullCluster(recordWorker(t, class, run))
}

func checkWithFullCluster(operations []*history.Operation) []history.Violation {
	for _, operation := range operations {
		operation.IsFailureExpected = operation.Failure == "ENOSPC"
	}
	return history.Check(operations, 0).Violations
}

func recordWorker(t *testing.T, class history.Class, run func(*worker)) []*history.Operation {
	return recordLocalDirectory(t, func(options Options, writer *history.Writer) {
		r, err := newRecorder(t.Context(), options, writer)
		require.NoError(t, err)
		require.NoError(t, r.makeTopDirectories())
		w := r.newWorker(options.Mounts[0])
		w.object = history.Object{Class: class, ID: 1}
		require.NoError(t, w.openRoot())
		defer w.closeRoot()
		run(w)
	})
}

// limitFileSize makes the writes of w give ENOSPC at offset maxSize.
func limitFileSize(w *worker, maxSize int) {
	w.pwrite = func(descriptor int, data []byte, offset int64) (int, error) {
		if int(offset) >= maxSize {
			return -1, unix.ENOSPC
		}
		return unix.Pwrite(descriptor, data[:min(len(data), maxSize-int(offset))], offset)
	}
}

// overwriteOnlyFile replaces the content of the one file that w has created.
func overwriteOnlyFile(t *testing.T, w *worker, data []byte) {
	paths, err := filepath.Glob(filepath.Join(w.mount, "*", "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.NoError(t, os.WriteFile(paths[0], data, 0o644))
}

func TestNewFileMustHoldExactlyTheAcceptedBytes(t *testing.T) {
	const size = 9000
	value := newValue(size)
	data := generateContent(value)
	saveFunctions := map[history.Class]func(*worker) bool{
		history.ClassSaved: func(w *worker) bool { return w.createAndSaveFile(value, 0) },
		history.ClassReplaced: func(w *worker) bool {
			_, err := w.saveTemporaryFile(value)
			return err == nil
		},
	}
	// The refusal is within the value, within the first write, at the last write, and within the last write.
	for _, acceptedLength := range []int{4, 4096, size - 1000, size - 1} {
		wrongData := slices.Clone(data[:acceptedLength])
		wrongData[acceptedLength-1]++
		for name, storedData := range map[string][]byte{
			"exact": data[:acceptedLength], "shorter": data[:acceptedLength-1], "longer": data[:acceptedLength+1],
			"empty": nil, "whole": data[:size], "wrong byte": wrongData,
			"other version": generateContent(value ^ 2<<sizeBits)[:acceptedLength],
		} {
			for class, saveFile := range saveFunctions {
				t.Run(fmt.Sprint(class, " ", acceptedLength, " ", name), func(t *testing.T) {
					violations := checkWorker(t, class, func(w *worker) {
						limitFileSize(w, acceptedLength)
						require.False(t, saveFile(w))
						overwriteOnlyFile(t, w, storedData)
					})
					require.Equal(t, name == "exact", len(violations) == 0, "violations: %v", violations)
				})
			}
		}
	}
}

func TestPrefixWithoutRefusalIsAViolation(t *testing.T) {
	for _, length := range []int{4, 4096, 8000} {
		t.Run(fmt.Sprint(length), func(t *testing.T) {
			require.Len(t, checkWorker(t, history.ClassSaved, func(w *worker) {
				value := newValue(9000)
				require.True(t, w.createAndSaveFile(value, 0))
				overwriteOnlyFile(t, w, generateContent(value)[:length])
			}), 1)
		})
	}
}

// A local directory reports no error at close, so each case has that violation.
func TestRefusedRewriteMustFailCloseAndKeepThePreviousVersion(t *testing.T) {
	previous, next := newValue(9000), newValue(9000)
	for _, testCase := range []struct {
		name           string
		storedData     []byte
		violationCount int
	}{
		{"previous version", generateContent(previous), 1},
		{"accepted bytes", generateContent(next)[:8000], 2},
		{"whole", generateContent(next), 2},
		{"empty", nil, 2},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			violations := checkWorker(t, history.ClassTimed, func(w *worker) {
				require.True(t, w.createAndSaveFile(previous, 0))
				limitFileSize(w, 8000)
				require.False(t, w.rewriteFile(next))
				overwriteOnlyFile(t, w, testCase.storedData)
			})
			require.Len(t, violations, testCase.violationCount)
			require.Contains(t, violations[0].Detail, "close succeeded")
		})
	}
}

func TestRefusedBytesMustNotBeStored(t *testing.T) {
	for class, writeOnce := range map[history.Class]func(*worker){
		history.ClassLog:     (*worker).stepLog,
		history.ClassCounter: (*worker).incrementCounter,
		history.ClassSaved:   func(w *worker) { w.createAndSaveFile(newValue(9000), 0) },
	} {
		for _, isStored := range []bool{false, true} {
			t.Run(fmt.Sprint(class, " ", isStored), func(t *testing.T) {
				violations := checkWorker(t, class, func(w *worker) {
					require.NoError(t, behaviors[class].prepare(w))
					w.pwrite = func(descriptor int, data []byte, offset int64) (int, error) {
						if isStored {
							_, err := unix.Pwrite(descriptor, data, offset)
							require.NoError(t, err)
						}
						return -1, unix.ENOSPC
					}
					writeOnce(w)
				})
				require.Equal(t, isStored, len(violations) > 0, "violations: %v", violations)
			})
		}
	}
}

func TestShortCopyNeedsAFullClusterAndSavesExactlyItsCount(t *testing.T) {
	const size = 9000
	// A call copies storedLength bytes and returns count. Further calls give ENOSPC.
	type copyCall struct{ storedLength, count int }
	for name, testCase := range map[string]struct {
		calls   []copyCall
		isValid bool
	}{
		"refused at once":     {nil, true},
		"short, then refused": {[]copyCall{{4096, 4096}}, true},
		"short twice":         {[]copyCall{{4096, 4096}, {1, 1}}, true},
		"short, then whole":   {[]copyCall{{4096, 4096}, {size - 4096, size - 4096}}, true},
		"count too low":       {[]copyCall{{4096, 4095}}, false},
		"count too high":      {[]copyCall{{4096, 4097}}, false},
		"false end":           {[]copyCall{{0, 0}}, false},
		"short, then end":     {[]copyCall{{4096, 4096}, {0, 0}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			operations := recordWorker(t, history.ClassSaved, func(w *worker) {
				value, calls := newValue(size), testCase.calls
				require.True(t, w.createAndSaveFile(value, 0))
				w.copyFileRange = func(source int, _ *int64, target int, _ *int64, _, _ int) (int, error) {
					if len(calls) == 0 {
						return -1, unix.ENOSPC
					}
					call := calls[0]
					calls = calls[1:]
					_, err := unix.CopyFileRange(source, nil, target, nil, call.storedLength, 0)
					return call.count, err
				}
				w.moveContent(savedFile{object: w.object, value: value}, w.copyFile)
			})
			require.NotEmpty(t, history.Check(operations, 0).Violations, "the cluster is not full")
			violations := checkWithFullCluster(operations)
			require.Equal(t, testCase.isValid, len(violations) == 0, "violations: %v", violations)
		})
	}
}
