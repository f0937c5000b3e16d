// Package probe measures whether a storage node can do its job: whether its disk
// completes writes, and whether blocks pass between it and some of its peers.
//
// The node only reports the results. The control leader compares those of all
// nodes and decides which of them are impaired.
package probe

import (
	"slices"
	"time"
)

// sampleCount is the number of probes that a result covers.
const sampleCount = 5

// samples holds the durations of the latest probes. Those not yet made count as 0,
// so that only a majority of sampleCount slow probes raises the median.
type samples struct {
	durations [sampleCount]time.Duration
	count     int
}

func (s *samples) addDuration(duration time.Duration) {
	s.durations[s.count%sampleCount] = duration
	s.count++
}

// getMedian returns 0 until most of the samples exist.
func (s *samples) getMedian() time.Duration {
	sorted := s.durations
	slices.Sort(sorted[:])
	return sorted[sampleCount/2]
}
