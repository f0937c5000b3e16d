package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/testing/faulttest/history"
)

// The harness compares the interval of a failure with the samples of status.
func TestRecordedFailureCoversItsCall(t *testing.T) {
	const callDuration = 20 * time.Millisecond
	var startTime int64
	operations := recordWorker(t, history.ClassSaved, func(w *worker) {
		startTime, w.longestCall = w.history.Now(), 0
		w.recordFailure(w.timeCall(func() error {
			time.Sleep(callDuration)
			return unix.EIO
		}))
	})
	require.Len(t, operations, 2, "the failure and the final read of the audit")
	require.Equal(t, "EIO", operations[0].Failure)
	require.GreaterOrEqual(t, operations[0].Start, startTime)
	require.GreaterOrEqual(t, time.Duration(operations[0].End-operations[0].Start), callDuration)
}
