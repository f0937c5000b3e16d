package coding

import (
	"math"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// The gap between two samples is at most 1/gapDivisor of the age of the newer one, unless they are of
// consecutive cycles. Ten years of cycles then take about 150 samples.
const gapDivisor = 5

// SetColdEpoch completes cycle, which follows previous. It keeps samples while coding is off too, so that old
// blocks are cold as soon as it is enabled. A wrong clock only changes when blocks are converted.
func SetColdEpoch(cycle, previous *controlpb.GCCycle, setting *controlpb.Coding, now time.Time) {
	nowNs := now.UnixNano()
	var samples []*controlpb.HorizonSample
	for _, sample := range previous.GetHorizonSamples() {
		if sample.TimeNs >= nowNs {
			break
		}
		maxGapNs := (nowNs - sample.TimeNs) / gapDivisor
		if last := len(samples) - 1; last > 0 && sample.TimeNs-samples[last-1].TimeNs <= maxGapNs {
			samples = samples[:last]
		}
		samples = append(samples, sample)
	}
	cycle.HorizonSamples = append(samples, &controlpb.HorizonSample{TimeNs: nowNs, Horizon: cycle.Horizon})
	for _, sample := range cycle.HorizonSamples {
		if setting.GetIsEnabled() && nowNs-sample.TimeNs >= setting.AfterNs {
			cycle.ColdEpoch = sample.Horizon
		}
	}
}

// IsColdEpochCurrent reports whether a cycle that follows last at the time now would make no further block cold.
func IsColdEpochCurrent(last *controlpb.GCCycle, setting *controlpb.Coding, now time.Time) bool {
	next := &controlpb.GCCycle{Horizon: math.MaxUint64}
	SetColdEpoch(next, last, setting, now)
	return next.ColdEpoch == last.GetColdEpoch()
}
