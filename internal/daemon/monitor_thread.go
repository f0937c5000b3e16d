package daemon

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
)

// monitorTimerSlack is the timer slack of the Go runtime's monitor thread in a
// mount. A reader that blocks on /dev/fuse keeps that thread polling for 10 ms
// after each request, however few requests there are (journal/scale.md). A mount
// has spare processors for its readers, so it rarely waits for the monitor.
const monitorTimerSlack = 5 * time.Millisecond

// threadCheckInterval bounds how long another thread keeps monitorTimerSlack.
const threadCheckInterval = time.Second

// raiseMonitorTimerSlack needs CAP_SYS_NICE.
func raiseMonitorTimerSlack(ctx context.Context) error {
	monitorID, _, err := listThreads()
	if err == nil {
		err = setTimerSlack(monitorID, monitorTimerSlack)
	}
	if err == nil {
		go resetInheritedTimerSlack(ctx)
	}
	return err
}

// resetInheritedTimerSlack gives new threads timerSlack until ctx ends. The monitor
// starts some of those that run goroutines, and a thread inherits its creator's slack.
func resetInheritedTimerSlack(ctx context.Context) {
	for checkedCount := 0; ctxtime.Sleep(ctx, threadCheckInterval); {
		threadCount, _ := runtime.ThreadCreateProfile(nil)
		if threadCount == checkedCount {
			continue
		}
		if _, otherIDs, err := listThreads(); err == nil {
			checkedCount = threadCount
			for _, id := range otherIDs {
				_ = setTimerSlack(id, timerSlack) // The thread may have exited.
			}
		}
	}
}

func setTimerSlack(threadID string, slack time.Duration) error {
	return os.WriteFile("/proc/"+threadID+"/timerslack_ns", strconv.AppendInt(nil, slack.Nanoseconds(), 10), 0)
}

// listThreads takes the first thread that the runtime started for the monitor.
// The kernel lists threads in the order of their creation.
func listThreads() (monitorID string, otherIDs []string, err error) {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return "", nil, err
	}
	defer directory.Close()
	ids, err := directory.Readdirnames(0)
	if err != nil {
		return "", nil, err
	}
	if len(ids) < 2 {
		return "", nil, fmt.Errorf("%s lists %d threads, expected at least 2", directory.Name(), len(ids))
	}
	return ids[1], append(ids[2:], ids[0]), nil
}
