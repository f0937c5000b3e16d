package session

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

const idleTestTimeout = 30 * time.Second

// runTerms returns the leader time after which a session expires, or an hour. The sessions below renewingCount renew.
func runTerms(t *testing.T, termDuration time.Duration, sessionCount, renewingCount int) (elapsed time.Duration) {
	var live []ids.SessionID
	for id := range sessionCount {
		live = append(live, ids.SessionID(id))
	}
	var logged map[ids.SessionID]time.Duration
	for elapsed < time.Hour {
		tracker := NewTracker()
		tracker.InheritIdleTimes(logged)
		for now := time.Duration(0); now <= termDuration; now += time.Second {
			for _, id := range live[:renewingCount] {
				tracker.RecordRenewal(id, 1, now)
			}
			if expired := tracker.FindExpired(live, now, idleTestTimeout, false); len(expired) > 0 {
				require.EqualValues(t, renewingCount, expired[0])
				return elapsed + now
			}
			require.NoError(t, tracker.LogIdleTimes(live, now, idleTestTimeout,
				func(idleTimes map[ids.SessionID]time.Duration) error {
					logged = idleTimes
					return nil
				}))
		}
		elapsed += termDuration
	}
	return time.Hour
}

func TestDeadSessionExpiresDuringRepeatedElections(t *testing.T) {
	// Each term but the first excludes maxFailoverDelay.
	require.Equal(t, 34*time.Second, runTerms(t, 20*time.Second, 2, 1))
	require.Equal(t, 40*time.Second, runTerms(t, 10*time.Second, 2, 1))
	require.Equal(t, time.Hour, runTerms(t, maxFailoverDelay, 2, 1), "clients may not have found these leaders")
}

func TestNetworkOutageDuringRepeatedElectionsExpiresNoSession(t *testing.T) {
	for termDuration := time.Second; termDuration < time.Minute; termDuration += time.Second {
		require.Equal(t, time.Hour, runTerms(t, termDuration, 2, 0), "terms of %v", termDuration)
		require.Equal(t, time.Hour, runTerms(t, termDuration, 10, 2), "terms of %v", termDuration)
	}
}

func TestRenewedSessionStaysLoggedUntilItsRemovalCommits(t *testing.T) {
	tracker, live := NewTracker(), []ids.SessionID{1}
	tracker.FindExpired(live, 0, idleTestTimeout, false)
	require.NoError(t, tracker.LogIdleTimes(live, 10*time.Second, idleTestTimeout,
		func(idleTimes map[ids.SessionID]time.Duration) error {
			require.Equal(t, map[ids.SessionID]time.Duration{1: 10 * time.Second}, idleTimes)
			tracker.RecordRenewal(1, 1, 10*time.Second)
			require.True(t, tracker.IsLogged(1), "the entry is in flight")
			return nil
		}))
	for _, result := range []error{errors.New("no majority"), nil} {
		require.True(t, tracker.IsLogged(1))
		require.Equal(t, result, tracker.LogIdleTimes(live, 10*time.Second, idleTestTimeout,
			func(idleTimes map[ids.SessionID]time.Duration) error {
				require.Empty(t, idleTimes)
				return result
			}))
	}
	require.False(t, tracker.IsLogged(1))
}

func TestRenewalEndsAnInheritedIdleTime(t *testing.T) {
	tracker, live := NewTracker(), []ids.SessionID{1, 2, 3}
	tracker.InheritIdleTimes(map[ids.SessionID]time.Duration{
		1: idleTestTimeout, 2: idleTestTimeout, 3: idleTestTimeout,
	})
	tracker.RecordRenewal(1, 1, 0)
	tracker.RecordRelayedRenewals([]uint64{2}, 0)
	require.Empty(t, tracker.FindExpired(live, maxFailoverDelay, idleTestTimeout, false))
	require.Equal(t, []uint64{3}, tracker.FindExpired(live, maxFailoverDelay+time.Second, idleTestTimeout, false))
}

// Session 2 has stopped renewing too shortly before the election to be logged.
func TestInheritedTimerWaitsUntilAnOutageIsExcluded(t *testing.T) {
	for _, isCutOff := range []bool{true, false} {
		tracker, live := NewTracker(), []ids.SessionID{1, 2}
		tracker.InheritIdleTimes(map[ids.SessionID]time.Duration{1: 24 * time.Second})
		end := 12 * time.Second
		if isCutOff {
			end = 10 * idleTestTimeout
		}
		for now := time.Duration(0); now <= end; now += time.Second {
			require.Empty(t, tracker.FindExpired(live, now, idleTestTimeout, false), "now=%v", now)
		}
		if !isCutOff {
			tracker.RecordRenewal(2, 1, end)
			require.Equal(t, []uint64{1}, tracker.FindExpired(live, end, idleTestTimeout, false))
		}
	}
}
