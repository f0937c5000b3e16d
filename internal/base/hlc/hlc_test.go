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
	future := time.Now().Add(time.Hour).UnixNano()
	clock.Observe(future)
	clock.Observe(future - 1000)
	require.Equal(t, future+1, clock.Now())
	require.Equal(t, future+2, clock.Now())
}
