package lease

import (
	"sync/atomic"
	"time"
)

const (
	// A transfer is abandoned if PrepareTransfer is not called for transferRequestTimeout.
	transferRequestTimeout = 3 * time.Second
	// maxTransferDelay bounds the delay of a transfer, for a leader that cannot log the end of its long leases.
	maxTransferDelay = 15 * time.Second
)

// plannedTransfer has the monotonic times of the first request for a transfer, and of the timeout of the latest.
type plannedTransfer struct {
	startTime, expiry atomic.Int64
}

func (p *plannedTransfer) isPending(now time.Duration) bool {
	return now < time.Duration(p.expiry.Load())
}

// PrepareTransfer makes RunMaintenance end the long leases, and reports whether they have expired. Changes
// continue meanwhile, whereas the next leader would have to delay them. Call it repeatedly, from one goroutine.
func (l *Leader) PrepareTransfer() (isReady bool) {
	now := l.runtime.ReadMonotonicClock()
	if !l.transfer.isPending(now) {
		l.transfer.startTime.Store(int64(now))
	}
	l.transfer.expiry.Store(int64(now + transferRequestTimeout))
	return l.options.Machine.GetShardRecord().GetLongLeases().GetDurationNs() == 0 ||
		now >= time.Duration(l.transfer.startTime.Load())+maxTransferDelay
}
