package coding

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuspectIsAvoidedUntilItPassesATrial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var suspects suspectSet
		trialCount, results := 0, make(chan bool)
		isSuspect := func() bool {
			defer synctest.Wait()
			return suspects.isSuspect(1, func() bool { trialCount++; return <-results })
		}
		require.False(t, isSuspect())
		suspects.addSuspect(1)
		for expectedCount, hasPassed := range []bool{false, true} {
			require.True(t, isSuspect())
			require.Equal(t, expectedCount, trialCount)
			for range 2 {
				time.Sleep(trialInterval)
				require.True(t, isSuspect())
				suspects.addSuspect(1)
				require.Equal(t, expectedCount+1, trialCount, "trials do not overlap")
			}
			results <- hasPassed
			synctest.Wait()
		}
		require.False(t, isSuspect())
	})
}
