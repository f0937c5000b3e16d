package backoff

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSequenceDoublesUpToItsLimitUntilReset(t *testing.T) {
	delays := New(3, 25)
	for _, expected := range []time.Duration{3, 6, 12, 24, 25, 25} {
		require.Equal(t, expected, delays.Next())
	}
	delays.ContinueAfter(5)
	require.Equal(t, time.Duration(10), delays.Next())
	delays.Reset()
	require.Equal(t, time.Duration(3), delays.Next())
}

func TestDelayDoesNotOverflow(t *testing.T) {
	for _, retryIndex := range []int{34, 63, 64, math.MaxInt} {
		require.Equal(t, time.Hour, GetDelay(time.Second, time.Hour, retryIndex), "retryIndex %d", retryIndex)
	}
}
