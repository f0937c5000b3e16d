package linkprobe

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc"
)

func TestLinkFailsOnlyWithoutASuccessInItsWindow(t *testing.T) {
	l := &link{target: target{schedule: schedule{window: 3 * time.Second}}, startTime: time.Now()}
	getTime := func(seconds int) time.Time { return l.startTime.Add(time.Duration(seconds) * time.Second) }
	l.recordProbe(getTime(1), time.Millisecond, nil, rpc.LinkStatistics{})
	require.Nil(t, l.buildReport(getTime(1)), "the window is incomplete")
	l.recordProbe(getTime(2), 99*time.Millisecond, nil, rpc.LinkStatistics{})
	l.recordProbe(getTime(3), ProbeTimeout, context.DeadlineExceeded, rpc.LinkStatistics{})

	report := l.buildReport(getTime(4))
	require.False(t, report.HasFailed)
	require.EqualValues(t, time.Millisecond, report.MinLatencyNanoseconds)
	require.EqualValues(t, 50*time.Millisecond, report.MeanLatencyNanoseconds)
	require.True(t, l.buildReport(getTime(6)).HasFailed)

	l.recordProbe(getTime(7), time.Millisecond, nil, rpc.LinkStatistics{})
	require.Nil(t, l.buildReport(getTime(60)), "a pause of the observer is no failure")
}

func TestOnlySustainedLossMakesALinkLossy(t *testing.T) {
	for name, test := range map[string]struct {
		lostCounts      []int64
		isLossyExpected bool
	}{
		"three percent":            {[]int64{3, 3, 3, 3}, true},
		"below one percent":        {[]int64{1, 1, 1, 1, 1, 0, 0, 0}, false},
		"one burst":                {[]int64{0, 90, 0, 0}, false},
		"spurious retransmissions": {[]int64{5, -5, 5, -5, 5, -5}, false},
		"ended":                    {[]int64{9, 9, 9, 0, 0, 0, 0, 0, 0, 0, 0, 0}, false},
	} {
		var window LossWindow
		for index, lostCount := range test.lostCounts {
			statistics := rpc.LinkStatistics{SentSegmentCount: 100, LostSegmentCount: lostCount}
			window.AddStatistics(time.Unix(int64(index), 0), statistics)
		}
		require.Equal(t, test.isLossyExpected, window.SumCounts().IsLossy(), name)
	}
}

func TestThrottledLinkStaysSuspectDespiteFastProbes(t *testing.T) {
	l, start := &link{target: target{schedule: fullObserverSchedule}}, time.Now()
	recordProbe := func(elapsed, latency time.Duration) time.Duration {
		return l.recordProbe(start.Add(elapsed), latency, nil, rpc.LinkStatistics{})
	}
	require.Equal(t, l.interval, recordProbe(0, time.Millisecond))
	require.Equal(t, l.suspectInterval, recordProbe(time.Second, 100*time.Millisecond))
	require.Equal(t, l.suspectInterval, recordProbe(throttledRetention, time.Millisecond))
	require.Equal(t, l.interval, recordProbe(throttledRetention+time.Second, time.Millisecond))
}
