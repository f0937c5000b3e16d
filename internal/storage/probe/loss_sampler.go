package probe

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	// At a loss of 3%, six of seven samples of minSegmentsPerSample segments contain a lost one.
	minSegmentsPerSample = 64
	// activeSampleCount samples follow each sign of a fault.
	activeSampleCount = 4
	// A transfer that takes latencyRiseFactor times the link's median is such a sign.
	latencyRiseFactor = 2
	// After maxLosslessSegmentCount segments without a loss, which at 3% has a probability of 2%, the link is
	// only delayed. The latency of the next latencyCooldownCount transfers is then no sign.
	maxLosslessSegmentCount = 128
	latencyCooldownCount    = 15
	// minPingDuration leaves the pings of a sample enough time to use separate segments.
	minPingDuration = 250 * time.Millisecond
)

// lossSampler adds small calls to a suspect link until it carries enough segments to measure
// its loss. With a large MTU, a test transfer alone has too few. Load also raises the latency, and a machine
// with ten nodes has over a hundred links, so sampling ends as soon as a queue explains the sign. The zero
// value is inactive.
type lossSampler struct {
	remainingSampleCount int
	// pingCount is the last result of planPings.
	pingCount int64
	// hasLoss and sentSegmentCount describe the samples since the sampler became active.
	hasLoss          bool
	sentSegmentCount int64
	// cooldownCount is the number of transfers whose latency is still ignored.
	cooldownCount int
}

func (s *lossSampler) isActive() bool { return s.remainingSampleCount > 0 }

// suspendSampling replaces planPings while a node of the link is overloaded, which also causes retransmissions.
// Sampling resumes afterwards, unless the link is then fast.
func (s *lossSampler) suspendSampling() { *s = lossSampler{remainingSampleCount: activeSampleCount} }

// planPings returns the number of pings to send before the next transfer. latency and
// statistics are those of the latest transfer, and median covers the earlier ones or is 0.
func (s *lossSampler) planPings(latency, median time.Duration, statistics rpc.LinkStatistics) int64 {
	if !s.isActive() {
		s.hasLoss, s.sentSegmentCount = false, 0
	}
	s.sentSegmentCount += statistics.SentSegmentCount
	s.cooldownCount = max(s.cooldownCount-1, 0)
	hasLatencyRisen := median > 0 && latency >= max(latencyRiseFactor*median, controlpb.MinSlowLinkLatency)
	switch {
	case statistics.LostSegmentCount > 0:
		s.remainingSampleCount, s.hasLoss = activeSampleCount, true
	case s.isActive() && !s.hasLoss && s.sentSegmentCount >= maxLosslessSegmentCount:
		s.remainingSampleCount, s.cooldownCount = 0, latencyCooldownCount
	case hasLatencyRisen && s.cooldownCount == 0:
		s.remainingSampleCount = activeSampleCount
	case s.isActive():
		s.remainingSampleCount--
	}
	otherSegmentCount := max(statistics.SentSegmentCount-s.pingCount, 0)
	s.pingCount = 0
	// A link that stays slow is reported for that, and pings would add to its queue.
	if s.isActive() && latency < controlpb.MinSlowLatency+controlpb.GetDistanceLatency(statistics.MinRoundTrip) {
		s.pingCount = max(minSegmentsPerSample-otherSegmentCount, 0)
	}
	return s.pingCount
}

// sendPings spreads count calls of ping over duration, or over minPingDuration if that is longer. Unless the link
// has lost a segment, a fast response ends the sampling, because the delay was transient. TCP counts the segments.
func (s *lossSampler) sendPings(ctx context.Context, count int64, duration time.Duration, ping func(context.Context)) {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hasFastResponse atomic.Bool
	nextTime := time.Now()
	for range count {
		calls.Go(func() {
			startTime := time.Now()
			if ping(ctx); time.Since(startTime) < controlpb.MinSlowLinkLatency {
				hasFastResponse.Store(true)
			}
		})
		nextTime = nextTime.Add(max(duration, minPingDuration) / time.Duration(count))
		ctxtime.Sleep(ctx, time.Until(nextTime))
		if !s.hasLoss && hasFastResponse.Load() {
			s.remainingSampleCount = 0
			return
		}
	}
}
