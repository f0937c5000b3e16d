package control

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
		tracker := newSessionTracker()
		var live []ids.SessionID
		for id := range testCase.sessionCount {
			live = append(live, ids.SessionID(id))
		}
		var survivalTime time.Duration
		for now := time.Duration(0); now <= testDuration; now += time.Second {
			epoch, isIsolated := ids.Epoch(now/time.Second), now <= testCase.isolationTime
			for id := 0; id < testCase.renewingCount && !isIsolated; id++ {
				tracker.recordRenewal(ids.SessionID(id), epoch, now)
			}
			for id := range testCase.relayedCount {
				tracker.recordRelayedRenewals([]uint64{uint64(id)}, now)
			}
			if len(tracker.findExpired(live, epoch, now, timeout, isIsolated)) > 0 {
				break
			}
			survivalTime = now
		}
		require.Equal(t, testCase.expected, survivalTime, name)
	}
}
