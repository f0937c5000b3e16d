package probe

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

const (
	// At a loss of 3%, six of seven samples of minSegmentsPerSample segments contain a lost one.
	minSegmentsPerSample = 64
	// activeSampleCount samples follow each sign of a fault.
	activeSampleCount = 4
	// A transfer that takes latencyRiseFactor times the link's median is such a sign.
	latencyRiseFactor = 2
	// minPingDuration leaves the pings of a sample enough time to use separate segments.
	minPingDuration = 250 * time.Millisecond
)

// lossSampler adds small calls to a suspect link until it carries enough segments to measure
// its loss. With a large MTU, a test transfer alone has too few. The zero value is inactive.
type lossSampler struct {
	remainingSampleCount int
	// pingCount is the last result of planPings.
	pingCount int64
}

func (s *lossSampler) isActive() bool { return s.remainingSampleCount > 0 }

// planPings returns the number of pings to send before the next transfer. latency and
// statistics are those of the latest transfer, and median covers the earlier ones or is 0.
func (s *lossSampler) planPings(latency, median time.Duration, statistics rpc.LinkStatistics) int64 {
	hasLatencyRisen := median > 0 && latency >= max(latencyRiseFactor*median, controlpb.MinSlowLinkLatency)
	if hasLatencyRisen || statistics.LostSegmentCount > 0 {
		s.remainingSampleCount = activeSampleCount
	} else if s.isActive() {
		s.remainingSampleCount--
	}
	otherSegmentCount := max(statistics.SentSegmentCount-s.pingCount, 0)
	s.pingCount = 0
	if s.isActive() && latency < transferTimeout {
		s.pingCount = max(minSegmentsPerSample-otherSegmentCount, 0)
	}
	return s.pingCount
}

// sendPings spreads count calls over duration, or over minPingDuration if that is longer. It
// ignores their results, since TCP counts the segments.
func (p *peer) sendPings(ctx context.Context, count int64, duration time.Duration) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nextTime := time.Now()
	for range count {
		calls.Go(func() { _, _ = nodepb.Ping.Call(ctx, p.pool, p.address, &nodepb.PingRequest{}) })
		nextTime = nextTime.Add(max(duration, minPingDuration) / time.Duration(count))
		ctxtime.Sleep(ctx, time.Until(nextTime))
	}
}
