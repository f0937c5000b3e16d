package metaclient

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

func TestRetryListDelaysCallsThatFailAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 9*backgroundRetryInterval/2)
		defer cancel()
		var list retryList[int]
		var attemptCount int
		list.startCall(ctx, new(int), func() error {
			if attemptCount++; attemptCount > 1000 {
				return nil // A loop without a delay would never reach the deadline in fake time.
			}
			return fserr.New(fserr.Unavailable, "the pool is closed")
		})
		require.NoError(t, list.waitForCalls(t.Context(), time.Hour, func(*int) bool { return true }))
		require.Equal(t, 5, attemptCount)
	})
}
