package daemon

import (
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// While a goroutine runs, the monitor is the only thread that stays in nanosleep.
func TestListThreadsIdentifiesTheMonitor(t *testing.T) {
	const expectedSampleCount = 200
	threadID, _, err := listThreads()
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

// The monitor starts a thread when it takes a processor from a blocked system call.
func TestThreadsThatTheMonitorStartsLoseItsTimerSlack(t *testing.T) {
	require.NoError(t, raiseMonitorTimerSlack(t.Context()), "setting another thread's timer slack needs CAP_SYS_NICE")
	var sleepers sync.WaitGroup
	for range 200 {
		sleepers.Go(func() { _ = unix.Nanosleep(&unix.Timespec{Nsec: 500e6}, nil) })
	}
	sleepers.Wait()
	monitorID, otherIDs, err := listThreads()
	require.NoError(t, err)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		requireTimerSlack(c, monitorID, monitorTimerSlack)
		for _, id := range otherIDs {
			requireTimerSlack(c, id, timerSlack)
		}
	}, 10*threadCheckInterval, threadCheckInterval/10)
}

func requireTimerSlack(t require.TestingT, threadID string, expected time.Duration) {
	slack, err := os.ReadFile("/proc/" + threadID + "/timerslack_ns")
	require.NoError(t, err)
	require.Equal(t, strconv.FormatInt(expected.Nanoseconds(), 10)+"\n", string(slack), "thread %s", threadID)
}
