package hlc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNowFollowsWallClock(t *testing.T) {
	var clock Clock
	clock.Observe(1)
	before := time.Now().UnixNano()
	require.GreaterOrEqual(t, clock.Now(), before)
}

func TestNowExceedsObservedTimestamps(t *testing.T) {
	var clock Clock
	future := time.Now().Add(MaxLead).UnixNano()
	clock.Observe(future)
	clock.Observe(future - 1000)
	require.Equal(t, future, clock.Latest())
	first := clock.Now()
	require.Greater(t, first, future)
	require.Greater(t, clock.Now(), first)
}

func TestTimestampBeyondMaxLeadIsIgnored(t *testing.T) {
	var clock Clock
	clock.Observe(time.Now().Add(25 * time.Hour).UnixNano())
	require.Zero(t, clock.Latest())
}

func TestSynchronizeReplacesAWrongWallTime(t *testing.T) {
	for _, correction := range []time.Duration{-25 * time.Hour, 25 * time.Hour} {
		var clock Clock
		clock.Now()
		require.False(t, clock.WaitUntilSynchronized(t.Context(), time.Millisecond))
		expected := time.Now().Add(correction)
		clock.Synchronize(time.Now(), expected.UnixNano())
		require.True(t, clock.IsSynchronized())
		require.WithinDuration(t, expected, time.Unix(0, clock.Latest()), time.Minute)
		require.WithinDuration(t, expected, time.Unix(0, clock.Now()), time.Minute)
	}
}
