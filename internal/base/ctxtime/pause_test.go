package ctxtime

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runPauseChecks does the work of WatchPauses for duration. Any other sleep of a test is a pause.
func runPauseChecks(duration time.Duration) {
	for range duration / pauseCheckInterval {
		lastPauseRecord.Store(new(readPauses()))
		time.Sleep(pauseCheckInterval)
	}
	synctest.Wait()
}

func TestRunningTimeoutExcludesAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lastPauseRecord.Store(&pauseRecord{checkTime: time.Now()})
		defer lastPauseRecord.Store(nil)
		ctx, cancel := WithRunningTimeout(t.Context(), 10*time.Second)
		defer cancel()
		derived, cancelDerived := context.WithCancel(ctx)
		defer cancelDerived()
		cancelled, cancelEarly := WithRunningTimeout(ctx, time.Second)
		cancelEarly()

		runPauseChecks(4 * time.Second)
		time.Sleep(time.Minute)
		runPauseChecks(5 * time.Second)
		require.NoError(t, ctx.Err())
		runPauseChecks(time.Second)
		require.ErrorIs(t, ctx.Err(), context.DeadlineExceeded)
		require.ErrorIs(t, derived.Err(), context.DeadlineExceeded)
		require.ErrorIs(t, cancelled.Err(), context.Canceled)
	})
}
