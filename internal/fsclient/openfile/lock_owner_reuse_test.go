package openfile

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestLockWaitsOnlyForAPreviousOwnerWithItsID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, owner, isDescriptionLock := new(File), lockOwner{id: 7}, false
		previous, next := &Handle{file: f}, &Handle{file: f}
		request := LockRequest{
			Lock:              owner.newLock(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE),
			IsDescriptionLock: func() bool { return isDescriptionLock },
		}
		measureWait := func() time.Duration {
			start := time.Now()
			require.NoError(t, next.waitForPreviousOwner(t.Context(), request))
			return time.Since(start).Truncate(time.Second)
		}
		f.recordLock(previous, request.Lock, true)
		previous.isFlushed.Store(true)
		require.Zero(t, measureWait(), "a process locks through two handles")

		flushCount := &f.getHeldLock(owner).release.flushCount
		flushCount.Add(1)
		require.ErrorIs(t, next.waitForPreviousOwner(t.Context(), request), syscall.EAGAIN)
		interrupted := request
		interrupted.BeginWait = func() (context.Context, context.CancelFunc) {
			return context.WithTimeout(t.Context(), time.Minute)
		}
		require.ErrorIs(t, next.waitForPreviousOwner(t.Context(), interrupted), syscall.EINTR)
		time.AfterFunc(time.Second, func() { flushCount.Add(-1) })
		require.Equal(t, time.Second, measureWait(), "the Flush of a killed process is running")

		isDescriptionLock = true
		time.AfterFunc(time.Second, func() { f.forgetLock(owner) })
		require.Equal(t, time.Second, measureWait(), "the Close of a description is queued")
	})
}
