package lease

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A lease counts from its request, so a slow reply brings one that is nearly expired. The client then needs a call
// for each path component, which slows the replies further. While most of many holders report slow replies, the leader
// therefore grants longer leases. The logged duration always covers the remaining time of every short lease.

const (
	// latenciesPerLease is the least duration of a lease in units of the median latency. A path crosses several shards.
	latenciesPerLease = 4
	// maxOverloadFactor exceeds LongDurationFactor. A long lease then lasts as long as a short one.
	maxOverloadFactor = 6
)

// updateShortLeases sets the duration of short leases for a transfer, for overload, or to the configured one.
func (l *Leader) updateShortLeases(ctx context.Context) error {
	target := l.computeOverloadDuration()
	if l.transfer.isPending(l.runtime.ReadMonotonicClock()) {
		if !l.mayHaveLongLeases() && l.canShortenLoggedDuration() {
			return l.shortenForTransfer(ctx)
		}
		target = min(l.grantedDuration, l.duration)
	}
	logged := time.Duration(l.options.Machine.GetShardRecord().GetLeaseDurationNs())
	switch {
	case target > l.grantedDuration:
		// The logged duration may be covering the leases of an earlier term.
		if err := l.logDuration(ctx, max(target, logged)); err != nil {
			return err
		}
		l.setGrantedDuration(target)
	case target < logged:
		latestExpiry, now := l.setGrantedDuration(target), l.runtime.ReadMonotonicClock()
		if latestExpiry <= now+target && l.predecessorExpiry <= now {
			return l.logDuration(ctx, target)
		}
	}
	return nil
}

func (l *Leader) shortenForTransfer(ctx context.Context) error {
	shortened := l.duration / transferDurationDivisor
	latestExpiry := l.setGrantedDuration(shortened)
	if err := l.waitUntil(ctx, max(latestExpiry, l.predecessorExpiry)); err != nil {
		return err
	}
	return l.logDuration(ctx, shortened)
}

// computeOverloadDuration returns a multiple of the configured duration. It falls by one multiple per call at most.
func (l *Leader) computeOverloadDuration() time.Duration {
	target := max(l.duration, l.grantedDuration-l.duration)
	latencies := l.takeReportedLatencies()
	if l.duration == 0 || len(latencies) < cmp.Or(l.options.LongLeases.MinHolderCount, ManyHolders) {
		return target
	}
	slices.Sort(latencies)
	factor := min((latenciesPerLease*latencies[(len(latencies)-1)/2]+l.duration-1)/l.duration, maxOverloadFactor)
	return max(target, min(factor*l.duration, MaxDuration))
}

// takeReportedLatencies returns one latency for each holder that has reported any since the previous call.
func (t *table) takeReportedLatencies() (latencies []time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, h := range t.holders {
		if h.reportedLatency != 0 {
			latencies, h.reportedLatency = append(latencies, h.reportedLatency), 0
		}
	}
	return latencies
}

// setGrantedDuration returns when the short leases that were granted before have expired.
func (t *table) setGrantedDuration(duration time.Duration) (latestExpiry time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.grantedDuration = duration
	for _, h := range t.holders {
		latestExpiry = max(latestExpiry, h.expiry)
	}
	return latestExpiry
}

func (l *Leader) logDuration(ctx context.Context, duration time.Duration) error {
	setLeases := &shardpb.SetLeases{LeaseDurationNs: int64(duration)}
	result, err := l.Propose(ctx, &shardpb.Command{Action: &shardpb.Command_SetLeases{SetLeases: setLeases}})
	if err != nil {
		return err
	}
	return result.Err
}
