package daemon

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// While a goroutine runs, the monitor is the only thread that stays in nanosleep.
func TestFindMonitorThreadReturnsThePollingThread(t *testing.T) {
	const expectedSampleCount = 200
	threadID, err := findMonitorThread()
	require.NoError(t, err)
	deadline := time.Now().Add(time.Minute)
	for sleepingCount := 0; sleepingCount < expectedSampleCount; sleepingCount++ {
		call, err := os.ReadFile("/proc/self/task/" + threadID + "/syscall")
		require.NoError(t, err)
		if !strings.HasPrefix(string(call), strconv.Itoa(unix.SYS_NANOSLEEP)+" ") {
			sleepingCount = 0
			require.True(t, time.Now().Before(deadline), "thread %s is in system call %q, expected nanosleep", threadID, call)
		}
	}
}
