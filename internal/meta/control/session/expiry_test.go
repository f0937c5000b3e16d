package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

func TestG4ExpiryDependsOnWhomTheLeaderReaches(t *testing.T) {
	const timeout, testDuration = 30 * time.Second, time.Hour
	for name, testCase := range map[string]struct {
		sessionCount, renewingCount, relayedCount int
		// Until isolationTime, the leader receives nothing.
		isolationTime, expected time.Duration
	}{
		"the only client fails":     {sessionCount: 1, expected: timeout},
		"a minority fails":          {sessionCount: 100, renewingCount: 60, expected: timeout},
		"a few of a few fail":       {sessionCount: 4, renewingCount: 1, expected: timeout},
		"a majority is unreachable": {sessionCount: 100, renewingCount: 2, expected: outageTimeoutFactor * timeout},
		"all are unreachable":       {sessionCount: 2, expected: outageTimeoutFactor * timeout},
		"clients reach only others": {sessionCount: 2, relayedCount: 2, expected: testDuration},
		"a client fails meanwhile":  {sessionCount: 2, relayedCount: 1, expected: timeout},
		"the leader is isolated":    {sessionCount: 1, isolationTime: testDuration, expected: testDuration},
		"one client does not return": {
			sessionCount: 2, renewingCount: 1, isolationTime: 30 * time.Minute, expected: 30*time.Minute + timeout,
		},
	} {
		tracker := NewTracker()
		var live []ids.SessionID
		for id := range testCase.sessionCount {
			live = append(live, ids.SessionID(id))
		}
		var survivalTime time.Duration
		for now := time.Duration(0); now <= testDuration; now += time.Second {
			epoch, isIsolated := ids.Epoch(now/time.Second), now <= testCase.isolationTime
			for id := 0; id < testCase.renewingCount && !isIsolated; id++ {
				tracker.RecordRenewal(ids.SessionID(id), epoch, now)
			}
			for id := range testCase.relayedCount {
				tracker.RecordRelayedRenewals([]uint64{uint64(id)}, now)
			}
			if len(tracker.FindExpired(live, now, timeout, isIsolated)) > 0 {
				break
			}
			survivalTime = now
		}
		require.Equal(t, testCase.expected, survivalTime, name)
	}
}

func TestG4UnreportedSessionCountsAsLoggedHorizon(t *testing.T) {
	tracker, live := NewTracker(), []ids.SessionID{1, 2}
	tracker.RecordRenewal(1, 9, 0)
	horizon, holder := tracker.ComputeHorizon(live, 10, 4)
	require.EqualValues(t, 4, horizon)
	require.EqualValues(t, 2, holder)

	tracker.RecordRenewal(2, 10, 0)
	tracker.RecordRenewal(2, 5, 0) // A delayed duplicate.
	horizon, _ = tracker.ComputeHorizon(live, 10, 4)
	require.EqualValues(t, 9, horizon)
}

func TestG4TimerStartsWhenLeaderFirstSeesSession(t *testing.T) {
	tracker, live := NewTracker(), []ids.SessionID{1, 2, 3, 4, 5}
	require.Empty(t, tracker.FindExpired(live, time.Hour, time.Minute, false))
	tracker.RecordRenewal(2, 1, time.Hour+time.Minute)
	for _, id := range live[2:] { // Without these renewals, the tracker would detect an outage.
		tracker.RecordRenewal(id, 1, time.Hour+2*time.Minute)
	}
	require.Equal(t, []uint64{1}, tracker.FindExpired(live, time.Hour+2*time.Minute, time.Minute, false))
}

func TestG4LaggingSessionSurvivesUntilItStopsRenewing(t *testing.T) {
	const timeout, workDuration = time.Minute, 3 * 24 * time.Hour
	tracker, live := NewTracker(), []ids.SessionID{1, 2}
	var epoch ids.Epoch
	for now := time.Duration(0); now <= workDuration; now += timeout / 2 {
		epoch++
		tracker.RecordRenewal(1, 1, now)
		tracker.RecordRenewal(2, epoch, now)
		tracker.UpdateLags(live, epoch, now)
		require.Empty(t, tracker.FindExpired(live, now, timeout, false), "at %v", now)
		var expected []Lag
		if duration := now - maxEpochLag*timeout/2; duration > maxLagTime {
			expected = []Lag{{Session: 1, Duration: duration}}
		}
		require.Equal(t, expected, tracker.ListLags(live, now))
	}
	horizon, _ := tracker.ComputeHorizon(live, epoch, 1)
	require.EqualValues(t, 1, horizon)

	end := workDuration + timeout + time.Second
	tracker.RecordRenewal(2, epoch, end)
	require.Equal(t, []uint64{1}, tracker.FindExpired(live, end, timeout, false))
}
