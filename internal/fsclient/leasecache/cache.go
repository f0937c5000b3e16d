// Package leasecache is the client's end of directory leases (N5). Package
// lease, the leader's end, states the protocol's invariants.
//
// The cache never returns a stale value, because:
//
//   - a shard's values expire one lease duration after the latest answered
//     renewal was sent, on a clock that keeps running during a suspend;
//   - a recalled key is dropped before the recall is acknowledged, and before
//     the response that carried it extends the other leases;
//   - a read's result is not stored if its key was invalidated meanwhile;
//   - the leader does not recall short leases for this client's own mutations, so
//     their keys get none until the outcome is known.
//
// Its size is bounded by the leaders, which limit the leases of each holder.
package leasecache

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

const stripeCount = 1024

// Cache holds the leases of one client. It is safe for concurrent use.
type Cache struct {
	router     *leaderclient.Router
	getSession func() ids.SessionID
	readClock  func() time.Duration
	seed       maphash.Seed
	// ctx ends when the cache closes.
	ctx         context.Context
	cancel      context.CancelFunc
	renewers    sync.WaitGroup
	releaseHook atomic.Pointer[func(leasepb.Key)]

	mu struct {
		sync.RWMutex
		shards map[registrationID]*shardLeases
		// demands counts the recent directory reads of shards without short leases.
		demands map[ids.GroupID]readDemand
		// invalidationCount orders tickets against invalidations.
		invalidationCount uint64
		stripes           [stripeCount]stripe
		// abandonedSession has a mutation whose outcome is unknown, and which may
		// still take effect. Holders no longer exempt it from waiting for them.
		abandonedSession ids.SessionID
	}
}

// stripe tracks the invalidations of all keys with one hash value. A collision
// only keeps a value out of the cache.
type stripe struct {
	mutationCount int
	invalidatedAt uint64
}

// New returns an empty cache. getSession returns the client's current session.
func New(router *leaderclient.Router, getSession func() ids.SessionID) *Cache {
	cache := &Cache{router: router, getSession: getSession, readClock: ReadBootClock, seed: maphash.MakeSeed()}
	cache.ctx, cache.cancel = context.WithCancel(context.Background())
	cache.mu.shards = make(map[registrationID]*shardLeases)
	cache.mu.demands = make(map[ids.GroupID]readDemand)
	return cache
}

// Close drops all leases and tells the leaders.
func (c *Cache) Close() {
	c.mu.Lock()
	c.cancel()
	c.mu.Unlock()
	c.renewers.Wait()
}

// View reads leases as of one instant, which must lie within the operation that
// uses their values. Reading the clock is a system call, so a view does it once,
// at its first hit.
type View struct {
	cache *Cache
	now   time.Duration
	// creditedShard is the shard of the previous hit. Hits on one shard together
	// save one call.
	creditedShard *shardLeases
}

// NewView returns a view for one operation.
func (c *Cache) NewView() View {
	return View{cache: c}
}

// Get returns the value of key and the remaining time of its lease, which is 0
// if there is no valid lease.
func (v *View) Get(group ids.GroupID, key leasepb.Key) (leasepb.Value, time.Duration) {
	// A shared lease comes first, so that the short one gets no credit.
	if value, remaining := v.getLease(registrationID{group, sharedLeases}, key); remaining > 0 {
		return value, remaining
	}
	return v.getLease(registrationID{group, shortLeases}, key)
}

func (v *View) getLease(id registrationID, key leasepb.Key) (leasepb.Value, time.Duration) {
	c := v.cache
	c.mu.RLock()
	shard := c.mu.shards[id]
	if shard == nil {
		c.mu.RUnlock()
		return leasepb.Value{}, 0
	}
	value, isFound := shard.values[key]
	expiry := shard.expiry
	c.mu.RUnlock()
	if !isFound {
		return leasepb.Value{}, 0
	}
	if shard != v.creditedShard {
		shard.addCredit()
		v.creditedShard = shard
	}
	if v.now == 0 {
		v.now = c.readClock()
	}
	return value, max(expiry-v.now, 0)
}

// Ticket records the start of a read whose result may be leased.
type Ticket struct {
	// Holder is the request's lease_holder. It is 0 before the first renewal.
	Holder uint64

	group             ids.GroupID
	invalidationCount uint64
}

// BeginRead returns the ticket for Put. Call it before sending the read.
func (c *Cache) BeginRead(group ids.GroupID) Ticket {
	c.mu.RLock()
	defer c.mu.RUnlock()
	ticket := Ticket{group: group, invalidationCount: c.mu.invalidationCount}
	if shard := c.mu.shards[registrationID{group, shortLeases}]; shard != nil {
		ticket.Holder = shard.holder
	}
	return ticket
}

// Put records the result of a read that found a directory. isGranted tells
// whether the leader leased key to the ticket's holder. Frequent calls for a
// shard start its renewals, so that later reads are granted.
func (c *Cache) Put(ticket Ticket, key leasepb.Key, value leasepb.Value, isGranted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	shard := c.mu.shards[registrationID{ticket.group, shortLeases}]
	if shard == nil {
		c.recordDemandLocked(ticket.group)
		return
	}
	s := c.getStripeLocked(key)
	if isGranted && shard.holder == ticket.Holder && s.mutationCount == 0 && s.invalidatedAt <= ticket.invalidationCount {
		shard.values[key] = value
	}
}

// AcquireSharedLeases starts the renewals that deliver the shared keys of group.
func (c *Cache) AcquireSharedLeases(group ids.GroupID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if id := (registrationID{group, sharedLeases}); c.mu.shards[id] == nil {
		c.startRenewalsLocked(id)
	}
}

// BeginMutation drops the short lease on key, and refuses another until EndMutation.
func (c *Cache) BeginMutation(group ids.GroupID, key leasepb.Key) {
	c.mu.Lock()
	c.getStripeLocked(key).mutationCount++
	if shard := c.mu.shards[registrationID{group, shortLeases}]; shard != nil {
		shard.dropKey(key)
	}
	c.mu.Unlock()
	c.runReleaseHook(key)
}

// SetReleaseHook sets a function that runs after a key has left the cache and
// before its value can change, unless the lease expires first. The hook may block
// until copies of the value are gone. The zero key stands for all keys.
func (c *Cache) SetReleaseHook(hook func(leasepb.Key)) {
	c.releaseHook.Store(&hook)
}

func (c *Cache) runReleaseHook(key leasepb.Key) {
	if hook := c.releaseHook.Load(); hook != nil {
		(*hook)(key)
	}
}

// EndMutation ends a BeginMutation. If the outcome of the mutation is unknown,
// call AbandonMutation first.
func (c *Cache) EndMutation(key leasepb.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.getStripeLocked(key).mutationCount--
	c.invalidateLocked(key)
}

// AbandonMutation records that a mutation of session may take effect at any
// later time. It drops every holder that such a mutation would not wait for.
func (c *Cache) AbandonMutation(session ids.SessionID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mu.abandonedSession = max(c.mu.abandonedSession, session)
	for id, shard := range c.mu.shards {
		if shard.session == session {
			shard.stop()
			delete(c.mu.shards, id)
		}
	}
}

func (c *Cache) getStripeLocked(key leasepb.Key) *stripe {
	return &c.mu.stripes[maphash.Comparable(c.seed, key)%stripeCount]
}

func (c *Cache) invalidateLocked(key leasepb.Key) {
	c.mu.invalidationCount++
	c.getStripeLocked(key).invalidatedAt = c.mu.invalidationCount
}
