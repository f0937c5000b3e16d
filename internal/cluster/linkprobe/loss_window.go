package linkprobe

import (
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	// A LossWindow covers minLossDuration, and at least minLossSampleCount samples.
	minLossDuration    = 8 * time.Second
	minLossSampleCount = 6
	// Losses in fewer than minLossySampleCount samples are a burst, as when a queue overflows once.
	minLossySampleCount = 3
)

// LossWindow sums the recent segment counts of one link. The zero value is empty.
type LossWindow struct {
	samples []lossSample
}

type lossSample struct {
	rpc.LinkStatistics
	time time.Time
}

// AddStatistics adds a result of rpc.Pool.TakeLinkStatistics, and drops the old ones.
func (w *LossWindow) AddStatistics(now time.Time, statistics rpc.LinkStatistics) {
	for len(w.samples) >= minLossSampleCount && now.Sub(w.samples[0].time) > minLossDuration {
		w.samples = slices.Delete(w.samples, 0, 1)
	}
	w.samples = append(w.samples, lossSample{statistics, now})
}

// SumCounts returns the counts of the window, in which a single burst counts as no loss.
func (w *LossWindow) SumCounts() *controlpb.SegmentCounts {
	var sentCount, lostCount, lossySampleCount int64
	for _, sample := range w.samples {
		sentCount += sample.SentSegmentCount
		lostCount += sample.LostSegmentCount
		if sample.LostSegmentCount > 0 {
			lossySampleCount++
		}
	}
	if lossySampleCount < minLossySampleCount {
		lostCount = 0
	}
	return &controlpb.SegmentCounts{SentCount: uint64(sentCount), LostCount: uint64(max(lostCount, 0))}
}
