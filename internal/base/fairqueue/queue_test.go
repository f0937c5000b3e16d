package fairqueue

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// simulatedServer is a resource that serves one unit of cost per unitTime in the order of arrival, and then adds a
// latency that uses no capacity.
type simulatedServer struct {
	window   *Window
	latency  time.Duration
	mu       sync.Mutex
	freeTime time.Time
	ctx      context.Context
	stop     func()
	callers  sync.WaitGroup
}

const unitTime = 100 * time.Microsecond

func startServer(t *testing.T, latency time.Duration, weights *Weights) *simulatedServer {
	s := &simulatedServer{latency: latency, window: NewWindow(WindowOptions{
		MinCost: 8, MaxCost: 4096, SharedDelay: time.Millisecond, LoneDelay: 50 * time.Millisecond, MaxWait: time.Hour,
		MaxSharedGeneration: 250 * time.Millisecond, GetWeights: func() *Weights { return weights },
	})}
	s.ctx, s.stop = context.WithCancel(t.Context())
	t.Cleanup(func() {
		s.stop()
		s.callers.Wait()
		time.Sleep(time.Second) // The monitor ends.
	})
	return s
}

func (s *simulatedServer) runCall(flow Flow, cost int64) time.Duration {
	var ticket Ticket
	startTime := time.Now()
	if s.window.Acquire(s.ctx, &ticket, flow, cost) != nil {
		return 0
	}
	s.mu.Lock()
	wait := max(time.Until(s.freeTime), 0) + time.Duration(cost)*unitTime
	s.freeTime = time.Now().Add(wait)
	s.mu.Unlock()
	time.Sleep(wait + s.latency)
	s.window.Finish(&ticket, 0)
	return time.Since(startTime)
}

// startLoad returns the cost that has been served.
func (s *simulatedServer) startLoad(user User, clientCount, callerCount int, cost int64) *atomic.Int64 {
	servedCost := new(atomic.Int64)
	for index := range callerCount {
		flow := Flow{User: user, Client: fmt.Sprintf("client%d-%d", user, index%clientCount)}
		s.callers.Go(func() {
			for s.ctx.Err() == nil {
				s.runCall(flow, cost)
				servedCost.Add(cost)
			}
		})
	}
	return servedCost
}

// measureShares returns the part of the capacity that each load gets.
func measureShares(loads ...*atomic.Int64) (shares []float64) {
	time.Sleep(time.Second)
	for _, load := range loads {
		load.Store(0)
	}
	time.Sleep(time.Second)
	for _, load := range loads {
		shares = append(shares, float64(load.Load())/float64(time.Second/unitTime))
	}
	return shares
}

func TestUserOnManyClientsGetsAllOfAnIdleResourceAndOneShareOfABusyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startServer(t, 2*time.Millisecond, nil)
		wide := s.startLoad(1, 1000, 2000, 1)
		require.InDelta(t, 1, measureShares(wide)[0], 0.01)
		narrow, costly := s.startLoad(2, 1, 100, 1), s.startLoad(3, 1, 100, 8)
		require.InDeltaSlice(t, []float64{0.333, 0.333, 0.333}, measureShares(wide, narrow, costly), 0.02)
	})
}

func TestClientsDivideTheShareOfTheirUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startServer(t, 0, nil)
		var light atomic.Int64
		for range 50 {
			s.callers.Go(func() {
				for ; s.ctx.Err() == nil; light.Add(1) {
					s.runCall(Flow{User: 1, Client: "light"}, 1)
				}
			})
		}
		heavy, other := s.startLoad(1, 1, 2000, 1), s.startLoad(2, 1, 100, 1)
		require.InDeltaSlice(t, []float64{0.25, 0.25, 0.5}, measureShares(&light, heavy, other), 0.02)
	})
}

func TestWeightsOfUsersAndClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startServer(t, 0, &Weights{Users: map[User]float64{2: 3}, Clients: map[string]float64{"client3-0": 6}})
		shares := measureShares(s.startLoad(1, 10, 200, 1), s.startLoad(2, 1, 200, 1), s.startLoad(3, 1, 200, 1))
		require.InDeltaSlice(t, []float64{0.1, 0.3, 0.6}, shares, 0.02)
	})
}

func TestLightFlowKeepsItsLatencyAndTheResourceStaysBusy(t *testing.T) {
	for _, latency := range []time.Duration{2 * time.Millisecond, 20 * time.Millisecond} {
		for _, lightUser := range []User{1, 2} {
			synctest.Test(t, func(t *testing.T) {
				s, light := startServer(t, latency, nil), Flow{User: lightUser, Client: "light"}
				idleLatency := s.runCall(light, 1)
				heavy := s.startLoad(1, 1, 4096, 1)
				var latencies []time.Duration
				for range 100 {
					time.Sleep(7 * time.Millisecond)
					latencies = append(latencies, s.runCall(light, 1))
				}
				require.Less(t, slices.Max(latencies), 4*idleLatency+2*time.Millisecond)
				require.Greater(t, measureShares(heavy)[0], 0.9)
			})
		}
	}
}

func TestBlockedCallsDelayOthersOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startServer(t, time.Millisecond, nil)
		s.runCall(Flow{User: 2}, 1)
		for range 10000 {
			s.callers.Go(func() { _ = s.window.Acquire(s.ctx, new(Ticket), Flow{User: 1}, 1) })
		}
		for range 100 {
			require.Less(t, s.runCall(Flow{User: 2}, 1), 100*time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		require.Zero(t, s.window.GetStatistics().WaiterCount)
	})
}

func TestOneSlowCallDoesNotLetBlockedOnesStopTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startServer(t, time.Millisecond, nil)
		s.runCall(Flow{User: 2}, 1)
		var slow Ticket
		require.NoError(t, s.window.Acquire(s.ctx, &slow, Flow{User: 1}, 2))
		time.Sleep(7 * time.Second)
		s.window.Finish(&slow, 0)
		s.runCall(Flow{User: 1}, 2)
		time.Sleep(200 * time.Millisecond)
		for range 1000 {
			s.callers.Go(func() { _ = s.window.Acquire(s.ctx, new(Ticket), Flow{User: 1}, 1) })
		}
		synctest.Wait()
		for range 5 {
			require.Less(t, s.runCall(Flow{User: 2}, 1), time.Second)
		}
	})
}

func TestSemaphoreTakesTurnsAndLetsSmallRequestsPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSemaphore(SemaphoreOptions{Size: 100, SmallCost: 2, ReserveCost: 4})
		require.NoError(t, s.Acquire(t.Context(), 100))
		admitted := make(chan User, 10)
		for _, user := range []User{1, 1, 1, 2, 2} {
			go func() {
				if s.Acquire(WithUser(t.Context(), user), 100) == nil {
					admitted <- user
				}
			}()
			synctest.Wait()
		}
		for range 2 {
			require.True(t, s.TryAcquire(2))
			s.Release(2)
		}
		require.False(t, s.TryAcquire(2), "small requests must not starve the large ones")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, s.Acquire(ctx, 50), context.DeadlineExceeded)
		for _, expected := range []User{1, 2, 1, 2, 1} {
			s.Release(100)
			require.Equal(t, expected, <-admitted)
		}
		require.EqualValues(t, 100, s.GetUsedCost())
	})
}

func BenchmarkUncontendedWindow(b *testing.B) {
	w := NewWindow(WindowOptions{MinCost: 8, MaxCost: 4096, MaxWait: time.Hour})
	for b.Loop() {
		var ticket Ticket
		w.Submit(&ticket, Flow{User: 1, Client: "mount0"}, 1, nil)
		w.Finish(&ticket, 0)
	}
}
