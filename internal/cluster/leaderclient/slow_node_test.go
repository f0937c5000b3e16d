package leaderclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOverdueCallSleepsWhileItsNodeAnswersOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, start := New(Options{}), time.Now()
		router.recordAnswer(1, "slow", true)
		overdue := newCall[struct{}, struct{}](router, 1, nil, nil, 0)
		for range 2 {
			require.NoError(t, overdue.waitBeforeRetry(t.Context(), 0, []string{"slow"}))
			require.Equal(t, hedgeDelay, time.Since(start))
		}
	})
}
