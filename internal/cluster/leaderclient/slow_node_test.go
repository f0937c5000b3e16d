package leaderclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

func TestOverdueCallSleepsWhileItsNodeAnswersOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, start := New(Options{}), time.Now()
		router.recordAnswer(1, "slow", true)
		overdue := newCall[struct{}, struct{}](router, 1, nil, nil, 0)
		for range 2 {
			require.NoError(t, overdue.waitBeforeRetry(t.Context(), &search{pending: []string{"slow"}}, 0, true))
			require.Equal(t, hedgeDelay, time.Since(start))
		}
	})
}

func TestOverloadedNodeDelaysProbesAndConfirmsItsOwnReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router := New(Options{GetReplicas: func(ids.GroupID) []string { return []string{"slow", "b", "c"} }})
		router.recordAnswer(1, "slow", true)
		require.Len(t, router.chooseConfirmers(1), 1)

		router.getNode("slow").callLatency.addSample(time.Second)
		require.Empty(t, router.chooseConfirmers(1))
		overdue := newCall[struct{}, struct{}](router, 1, nil, nil, 0)
		for _, expected := range []time.Duration{hedgeDelay + maxOverloadDelay, maxOverloadDelay} {
			start := time.Now()
			require.NoError(t, overdue.waitBeforeRetry(t.Context(), &search{pending: []string{"slow"}}, 0, true))
			require.Equal(t, expected, time.Since(start))
		}

		time.Sleep(maxLatencyAge)
		require.Zero(t, router.getOverloadDelay("slow"))
		require.Len(t, router.chooseConfirmers(1), 1)
	})
}
