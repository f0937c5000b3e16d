package procfs

import (
	"bytes"
	"time"
)

// Activity describes a set of threads.
type Activity struct {
	// IsRunnable is set if one runs or waits for a CPU, and WaitsForIO if one waits for a disk or a FUSE request.
	IsRunnable, WaitsForIO bool
	// CPUTime is their total so far.
	CPUTime time.Duration
}

// ReadActivity takes the exec lock of each of threads.
func ReadActivity(threads []ThreadID) (activity Activity) {
	for _, thread := range threads {
		status := readProcessFile(thread, "status")
		activity.IsRunnable = activity.IsRunnable || bytes.Contains(status, []byte("\nState:\tR"))
		activity.WaitsForIO = activity.WaitsForIO || bytes.Contains(status, []byte("\nState:\tD")) ||
			bytes.HasPrefix(readProcessFile(thread, "wchan"), []byte("request_wait_answer"))
		activity.CPUTime += time.Duration(ReadCPUTicks(thread) * nanosecondsPerTick)
	}
	return activity
}
