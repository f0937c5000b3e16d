// Package entrycache decides for how long the kernel may cache a directory's
// entry, so that a path walk sends no LOOKUP for it. Such a timeout is a grant.
//
// A grant is a sublease of the client's leases on the entry and on the parent's
// mode (N5). The invariants:
//
//   - A grant's timeout ends before those leases do.
//   - The client releases a lease only after the grants under it have ended.
//     The mount waits for that instead of sending an entry notification, which
//     would block on the parent's lock, detach mounts and break getcwd.
//   - The kernel starts a timeout when the thread processes the reply, which a
//     pause can delay without bound. A grant's end is therefore known only once
//     the thread's next request confirms it. If a grant may outlast its leases it
//     is overdue, and the mount verifies the entry for each request below it.
//
// A timeout is a fraction of the time for which the entry has been in constant
// use, so a change waits little compared with the work that preceded it.
package entrycache

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

const (
	// An entry is in constant use after minLookupCount lookups with no gap
	// above maxLookupGap.
	minLookupCount = 16
	maxLookupGap   = time.Second
	timeoutDivisor = 8
	minTimeout     = 10 * time.Millisecond
	maxTimeout     = 250 * time.Millisecond

	// leaseMargin is how late a reply can be without making its grant overdue.
	leaseMargin = 100 * time.Millisecond
	// queueMargin keeps an overdue grant for the requests that used it and have
	// yet to arrive.
	queueMargin = time.Second
	// maxUnconfirmedSweeps is the age at which a thread that sends no further
	// request is taken to have processed its reply. Unlike a time, a count of
	// sweeps does not grow while the daemon is paused.
	maxUnconfirmedSweeps = 2
	maxGrantCount        = 4096
	pollInterval         = time.Millisecond
)

// Thread identifies the thread that sent a request.
type Thread uint32

// Clocks are the sources of time, which tests replace.
type Clocks struct {
	// ReadLeaseClock keeps running during a suspend.
	ReadLeaseClock func() time.Duration
	// KernelRounding is the most by which the kernel lengthens a timeout.
	KernelRounding time.Duration
}

// Cache tracks the grants of one mount. It is safe for concurrent use.
type Cache struct {
	clocks Clocks
	// releaseCount is written under mu, and orders lookups against releases.
	releaseCount     atomic.Uint64
	unconfirmedCount atomic.Int32

	// mu also guards the fields of every Entry and grant.
	mu struct {
		sync.Mutex
		byParent    map[ids.Inode][]*grant
		unconfirmed map[Thread]*grant
		grantCount  int
	}
}

// Entry is the state of one kernel dentry. The zero value is ready.
type Entry struct {
	// grant is written under Cache.mu.
	grant atomic.Pointer[grant]

	lookupCount             int
	firstLookup, lastLookup time.Time
}

type grant struct {
	entry   *Entry
	key     leasepb.Key
	timeout time.Duration
	// leaseExpiry is a reading of the lease clock. It never changes.
	leaseExpiry time.Duration
	// kernelExpiry is zero until the grant is confirmed. Like the kernel's
	// timeouts, it does not count a suspend.
	kernelExpiry time.Time
	// isLate is set if kernelExpiry is after leaseExpiry.
	isLate     bool
	sweepCount int
	// overwrittenBy received a timeout of 0 after the grant was confirmed.
	overwrittenBy Thread
	// retriedBy was told to repeat its path walk.
	retriedBy Thread
}

func (g *grant) hasEnded(now time.Time) bool {
	return !g.kernelExpiry.IsZero() && now.After(g.kernelExpiry)
}

// New returns a cache without grants.
func New(clocks Clocks) *Cache {
	c := &Cache{clocks: clocks}
	c.mu.byParent = make(map[ids.Inode][]*grant)
	c.mu.unconfirmed = make(map[Thread]*grant)
	return c
}

// LookupStart records the start of a LOOKUP whose reply may have a timeout.
type LookupStart struct {
	entry        *Entry
	thread       Thread
	timeout      time.Duration
	leaseTime    time.Duration
	releaseCount uint64
}

// BeginLookup counts a LOOKUP of entry, and reports whether it may get a grant.
// Call it before reading the leases.
func (c *Cache) BeginLookup(entry *Entry, thread Thread) (LookupStart, bool) {
	now := time.Now()
	c.mu.Lock()
	if now.Sub(entry.lastLookup) > maxLookupGap {
		entry.lookupCount, entry.firstLookup = 0, now
	}
	entry.lookupCount++
	entry.lastLookup = now
	timeout := min(now.Sub(entry.firstLookup)/timeoutDivisor, maxTimeout)
	isEligible := entry.lookupCount >= minLookupCount && timeout >= minTimeout
	if g := entry.grant.Load(); g != nil && !g.kernelExpiry.IsZero() {
		g.overwrittenBy = thread
	}
	c.mu.Unlock()
	if !isEligible {
		return LookupStart{}, false
	}
	return LookupStart{entry, thread, timeout, c.clocks.ReadLeaseClock(), c.releaseCount.Load()}, true
}

// Grant returns the timeout for the reply, which may be 0. leaseRemaining is the
// shortest of the leases that the caller has read since BeginLookup.
func (c *Cache) Grant(lookupStart LookupStart, key leasepb.Key, leaseRemaining time.Duration) time.Duration {
	timeout := min(lookupStart.timeout, leaseRemaining-leaseMargin-c.clocks.KernelRounding)
	c.mu.Lock()
	defer c.mu.Unlock()
	previous := lookupStart.entry.grant.Load()
	switch {
	case timeout < minTimeout, lookupStart.releaseCount != c.releaseCount.Load(),
		c.mu.grantCount >= maxGrantCount, c.mu.unconfirmed[lookupStart.thread] != nil,
		previous != nil && (previous.kernelExpiry.IsZero() || previous.isLate):
		return 0
	case previous != nil:
		c.removeLocked(previous)
	}
	g := &grant{
		entry: lookupStart.entry, key: key, timeout: timeout, leaseExpiry: lookupStart.leaseTime + leaseRemaining,
	}
	lookupStart.entry.grant.Store(g)
	c.mu.byParent[key.Inode] = append(c.mu.byParent[key.Inode], g)
	c.mu.grantCount++
	c.mu.unconfirmed[lookupStart.thread] = g
	c.unconfirmedCount.Add(1)
	return timeout
}

// Confirm records a synchronous request, which shows that its thread has
// processed all earlier replies.
func (c *Cache) Confirm(thread Thread) {
	if c.unconfirmedCount.Load() == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if g := c.mu.unconfirmed[thread]; g != nil {
		c.confirmLocked(thread, g)
	}
}

// ConfirmWhen polls isProcessed in the background, and confirms the
// present grant of thread once it returns true.
func (c *Cache) ConfirmWhen(thread Thread, isProcessed func() bool) {
	findGrant := func() *grant {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.mu.unconfirmed[thread]
	}
	g := findGrant()
	go func() {
		for delays := backoff.New(pollInterval, leaseMargin/4); g != nil && findGrant() == g; {
			if time.Sleep(delays.Next()); isProcessed() {
				c.mu.Lock()
				if c.mu.unconfirmed[thread] == g {
					c.confirmLocked(thread, g)
				}
				c.mu.Unlock()
			}
		}
	}()
}

func (c *Cache) confirmLocked(thread Thread, g *grant) {
	remaining := g.timeout + c.clocks.KernelRounding
	g.kernelExpiry = time.Now().Add(remaining)
	g.isLate = c.clocks.ReadLeaseClock()+remaining > g.leaseExpiry
	delete(c.mu.unconfirmed, thread)
	c.unconfirmedCount.Add(-1)
}

// Release returns when the lease on key may end: when each grant under
// it has ended or is overdue. The lease must already be out of the client's
// cache. A key without a name stands for all entries of its directory, and the
// zero key for all leases.
func (c *Cache) Release(key leasepb.Key) {
	if key.Kind == leasepb.KindState {
		return
	}
	var grants []*grant
	c.mu.Lock()
	c.releaseCount.Add(1)
	if key.Inode == 0 {
		for _, siblings := range c.mu.byParent {
			grants = append(grants, siblings...)
		}
	}
	for _, g := range c.mu.byParent[key.Inode] {
		if key.Name == "" || key.Name == g.key.Name {
			grants = append(grants, g)
		}
	}
	c.mu.Unlock()
	for _, g := range grants {
		for c.isActive(g) && c.clocks.ReadLeaseClock() <= g.leaseExpiry {
			time.Sleep(pollInterval)
		}
	}
}

func (c *Cache) isActive(g *grant) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return g.entry.grant.Load() == g && !g.hasEnded(time.Now())
}

// NeedsRetry is called before thread renames or removes entry. It reports whether
// to fail the request with ESTALE. The kernel then repeats the LOOKUP, whose
// reply ends the grant, so that the second attempt need not wait in Release.
func (c *Cache) NeedsRetry(entry *Entry, thread Thread) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	entry.lookupCount, entry.lastLookup = 0, time.Time{}
	g := entry.grant.Load()
	switch {
	case g == nil || g.hasEnded(time.Now()):
		return false
	case g.overwrittenBy == thread && !g.isLate:
		c.removeLocked(g)
		return false
	case g.retriedBy != 0:
		return false
	default:
		g.retriedBy = thread
		return true
	}
}

// IsOverdue reports whether the kernel may have used entry after its leases
// expired. getLeaseTime returns a recent reading of the lease clock.
func (c *Cache) IsOverdue(entry *Entry, getLeaseTime func() time.Duration) bool {
	g := entry.grant.Load()
	if g == nil || getLeaseTime() <= g.leaseExpiry {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.removeIfFinishedLocked(g, time.Now())
}

// Sweep forgets finished grants. Call it at intervals of a second or more.
func (c *Cache) Sweep() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for thread, g := range c.mu.unconfirmed {
		if g.sweepCount++; g.sweepCount > maxUnconfirmedSweeps {
			c.confirmLocked(thread, g)
		}
	}
	now := time.Now()
	for _, siblings := range c.mu.byParent {
		for _, g := range slices.Clone(siblings) {
			c.removeIfFinishedLocked(g, now)
		}
	}
}

func (c *Cache) removeIfFinishedLocked(g *grant, now time.Time) bool {
	if g.isLate {
		now = now.Add(-queueMargin)
	}
	if !g.hasEnded(now) {
		return false
	}
	c.removeLocked(g)
	return true
}

func (c *Cache) removeLocked(g *grant) {
	if !g.entry.grant.CompareAndSwap(g, nil) {
		return
	}
	c.mu.grantCount--
	parent := g.key.Inode
	c.mu.byParent[parent] = slices.DeleteFunc(c.mu.byParent[parent], func(other *grant) bool { return other == g })
	if len(c.mu.byParent[parent]) == 0 {
		delete(c.mu.byParent, parent)
	}
}
