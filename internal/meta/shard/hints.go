package shard

import (
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A follower's read takes one more round trip than the leader's. So clients use
// followers only while a leader is busy: it has hundreds of clients, and serves
// rateSampleReads reads within busySampleTime, or 4,096 a second.
const (
	rateSampleReads = 512
	busySampleTime  = 125 * time.Millisecond
)

// readRate tells whether a leader is busy. It reads the clock once per sample.
type readRate struct {
	readCount   atomic.Uint64
	sampleStart atomic.Pointer[time.Time]
	// isHigh is isBusy for any number of clients.
	isBusy, isHigh atomic.Bool
}

// countRead counts a read, and returns the hints about the leader's load.
func (l *leader) countRead() *namespacepb.ReadHints {
	rate := &l.readRate
	if rate.readCount.Add(1)%rateSampleReads == 0 {
		start := rate.sampleStart.Swap(new(time.Now()))
		hasManyClients := l.Leases.CountActiveHolders() >= lease.ManyHolders
		rate.isHigh.Store(start != nil && time.Since(*start) < busySampleTime)
		rate.isBusy.Store(rate.isHigh.Load() && hasManyClients)
	}
	isBusy := rate.isBusy.Load()
	if isBusy {
		l.Leases.RecordUnknownReaders()
	}
	return &namespacepb.ReadHints{IsLeaderBusy: isBusy, SharesConfirmations: rate.isHigh.Load()}
}
