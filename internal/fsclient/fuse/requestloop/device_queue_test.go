package requestloop

import (
	"math"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWaitingReaderLetsAllThreadsSleep(t *testing.T) {
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(timer)
	countSleeps := func() int64 {
		var usage unix.Rusage
		require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
		return usage.Nvcsw
	}
	// The monitor thread also polls while another thread waits for a core, so the best attempt counts.
	const readCount, maxSleepCount = 3, 30
	minSleepCount, buffer := int64(math.MaxInt64), make([]byte, 8)
	delay := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(8 * time.Millisecond))}
	for attempt := 0; attempt < 200 && minSleepCount > maxSleepCount; attempt++ {
		// The monitor thread stops polling during this read, and restarts at its highest rate.
		require.NoError(t, unix.TimerfdSettime(timer, 0, &unix.ItimerSpec{Value: unix.Timespec{Nsec: 50e6}}, nil))
		_, err := NewDeviceQueue(Device(timer)).Read(buffer)
		require.NoError(t, err)
		startCount := countSleeps()
		for range readCount {
			runtime.Gosched() // As in a handler that has waited. The processor is otherwise taken away sooner.
			require.NoError(t, unix.TimerfdSettime(timer, 0, &delay, nil))
			_, err := NewDeviceQueue(Device(timer)).Read(buffer)
			require.NoError(t, err)
		}
		minSleepCount = min(minSleepCount, countSleeps()-startCount)
	}
	require.LessOrEqual(t, minSleepCount, int64(maxSleepCount))
}

func TestReadSurvivesCollectionsAndReportsErrors(t *testing.T) {
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	go func() {
		runtime.GC()
		runtime.GC()
		_, _ = unix.Write(pipe[1], []byte("request"))
	}()
	buffer := make([]byte, 16)
	length, err := NewDeviceQueue(Device(pipe[0])).Read(buffer)
	require.NoError(t, err)
	require.Equal(t, "request", string(buffer[:length]))
	_, err = NewDeviceQueue(Device(pipe[1])).Read(buffer)
	require.ErrorIs(t, err, unix.EBADF)
}

func TestRequestsAreFrequentOnlyAtAHighRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewDeviceQueue(-1)
		for _, interval := range []time.Duration{100 * time.Microsecond, time.Millisecond, 200 * time.Microsecond} {
			for range rateSampleCount {
				time.Sleep(interval)
				queue.recordRequest()
			}
			require.Equal(t, interval < time.Millisecond, queue.areRequestsFrequent.Load(), interval)
		}
	})
}
