package multiraft

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMinimumRisesOnlyAfterAWholePeriodOfSlowAppends(t *testing.T) {
	var window minimumWindow
	const fast, slow = time.Millisecond, time.Second
	expected := []time.Duration{0, 0, fast, fast, slow, slow, fast}
	for second, duration := range []time.Duration{fast, slow, slow, slow, slow, slow, fast} {
		window.addDuration(time.Unix(int64(second), 0), duration)
		require.Equal(t, expected[second], window.getMinimum(), "second %d", second)
	}
}
