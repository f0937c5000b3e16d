package lease

import (
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// The tests are in package lease_test, because their cluster imports this package.
const (
	DefaultContentionPeriod    = defaultContentionPeriod
	DefaultPopularRequestCount = defaultPopularRequestCount
	HolderRetention            = holderRetention
	MaxLeasedKeys              = maxLeasedKeys
	MaxPrefetchedBytes         = maxPrefetchedBytes
	RestrictionDuration        = restrictionDuration
	MaxPopularKeys             = maxPopularKeys
)

func (l *Leader) CountLeasedKeys() int { return l.leased.Len() }
func (l *Leader) CountRecords() int    { return len(l.records) }
func (l *Leader) CountHolders() int    { return len(l.holders) }

func (l *Leader) SetPopularRequestCount(count int) { l.options.PopularRequestCount = count }

func (l *Leader) CanGrant(id HolderID, key leasepb.Key) bool {
	return l.canGrant(l.beginRead(), id, key)
}

func (l *Leader) RecordRecallWait(id HolderID, latency time.Duration) {
	l.recordRecallWait(l.holders[id], l.runtime.ReadMonotonicClock()-latency)
}

// GrantState calls afterRead between the read of the inode's state and its grant.
func (l *Leader) GrantState(
	request *namespacepb.LeaseRequest, inode ids.Inode, afterRead func(valueCount int),
) *namespacepb.LeaseUpdate {
	return l.grantValues(request, func(o *offer) {
		o.addState(inode)
		afterRead(len(o.values))
	})
}

func (l *Leader) EvictAllKeys() { l.evictQueueLocked(&l.leased, 0, l.runtime.ReadMonotonicClock()) }

func (l *Leader) SetNotifyHolder(notifyHolder func(HolderID)) { l.notifyHolder = notifyHolder }
