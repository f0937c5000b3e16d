package workload

import (
	"context"
	"errors"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
)

type failingRestorer struct{ err error }

func (r failingRestorer) Restore(_ context.Context, path string, _ client.RestoreOptions) (client.CopyResult, error) {
	return client.CopyResult{}, &fs.PathError{Op: "restore", Path: path, Err: r.err}
}

func TestRestoreWithinRetentionMayFailOnlyAsUnavailable(t *testing.T) {
	for _, testCase := range []struct {
		err                    error
		expectedFailureCounts  map[string]int
		expectedViolationCount int
	}{
		{client.ErrUnavailable, map[string]int{"EIO": 1}, 0},
		{client.ErrNoRevision, map[string]int{"ENODATA": 1}, 1},
		{unix.EEXIST, map[string]int{"EEXIST": 1}, 1},
		{errors.New("unclassified"), map[string]int{}, 1},
	} {
		t.Run(testCase.err.Error(), func(t *testing.T) {
			result := history.Check(recordWorker(t, history.ClassRetained, func(w *worker) {
				w.options.Client, w.options.Retention = failingRestorer{testCase.err}, time.Hour
				w.restoreFile(savedFile{object: w.object, value: newValue(smallFileSize), time: w.history.Now()})
			}), 0)
			require.Equal(t, testCase.expectedFailureCounts, result.FailureCounts)
			require.Len(t, result.Violations, testCase.expectedViolationCount)
		})
	}
}
