package ctxtime

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSleepEndsAtDurationOrWithContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()

		require.True(t, Sleep(ctx, 2*time.Second))
		require.Equal(t, 2*time.Second, time.Since(start))
		require.False(t, Sleep(ctx, 2*time.Second))
		require.Equal(t, 3*time.Second, time.Since(start))
		require.False(t, Sleep(ctx, 0), "an ended context takes precedence over an elapsed duration")
	})
}
