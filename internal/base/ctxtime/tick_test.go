package ctxtime

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTasksWithDifferentStartsWakeTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		origin := time.Now()
		require.Equal(t, time.Second, computeTickDelay(&origin, time.Second))
		time.Sleep(1800 * time.Millisecond)
		for _, period := range []time.Duration{250 * time.Millisecond, time.Second, 2 * time.Second} {
			require.Equal(t, 200*time.Millisecond, computeTickDelay(&origin, period))
			require.Equal(t, period, computeTickDelay(nil, period))
		}
	})
}
