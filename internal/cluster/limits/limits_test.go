package limits

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

type fakeCluster struct {
	t       *testing.T
	limits  atomic.Pointer[[]*controlpb.Limit]
	divider Divider
	isDown  atomic.Bool
	tasks   sync.WaitGroup
}

func newFakeCluster(t *testing.T, limits ...*controlpb.Limit) *fakeCluster {
	c := &fakeCluster{t: t}
	c.limits.Store(&limits)
	t.Cleanup(c.tasks.Wait)
	return c
}

func (c *fakeCluster) startThrottle(client string) *Throttle {
	throttle := NewThrottle(ThrottleOptions{
		Client: client, GetUser: fairqueue.GetUser, GetLimits: func() []*controlpb.Limit { return *c.limits.Load() },
		ShareLimits: func(_ context.Context, r *controlpb.ShareLimitsRequest) (*controlpb.ShareLimitsResponse, error) {
			if c.isDown.Load() {
				return nil, fserr.New(fserr.Unavailable, "no leader")
			}
			return c.divider.ShareLimits(*c.limits.Load(), r), nil
		},
	})
	c.tasks.Go(func() { throttle.RunReports(c.t.Context()) })
	return throttle
}

// startCaller makes calls of uid, with a pause after each.
func (c *fakeCluster) startCaller(throttle *Throttle, uid uint32, pause time.Duration, callCount *atomic.Int64) {
	ctx := fairqueue.WithUser(c.t.Context(), fairqueue.NewUser(uid))
	c.tasks.Go(func() {
		for ctx.Err() == nil && throttle.WaitForCall(ctx, new(namespacepb.LookupRequest)) == nil {
			callCount.Add(1)
			time.Sleep(pause)
		}
	})
}

func measureRates(counts ...*atomic.Int64) (rates []float64) {
	// No call is due at a boundary of the measured interval, where its order with the measurement would be random.
	const offset = 100 * time.Microsecond
	time.Sleep(5*time.Second - offset)
	defer time.Sleep(offset)
	for _, count := range counts {
		count.Store(0)
	}
	time.Sleep(10 * time.Second)
	for _, count := range counts {
		rates = append(rates, float64(count.Load())/10)
	}
	return rates
}

func TestCapOfAUserHoldsAcrossClientsAndFollowsChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t, &controlpb.Limit{Uid: 7, CallsPerSecond: 1000})
		var busy, modest, other atomic.Int64
		first := c.startThrottle("first")
		c.startCaller(first, 7, time.Millisecond, &busy)
		c.startCaller(first, 7, time.Millisecond, &busy)
		c.startCaller(first, 8, time.Millisecond, &other)
		require.InEpsilonSlice(t, []float64{1000, 1000}, measureRates(&busy, &other), 0.01)

		for range 100 {
			c.startCaller(c.startThrottle("further"), 7, time.Millisecond, &busy)
		}
		c.startCaller(c.startThrottle("modest"), 7, 500*time.Millisecond, &modest)
		require.InEpsilonSlice(t, []float64{998, 2}, measureRates(&busy, &modest), 0.05)
		use := c.divider.ListUses(*c.limits.Load())[0].Calls
		require.InEpsilon(t, 1000, use.Rate, 0.1)
		require.Greater(t, use.WaitingCount, 90.0)

		c.isDown.Store(true)
		c.limits.Store(&[]*controlpb.Limit{{Uid: 7, CallsPerSecond: 500}})
		require.InEpsilon(t, 500, measureRates(&busy)[0], 0.05)
		c.limits.Store(new([]*controlpb.Limit))
		busy.Store(0)
		time.Sleep(time.Second)
		require.Greater(t, busy.Load(), int64(50000))
	})
}

func TestUsersTakeTurnsUnderTheCapOfTheirClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t, &controlpb.Limit{Client: "login", CallsPerSecond: 200})
		var wide, narrow atomic.Int64
		throttle := c.startThrottle("login")
		for index := range 100 {
			if c.startCaller(throttle, 1, time.Millisecond, &wide); index < 4 {
				c.startCaller(throttle, 2, time.Millisecond, &narrow)
			}
		}
		require.InEpsilonSlice(t, []float64{100, 100}, measureRates(&wide, &narrow), 0.05)
		startTime, ctx := time.Now(), fairqueue.WithUser(t.Context(), fairqueue.NewUser(1))
		c.limits.Store(&[]*controlpb.Limit{{Client: "login", CallsPerSecond: 1}})
		commit := &namespacepb.MutateRequest_Commit{Commit: new(namespacepb.Commit)}
		require.NoError(t, throttle.WaitForCall(ctx, &namespacepb.MutateRequest{Operation: commit}))
		require.Equal(t, maxCompletionWait, time.Since(startTime))
	})
}

func TestRequestsKeepTheListSortedAndValid(t *testing.T) {
	var limits []*controlpb.Limit
	for _, request := range []*controlpb.SetLimitRequest{
		{Limit: &controlpb.Limit{Client: "sequencer", Weight: 4}},
		{Limit: &controlpb.Limit{Uid: 9, CallsPerSecond: 5}},
		{Limit: &controlpb.Limit{Uid: 3, Weight: 2}},
		{Limit: &controlpb.Limit{Uid: 9, Weight: 0.5}, KeepsCalls: true},
		{Limit: &controlpb.Limit{Uid: 3}},
	} {
		var err error
		limits, _, err = ApplyRequest(limits, request)
		require.NoError(t, err)
	}
	require.Len(t, limits, 2)
	require.True(t, limits[0].EqualVT(&controlpb.Limit{Uid: 9, Weight: 0.5, CallsPerSecond: 5}))
	require.Equal(t, "sequencer", limits[1].Client)
	for _, invalid := range []*controlpb.Limit{
		nil, {Weight: -1}, {Weight: math.NaN()}, {BytesPerSecond: 1}, {Client: "a", Uid: 1}, {Client: "a b"},
	} {
		_, _, err := ApplyRequest(limits, &controlpb.SetLimitRequest{Limit: invalid})
		fserrtest.RequireKind(t, err, fserr.Invalid)
	}
}
