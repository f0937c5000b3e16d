package limits

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func newCallCap(callsPerSecond uint64) *controlpb.Limit {
	limit := subject{uid: 1}.newLimit()
	limit.CallsPerSecond = callsPerSecond
	return limit
}

func TestAdmittedCallsDoNotWaitButCountTowardsTheCap(t *testing.T) {
	for _, callsPerAdmission := range []int{1, 3, maxAdmittedCalls, 100} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newFakeCluster(t, newCallCap(100))
			throttle := cluster.startThrottle("mount")
			userCtx := fairqueue.WithUser(t.Context(), fairqueue.NewUser(1))
			var callCount, delayedCount atomic.Int64
			for range 8 {
				cluster.tasks.Go(func() {
					for userCtx.Err() == nil {
						admission, _ := throttle.WaitForAdmission(userCtx) // It fails only at the end of the test.
						ctx, startTime := context.WithValue(userCtx, AdmissionKey{}, admission), time.Now()
						for index := range callsPerAdmission {
							if throttle.WaitForCall(ctx, new(namespacepb.LookupRequest)) != nil {
								return
							}
							if callCount.Add(1); index < maxAdmittedCalls && time.Since(startTime) > 0 {
								delayedCount.Add(1)
							}
						}
					}
				})
			}
			require.InEpsilon(t, 100, measureRates(&callCount)[0], 0.1, "%d calls per admission", callsPerAdmission)
			require.Zero(t, delayedCount.Load())
		})
	}
}

func TestSuspensionEndsTheWaitsOfCallsAndKeepsTheirDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 64
		throttle := newFakeCluster(t, newCallCap(1)).startThrottle("mount")
		ctx, startTime := fairqueue.WithUser(t.Context(), fairqueue.NewUser(1)), time.Now()
		var calls sync.WaitGroup
		for range callCount {
			calls.Go(func() { _ = throttle.WaitForCall(ctx, new(namespacepb.LookupRequest)) })
		}
		synctest.Wait()
		resume := throttle.SuspendCallWaits()
		calls.Wait()
		resume()
		require.LessOrEqual(t, time.Since(startTime), maxPollInterval)
		require.NoError(t, throttle.WaitForCallDebt(ctx))
		require.Greater(t, time.Since(startTime), (callCount-1)*time.Second)
	})
}
