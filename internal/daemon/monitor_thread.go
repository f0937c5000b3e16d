package daemon

import (
	"fmt"
	"os"
	"strconv"
	"time"
)

// monitorTimerSlack is the timer slack of the Go runtime's monitor thread in a
// mount. A reader that blocks on /dev/fuse keeps that thread polling for 10 ms
// after each request, however few requests there are (journal/scale.md). A mount
// has spare processors for its readers, so it rarely waits for the monitor.
const monitorTimerSlack = 5 * time.Millisecond

// raiseMonitorTimerSlack needs CAP_SYS_NICE.
func raiseMonitorTimerSlack() error {
	threadID, err := findMonitorThread()
	if err != nil {
		return err
	}
	return os.WriteFile("/proc/"+threadID+"/timerslack_ns", strconv.AppendInt(nil, monitorTimerSlack.Nanoseconds(), 10), 0)
}

// findMonitorThread returns the id of the first thread that the runtime started.
// The kernel lists threads in the order of their creation.
func findMonitorThread() (string, error) {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return "", err
	}
	defer directory.Close()
	threadIDs, err := directory.Readdirnames(0)
	if err != nil {
		return "", err
	}
	if len(threadIDs) < 2 {
		return "", fmt.Errorf("%s lists %d threads, expected at least 2", directory.Name(), len(threadIDs))
	}
	return threadIDs[1], nil
}
