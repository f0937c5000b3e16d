package lease

import (
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/version"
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
