package openfile

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestLockCallWaitsForADelayedClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := new(File)
		h := &Handle{file: f}
		held := lockOwner{id: 1}.newLock(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE)
		requested := lockOwner{id: 2}.newLock(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE)
		h.hasRequestedLock.Store(true)
		f.recordLock(h, held, true)
		require.Empty(t, f.ListClosedHolders(requested))

		// The close of a duplicate costs one timeout, however many calls follow.
		require.NoError(t, h.Flush(t.Context(), Actor{LockOwner: 3}))
		require.Empty(t, f.ListClosedHolders(held))
		startTime := time.Now()
		for range 3 {
			require.False(t, f.ListClosedHolders(requested).WaitForRelease(t.Context()))
		}
		require.Equal(t, releaseTimeout, time.Since(startTime))

		require.NoError(t, h.Flush(t.Context(), Actor{LockOwner: 3}))
		go func() {
			time.Sleep(4 * CloseDelay)
			h.isClosing.Store(true)
			time.Sleep(2 * releaseTimeout)
			f.forgetLock(getOwner(held))
		}()
		require.True(t, f.ListClosedHolders(requested).WaitForRelease(t.Context()))
	})
}
