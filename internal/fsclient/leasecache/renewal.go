package leasecache

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

// A renewal costs a leader about as much as a read, so a shard's leases are kept
// only while they save calls: each hit adds a credit, and each renewal
// spends one. Otherwise the renewals of thousands of lightly loaded clients
// would exceed the cluster's other calls (journal/directory-leases.md).
const (
	// Renewals start after startReadCount directory reads within demandWindow.
	startReadCount = 6
	demandWindow   = time.Second
	initialCredits = 4
	maxCredits     = 16
	// A shard keeps creditsAfterDrop when a short lease is dropped. Most often a
	// job's directory is gone, and so are the hits that added the credits.
	creditsAfterDrop = 2
)

const (
	// restartDelay follows a failed renewal, or one that found leases disabled.
	restartDelay   = 5 * time.Second
	maxRenewalWait = 5 * time.Second
	releaseTimeout = 500 * time.Millisecond
	// clockRateMarginDivisor shortens each lease by 1/32, which covers a leader
	// whose clock runs 3% faster than the client's.
	clockRateMarginDivisor = 32
)

type leaseKind uint8

const (
	// shortLeases are granted one by one, by reads.
	shortLeases leaseKind = iota
	// sharedLeases cover all of a shard's shared keys, and are granted by renewals.
	sharedLeases
)

// registrationID names one of the client's registrations with a shard's leader.
type registrationID struct {
	group ids.GroupID
	kind  leaseKind
}

// shardLeases holds the leases of one kind from one shard. One goroutine renews them.
type shardLeases struct {
	kind leaseKind
	// session is the session whose mutations do not wait for this holder, or 0.
	session ids.SessionID
	stop    context.CancelFunc
	credits atomic.Int32

	// Cache.mu guards the remaining fields.
	holder uint64
	// expiry is a reading of Cache.readClock.
	expiry time.Duration
	values map[leasepb.Key]leasepb.Value
	// renewed closes when the renewal in flight ends. It is nil if none follows.
	renewed chan struct{}
}

func (s *shardLeases) addCredit() {
	if s.credits.Load() < maxCredits {
		s.credits.Add(1)
	}
}

// dropKey requires Cache.mu.
func (s *shardLeases) dropKey(key leasepb.Key) {
	if _, isFound := s.values[key]; isFound && s.kind == shortLeases {
		s.credits.Store(min(s.credits.Load(), creditsAfterDrop))
	}
	delete(s.values, key)
}

// readDemand is the number of directory reads in a window that ends at windowEnd.
type readDemand struct {
	readCount int
	windowEnd time.Time
}

func (c *Cache) recordDemandLocked(group ids.GroupID) {
	recent := c.mu.demands[group]
	if now := time.Now(); now.After(recent.windowEnd) {
		recent = readDemand{windowEnd: now.Add(demandWindow)}
	}
	if recent.readCount++; recent.readCount < startReadCount {
		c.mu.demands[group] = recent
		return
	}
	delete(c.mu.demands, group)
	c.startRenewalsLocked(registrationID{group, shortLeases})
}

func (c *Cache) startRenewalsLocked(id registrationID) {
	if c.ctx.Err() != nil {
		return
	}
	ctx, stop := context.WithCancel(c.ctx)
	shard := &shardLeases{kind: id.kind, session: c.getSession(), stop: stop, values: make(map[leasepb.Key]leasepb.Value), renewed: make(chan struct{})}
	if id.kind == sharedLeases || shard.session <= c.mu.abandonedSession {
		shard.session = 0
	}
	shard.credits.Store(initialCredits)
	c.mu.shards[id] = shard
	c.renewers.Go(func() {
		defer stop()
		hasFailed := !c.renewWhileUsed(ctx, id, shard)
		c.mu.Lock()
		close(shard.renewed)
		shard.renewed = nil
		c.mu.Unlock()
		if hasFailed {
			// Leases are only an optimization, so reads report a failure that
			// persists. The pause keeps each of them from restarting the renewals.
			ctxtime.Sleep(ctx, restartDelay)
		}
		c.releaseShard(id, shard)
	})
}

// renewWhileUsed returns true when the shard has no credit, and false when it has
// no leader or no leases, or when ctx ends.
func (c *Cache) renewWhileUsed(ctx context.Context, id registrationID, shard *shardLeases) bool {
	request := &leasepb.RenewRequest{Group: uint32(id.group), Session: uint64(shard.session), IsShared: id.kind == sharedLeases}
	session := c.getSession()
	var duration time.Duration
	for c.getSession() == session && shard.credits.Add(-1) >= 0 {
		sentAt := c.readClock()
		response, err := leaderclient.CallLongPoll(ctx, c.router, id.group, leasepb.Renew, request, duration/2)
		if duration = time.Duration(response.GetDurationNanoseconds()); err != nil || duration == 0 {
			return false
		}
		c.applyRenewal(shard, response, sentAt+duration-duration/clockRateMarginDivisor)
		if response.Holder != request.Holder {
			request.Holder, request.AcknowledgedSequence, request.GrantSequence = response.Holder, 0, 0
		}
		for _, recall := range response.Recalls {
			c.runReleaseHook(recall.GetKey())
			request.AcknowledgedSequence = recall.Sequence
		}
		for _, grant := range response.Grants {
			request.GrantSequence = grant.Sequence
		}
		if len(response.Grants) > 0 || len(response.Recalls) > 0 {
			// The leader chose the time of this renewal, so it shows no disuse.
			shard.addCredit()
		}
		if response.HasSharedKeys && id.kind == shortLeases {
			c.AcquireSharedLeases(id.group)
		}
	}
	return true
}

// WaitForSharedLease waits if a renewal in flight may deliver or extend a shared
// lease on key, and reports whether it did wait. A read would queue as long as the
// renewal, and the reads of a slow leader's lapsed leases would keep it slow.
func (c *Cache) WaitForSharedLease(ctx context.Context, group ids.GroupID, key leasepb.Key) bool {
	var renewed chan struct{}
	c.mu.RLock()
	if shard := c.mu.shards[registrationID{group, sharedLeases}]; shard != nil {
		if _, isFound := shard.values[key]; shard.holder == 0 || isFound && shard.expiry <= c.readClock() {
			renewed = shard.renewed
		}
	}
	c.mu.RUnlock()
	if renewed == nil {
		return false
	}
	select {
	case <-renewed:
	case <-time.After(maxRenewalWait):
	case <-ctx.Done():
	}
	return true
}

func (c *Cache) applyRenewal(shard *shardLeases, response *leasepb.RenewResponse, expiry time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if shard.holder != response.Holder {
		shard.holder = response.Holder
		clear(shard.values)
	}
	for _, recall := range response.Recalls {
		key := recall.GetKey()
		shard.dropKey(key)
		c.invalidateLocked(key)
	}
	for _, grant := range response.Grants {
		shard.values[grant.GetKey()] = grant.GetValue()
	}
	shard.expiry = expiry
	close(shard.renewed)
	shard.renewed = make(chan struct{})
}

// releaseShard drops the shard's leases, and then tells the leader.
func (c *Cache) releaseShard(id registrationID, shard *shardLeases) {
	c.mu.Lock()
	if c.mu.shards[id] == shard {
		delete(c.mu.shards, id)
	}
	group, holder := id.group, shard.holder
	c.mu.Unlock()
	if holder == 0 {
		return
	}
	c.runReleaseHook(leasepb.Key{})
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	// After a failure the leader outwaits the leases.
	_, _ = leaderclient.Call(ctx, c.router, group, leasepb.Release, &leasepb.ReleaseRequest{Group: uint32(group), Holder: holder})
}

// ReadBootClock reads CLOCK_BOOTTIME. Go's monotonic clock stops during a
// suspend, which would stretch a lease.
func ReadBootClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(fmt.Sprintf("clock_gettime(CLOCK_BOOTTIME): %v", err))
	}
	return time.Duration(now.Nano())
}
