package lease

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// A new leader delays changes by the logged durations. Before a planned transfer, the leader therefore
// ends its long leases, shortens the others, and logs the shorter duration once no longer lease remains.

const (
	// A transfer is abandoned if PrepareTransfer is not called for transferRequestTimeout.
	transferRequestTimeout = 3 * time.Second
	// MaxTransferDelay bounds the delay of a transfer, for a leader that cannot log the end of its leases.
	MaxTransferDelay = 15 * time.Second
	// transferDurationDivisor is the duration of a short lease over that of one just before a transfer.
	transferDurationDivisor = 4
)

// plannedTransfer has the monotonic times of the first request for a transfer, and of the timeout of the latest.
type plannedTransfer struct {
	startTime, expiry atomic.Int64
}

func (p *plannedTransfer) isPending(now time.Duration) bool {
	return now < time.Duration(p.expiry.Load())
}

// PrepareTransfer makes RunMaintenance end the leases that would delay the next leader, and reports whether
// it has. Changes continue meanwhile. Call it repeatedly, from one goroutine.
func (l *Leader) PrepareTransfer() (isReady bool) {
	now := l.runtime.ReadMonotonicClock()
	if !l.transfer.isPending(now) {
		l.transfer.startTime.Store(int64(now))
	}
	l.transfer.expiry.Store(int64(now + transferRequestTimeout))
	return !l.mayHaveLongLeases() && !l.canShortenLoggedDuration() ||
		now >= time.Duration(l.transfer.startTime.Load())+MaxTransferDelay
}

func (l *Leader) mayHaveLongLeases() bool {
	return l.options.Machine.GetShardRecord().GetLongLeases().GetDurationNs() != 0
}

// canShortenLoggedDuration is false before format 6: an older successor would not wait for the open
// readers whose shortened leases have lapsed.
func (l *Leader) canShortenLoggedDuration() bool {
	shard := l.options.Machine.GetShardRecord()
	return version.Format(shard.GetFormatVersion()) >= version.Format6 &&
		time.Duration(shard.GetLeaseDurationNs()) > l.duration/transferDurationDivisor
}

// updateShortLeases shortens the leases for a pending transfer, and restores them after an abandoned one.
// The logged duration always covers the remaining time of every short lease.
func (l *Leader) updateShortLeases(ctx context.Context) error {
	switch isPending := l.transfer.isPending(l.runtime.ReadMonotonicClock()); {
	case isPending && !l.mayHaveLongLeases() && l.canShortenLoggedDuration():
		shortened := l.duration / transferDurationDivisor
		latestExpiry := l.setGrantedDuration(shortened)
		if err := l.waitUntil(ctx, max(latestExpiry, l.predecessorExpiry)); err != nil {
			return err
		}
		return l.logDuration(ctx, shortened)
	case !isPending && l.grantedDuration != l.duration:
		if err := l.logDuration(ctx, l.duration); err != nil {
			return err
		}
		l.setGrantedDuration(l.duration)
	}
	return nil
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
