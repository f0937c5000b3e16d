package session

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
)

const (
	renewalTestTimeout   = 30 * time.Second
	renewalTestWait      = 6 * time.Second
	congestionStart      = 20 * time.Second
	congestionEnd        = 2 * time.Minute
	renewalSimulationEnd = 3 * time.Minute
)

// simulateRenewals applies getRoundTrip from congestionStart to congestionEnd. It calls
// check on each tick, with the sessions that status would name.
func simulateRenewals(
	random *rand.Rand, sessionCount int, getRoundTrip func(ids.SessionID) time.Duration,
	check func(now time.Duration, overdue, late []ids.SessionID),
) {
	tracker, wait := NewTracker(), renewalTestWait
	var live []ids.SessionID
	eventTimes, isActive := make([]time.Duration, sessionCount), make([]bool, sessionCount)
	for index := range sessionCount {
		live, eventTimes[index] = append(live, ids.SessionID(index+1)), time.Duration(random.Int64N(int64(wait)))
	}
	for now := nodehealth.TickInterval; now < renewalSimulationEnd; now += nodehealth.TickInterval {
		for index, id := range live {
			if isActive[index] && eventTimes[index] <= now {
				tracker.FinishRenewalCall(id, now)
				if isActive[index] = false; now >= congestionStart && now < congestionEnd {
					eventTimes[index] = now + getRoundTrip(id)
				}
			}
			if !isActive[index] && eventTimes[index] <= now {
				tracker.RecordRenewal(id, 1, now)
				tracker.StartRenewalCall(id, now)
				isActive[index], eventTimes[index] = true, now+wait
			}
		}
		tracker.UpdateLateness(live, now)
		overdue, late := tracker.ListUnresponsive(now, renewalTestTimeout, wait)
		check(now, overdue, late)
	}
}

func TestCongestedClientIsNamedUntilItRecovers(t *testing.T) {
	for _, roundTrip := range []time.Duration{3 * time.Second, 6 * time.Second, 12 * time.Second} {
		getRoundTrip := func(id ids.SessionID) time.Duration {
			return map[ids.SessionID]time.Duration{1: roundTrip}[id]
		}
		for seed := range uint64(8) {
			random := rand.New(rand.NewPCG(seed, 0))
			simulateRenewals(random, 2+int(seed), getRoundTrip, func(now time.Duration, overdue, late []ids.SessionID) {
				switch named := append(overdue, late...); {
				case now < congestionStart, now > congestionEnd+50*time.Second:
					require.Empty(t, named, "round trip %v, time %v", roundTrip, now)
				case now >= congestionStart+16*time.Second && now < congestionEnd:
					require.Equal(t, []ids.SessionID{1}, named, "round trip %v, time %v", roundTrip, now)
				}
			})
		}
	}
}

func TestUniformOverloadMakesNoClientLate(t *testing.T) {
	for _, sessionCount := range []int{1, 2, 4, 8, 100} {
		for _, mean := range []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second, 5 * time.Second} {
			random := rand.New(rand.NewPCG(uint64(sessionCount), uint64(mean)))
			getRoundTrip := func(ids.SessionID) time.Duration {
				return mean/2 + time.Duration(random.Int64N(int64(mean)))
			}
			simulateRenewals(random, sessionCount, getRoundTrip, func(now time.Duration, _, late []ids.SessionID) {
				require.Empty(t, late, "%d sessions, mean round trip %v, time %v", sessionCount, mean, now)
			})
		}
	}
}

func TestOverlappingRenewalsAddNoLateness(t *testing.T) {
	tracker := NewTracker()
	tracker.StartRenewalCall(1, time.Second)
	tracker.StartRenewalCall(1, 2*time.Second)
	tracker.FinishRenewalCall(1, 3*time.Second)
	tracker.UpdateLateness([]ids.SessionID{1}, 5*time.Second)
	require.Zero(t, tracker.reports[1].lateness)
}
