// Package legacylease is the shard leader's end of the directory leases of release 0.3.0.
// It serves that release's mounts during an upgrade; current clients use package lease. A lease
// lets a client resolve a directory-to-subdirectory entry, or check a
// directory's mode and owner, without a round trip.
//
// A short lease is granted by a read, and lives in the leader's memory only.
// When hundreds of clients use a shard, the keys that many of them read become
// shared: a renewal delivers them all, and their leases last eight times as long.
// The invariants:
//
//   - A client uses a lease only until one lease duration after it sent its
//     latest answered renewal, and the leader confirms its leadership after it
//     receives each renewal. A new leader therefore waits one duration, and
//     then knows every short lease.
//   - A key's hash is in the shard's log for as long as a shared lease on it may
//     exist. A new leader waits the longer duration for those keys only, or
//     until the logged expiry of a key that its predecessor was not granting.
//   - The log has the longest duration of any lease that may exist, so the nodes'
//     durations may differ and may change at a restart.
//   - A mutation of a leased key is proposed only after every holder has
//     acknowledged the recall or its lease has expired.
//   - A key is granted only if no revocation of it overlapped the read.
package legacylease

import (
	"cmp"
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

const (
	maxLeasesPerHolder = 4096
	maxLeasesPerTable  = 1 << 20
	maxHoldersPerTable = 1 << 16
	stripeCount        = 1024
)

// Key names what one lease covers.
type Key = leasepb.LegacyKey

// EntryKey returns the key of the entry name in parent.
func EntryKey(parent ids.Inode, name []byte) Key {
	return Key{Directory: parent, Name: string(name)}
}

// AttributesKey returns the key of the mode and owner of directory.
func AttributesKey(directory ids.Inode) Key {
	return Key{Directory: directory}
}

// Table holds the leases of one shard replica. It starts no goroutine and is
// safe for concurrent use. Each term parameter is a Raft term in which the
// replica is, or was, the leader.
type Table struct {
	duration       time.Duration
	sharedDuration time.Duration
	seed           maphash.Seed
	// roundSignal wakes ShareKeys.
	roundSignal chan struct{}
	// releaseCount is written under mu and orders reads against revocations.
	releaseCount atomic.Uint64

	mu struct {
		sync.Mutex
		term uint64
		// predecessorDeadline is when the short leases of all earlier terms have expired.
		predecessorDeadline time.Time
		// inheritedDuration is the logged duration at the start of the term. It must
		// stay logged until inheritedExpiry, when its shared leases have expired too.
		inheritedDuration time.Duration
		inheritedExpiry   time.Time
		nextSweep         time.Time
		holders           map[uint64]*holder
		// leases[key][h] exists if and only if h.leases[key] exists.
		leases     map[Key]map[*holder]*lease
		leaseCount int
		stripes    [stripeCount]stripe
		shared     sharedKeys
		readers    readerCounts
	}
}

// stripe tracks the revocations of all keys with one hash value. A collision
// only refuses a grant.
type stripe struct {
	activeCount int
	// releasedAt is releaseCount at the end of the latest revocation.
	releasedAt uint64
}

// NewTable returns an empty table. A duration of 0 disables leases.
func NewTable(duration time.Duration) *Table {
	table := &Table{
		duration: duration, sharedDuration: sharedDurationFactor * duration, seed: maphash.MakeSeed(),
		roundSignal: make(chan struct{}, 1),
	}
	table.mu.shared = newSharedKeys()
	table.mu.holders = make(map[uint64]*holder)
	table.mu.leases = make(map[Key]map[*holder]*lease)
	return table
}

// Record is what the shard's log tells a new leader about the leases that may exist.
type Record struct {
	// Duration is the longest duration of a short lease. It must be at least the
	// table's duration before the first Renew of a term.
	Duration time.Duration
	// SharedKeyHashes is sorted.
	SharedKeyHashes []uint64
	// Expiries has those of SharedKeyHashes that are not granted until another record
	// is logged, and the times at which their leases have expired.
	Expiries map[uint64]time.Time
}

// ObserveTerm starts the wait for the previous leaders' leases. Call it before
// the term's first Revoke, with the record that they logged last.
func (t *Table) ObserveTerm(term uint64, record Record) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.checkTermLocked(term) != nil {
		return
	}
	// A shard that has no logged duration is taken to have used the table's.
	now, duration := time.Now(), max(record.Duration, t.duration)
	expiry := now.Add(sharedDurationFactor * duration)
	t.mu.predecessorDeadline, t.mu.inheritedDuration, t.mu.inheritedExpiry = now.Add(duration), duration, expiry
	for _, hash := range record.SharedKeyHashes {
		t.mu.shared.inherited[hash] = cmp.Or(record.Expiries[hash], expiry)
	}
	if len(record.SharedKeyHashes) > 0 {
		watch.Notify(t.roundSignal)
	}
}

func (t *Table) advanceTermLocked(term uint64) {
	if term <= t.mu.term {
		return
	}
	t.mu.term = term
	t.mu.predecessorDeadline = time.Now().Add(t.duration)
	t.mu.shared = newSharedKeys()
	for _, h := range t.mu.holders {
		t.removeHolderLocked(h)
	}
}

func (t *Table) checkTermLocked(term uint64) error {
	t.advanceTermLocked(term)
	if term < t.mu.term {
		return fserr.New(fserr.NotLeader, "lease term %d was superseded by term %d", term, t.mu.term)
	}
	return nil
}

func (t *Table) getStripeLocked(key Key) *stripe {
	return &t.mu.stripes[maphash.Comparable(t.seed, key)%stripeCount]
}

// ReadStart records the start of a read whose result may be leased.
type ReadStart struct {
	term         uint64
	releaseCount uint64
	session      ids.SessionID
	holderID     uint64
}

// BeginRead returns the ReadStart for Grant. Call it before reading the state
// machine, for a read that is linearizable in term. session and holderID are the
// client's, and each may be 0.
func (t *Table) BeginRead(term uint64, session ids.SessionID, holderID uint64) ReadStart {
	return ReadStart{term: term, releaseCount: t.releaseCount.Load(), session: session, holderID: holderID}
}

// isReadCurrentLocked reports whether no revocation of key has overlapped the read.
func (t *Table) isReadCurrentLocked(readStart ReadStart, key Key) bool {
	s := t.getStripeLocked(key)
	return readStart.term == t.mu.term && s.activeCount == 0 && s.releasedAt <= readStart.releaseCount
}

// Outcome is the result of Grant.
type Outcome struct {
	// IsLeased means that the read's holder has a short lease on the key.
	IsLeased bool
	// IsShared means that a shared holder gets the key, now or within a second.
	IsShared bool
}

// Grant counts the read's client as a reader of key, and gives its holder a
// short lease. The caller has read value since BeginRead, and found a directory
// and no intent.
func (t *Table) Grant(readStart ReadStart, key Key, value leasepb.LegacyValue) Outcome {
	if t.duration == 0 || readStart.session == 0 && readStart.holderID == 0 {
		return Outcome{}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.isReadCurrentLocked(readStart, key) {
		return Outcome{}
	}
	return Outcome{
		IsLeased: t.grantShortLocked(t.mu.holders[readStart.holderID], key),
		IsShared: t.nominateLocked(readStart.session, key, value),
	}
}

func (t *Table) grantShortLocked(h *holder, key Key) bool {
	if h == nil || h.isShared {
		return false
	}
	if existing := h.leases[key]; existing != nil {
		return !existing.isRecalled()
	}
	if len(h.leases) >= maxLeasesPerHolder || t.mu.leaseCount >= maxLeasesPerTable {
		h.recallHalf()
		return false
	}
	t.addLeaseLocked(h, key)
	return true
}

// waitUntil returns nil at deadline or when signal is ready, whichever is first.
func waitUntil(ctx context.Context, deadline time.Time, signal <-chan struct{}) error {
	remaining := time.Until(deadline)
	if remaining <= 0 {
		return nil
	}
	timer := time.NewTimer(remaining)
	defer timer.Stop()
	select {
	case <-signal:
	case <-timer.C:
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}
