package lease

import (
	"container/list"
	"math"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

const (
	// maxLeasedKeys bounds each of a table's two queues of leased keys to about 40 MiB.
	maxLeasedKeys = 1 << 17
	// A key with more than maxListedHolders holders is broadcast: it has a bitmap instead of a list.
	maxListedHolders        = 32
	stripeCount             = 1 << 12
	defaultContentionPeriod = 5 * time.Second
)

// table holds the leases of one shard in one term. It is safe for concurrent use.
type table struct {
	runtime          Runtime
	duration         time.Duration
	contentionPeriod time.Duration
	notifyHolder     func(HolderID)
	// releaseCount is written under mu, and orders reads against revocations.
	releaseCount atomic.Uint64

	mu               sync.Mutex
	holders          map[HolderID]*holder
	lastRegistration uint64
	records          map[leasepb.Key]*keyRecord
	// leased has the records with listed holders, and broadcast those with more, least recently
	// granted first. One client's scan thus evicts no popular key. unleased has the records
	// that outlive their holders.
	leased, broadcast, unleased list.List
	// releasedAt has, by the hash of a key, releaseCount at the end of its latest
	// revocation. A collision only refuses a grant.
	releasedAt [stripeCount]uint64
	// grantedDuration is below duration before a transfer, and above it under overload. Only RunMaintenance changes it.
	grantedDuration time.Duration
	stable          stableInodes
	// stableCtimeNs is the logged bound for long leases, or 0 while none is granted or extended.
	stableCtimeNs int64
	// medianRecallLatency is an estimate over all holders, or 0 before the first recall.
	medianRecallLatency time.Duration
	popular             popularKeys
	popularInodes       popularInodes
	subtrees            map[ids.Inode]*subtree
	// unreportedReadsEnd is the monotonic time until which clients may read files without leases or reports, or 0.
	unreportedReadsEnd atomic.Int64
	// removedHolderUseTime is the latest holder.lastUseTime.
	removedHolderUseTime time.Duration
	formerReaders        formerReaders
}

// keyRecord exists while a key is leased, is being revoked, or was recalled recently.
type keyRecord struct {
	key     leasepb.Key
	holders []heldLease
	// isBroadcast means that holders is empty, and that those in holderBitmap may have the lease, or all if it is nil.
	isBroadcast  bool
	holderBitmap *big.Int
	popularity   popularity
	demand       contentsDemand
	// attributeHash, if not 0, belongs to the inode of a stable key that was revalidated and not recalled since.
	attributeHash uint64
	// pending has the recalls that may be unacknowledged.
	pending []recall
	// revocationCount is the number of commands in flight that may change the key. For an
	// entry key, entryRevocations lists them.
	revocationCount  int
	entryRevocations []*revocation
	// inDoubtUntil refuses grants after a proposal with an unknown outcome.
	inDoubtUntil time.Duration
	contention   contention
	// readTimes is set for a reader key. It is needed until readTimesExpiry even without holders.
	readTimes       readTimes
	readTimesExpiry time.Duration
	// element is the record's position in queue, which is one of the table's or nil.
	queue   *list.List
	element *list.Element
}

// heldLease is one holder's lease on a key.
type heldLease struct {
	holder *holder
	// mutationCount is the number of the holder's mutations that ended before it could use
	// the lease. Only a mutation that began with at least that count can have suspended it.
	mutationCount uint64
}

func (t *table) addHolderLocked(r *keyRecord, lease heldLease) {
	r.holders = slices.DeleteFunc(r.holders, func(other heldLease) bool {
		if other.holder == lease.holder {
			lease.mutationCount = max(lease.mutationCount, other.mutationCount)
		}
		if other.holder.isRemoved {
			t.formerReaders.addHolder(r.key, other.holder, t.runtime.ReadMonotonicClock())
		}
		return other.holder == lease.holder || other.holder.isRemoved
	})
	if r.isBroadcast || len(r.holders) == maxListedHolders {
		t.makeBroadcastLocked(r)
		r.setHolderBit(lease.holder)
	} else {
		r.holders = append(r.holders, lease)
	}
}

func (r *keyRecord) hasHolders() bool {
	return r.isBroadcast || len(r.holders) > 0
}

func (r *keyRecord) moveToQueue(queue *list.List) {
	if queue != nil && queue == r.queue {
		queue.MoveToBack(r.element)
		return
	}
	if r.queue != nil {
		r.queue.Remove(r.element)
	}
	if r.queue = queue; queue != nil {
		r.element = queue.PushBack(r)
	}
}

// contention keeps a key that clients take turns to change from being leased, because
// a recall costs a mutation more than the lease saves.
type contention struct {
	expiry time.Duration
	// recallCount is the number of mutations that recalled the key from other clients.
	recallCount int
	// soleWriter is the only client that has changed the key since the first of them, or 0.
	soleWriter HolderID
}

func (c *contention) recordChange(now, period time.Duration, writer HolderID, hasRecalled bool) {
	if now >= c.expiry {
		*c = contention{soleWriter: writer}
	} else if c.soleWriter != writer {
		c.soleWriter = 0
	}
	if hasRecalled {
		c.recallCount++
	}
	if c.recallCount > 0 {
		c.expiry = now + period
	}
}

func (c *contention) allowsGrant(now time.Duration, kind leasepb.Kind, reader HolderID) bool {
	// One recall of a name or a state is the usual handover from a producer to a client that polls.
	return now >= c.expiry || c.soleWriter == reader || c.recallCount == 1 && kind != leasepb.KindContents
}

func getStripeIndex(key leasepb.Key) uint32 {
	return key.Hash() % stripeCount
}

func (t *table) getRecordLocked(key leasepb.Key) *keyRecord {
	record := t.records[key]
	if record == nil {
		record = &keyRecord{key: key}
		t.records[key] = record
		if key.Kind == leasepb.KindStable {
			t.stable.recorded[key.Inode] = true
		}
	}
	return record
}

// readStart is table.releaseCount from before the read of a value that may be leased.
type readStart uint64

func (t *table) beginRead() readStart {
	return readStart(t.releaseCount.Load())
}

// isReadCurrentLocked reports whether no revocation of key has overlapped the read.
func (t *table) isReadCurrentLocked(start readStart, key leasepb.Key, now time.Duration) bool {
	record := t.records[key]
	return t.releasedAt[getStripeIndex(key)] <= uint64(start) &&
		(record == nil || record.revocationCount == 0 && now >= record.inDoubtUntil)
}

func (t *table) canGrantLocked(start readStart, id HolderID, key leasepb.Key, now time.Duration) bool {
	record := t.records[key]
	return t.isReadCurrentLocked(start, key, now) &&
		(record == nil || record.contention.allowsGrant(now, key.Kind, id))
}

// canGrant predicts the result of grantLocked, to spare the read of a large value.
func (t *table) canGrant(start readStart, id HolderID, key leasepb.Key) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.canGrantLocked(start, id, key, t.runtime.ReadMonotonicClock())
}

// grantLocked records a lease on key. The key's inode had the change time ctimeNs when its value was read.
func (t *table) grantLocked(
	start readStart, lease heldLease, key leasepb.Key, ctimeNs int64, now time.Duration,
) (isGranted, isLong bool) {
	if !t.canGrantLocked(start, lease.holder.id, key, now) || t.isRestrictedLocked(lease.holder, ctimeNs, now) {
		return false, false
	}
	// Every change of the ctime revokes the state key.
	isLong = isStable(ctimeNs, t.stableCtimeNs) &&
		t.isReadCurrentLocked(start, leasepb.MakeStateKey(key.Inode), now) &&
		t.requestStableKeyLocked(key.Inode, ctimeNs)
	if isLong {
		t.addLeaseLocked(leasepb.MakeStableKey(key.Inode), lease)
		return true, true
	}
	t.popularInodes.recordShortGrant(t.addLeaseLocked(key, lease), ctimeNs)
	return true, t.allowsLongPathLeaseLocked(key)
}

func (t *table) addLeaseLocked(key leasepb.Key, lease heldLease) *keyRecord {
	record := t.getRecordLocked(key)
	if t.addHolderLocked(record, lease); record.isBroadcast {
		record.moveToQueue(&t.broadcast)
	} else {
		record.moveToQueue(&t.leased)
	}
	return record
}

// evictLocked recalls the least recently granted keys of a full table. Nothing waits for those recalls.
func (t *table) evictLocked(now time.Duration) {
	t.evictQueueLocked(&t.leased, maxLeasedKeys, now)
	t.evictQueueLocked(&t.broadcast, maxLeasedKeys, now)
}

func (t *table) evictQueueLocked(queue *list.List, maxKeyCount int, now time.Duration) {
	for queue.Len() > maxKeyCount {
		record := queue.Front().Value.(*keyRecord)
		t.recallLocked(record, nil, now)
		t.retireLocked(record, now)
	}
}

// recallLocked recalls the leases on a key, except those for which isKept is true. isKept may be nil.
func (t *table) recallLocked(record *keyRecord, isKept func(heldLease) bool, now time.Duration) {
	leases, isLong := record.holders, record.key.Kind == leasepb.KindStable || record.popularity.isLogged
	if record.isBroadcast {
		t.removePopularKeyLocked(record, now)
		for _, h := range t.listBroadcastHoldersLocked(record) {
			leases = append(leases, heldLease{holder: h, mutationCount: math.MaxUint64})
		}
		record.holderBitmap = nil
		t.formerReaders.addAllHolders(record.key, now)
	}
	record.holders, record.isBroadcast, record.attributeHash, record.demand = nil, false, 0, contentsDemand{}
	if len(leases) == 0 {
		return
	}
	encodedKey := record.key.Encode()
	for _, lease := range leases {
		switch h := lease.holder; {
		case h.isRemoved:
			t.formerReaders.addHolder(record.key, h, now)
		case isKept != nil && isKept(lease):
			record.holders = append(record.holders, lease)
		case len(h.recalls) >= maxUnacknowledgedRecalls && now >= h.getLatestExpiry():
			t.removeHolderLocked(h)
			t.formerReaders.addHolder(record.key, h, now)
		default:
			record.pending = append(record.pending, lease.addRecall(encodedKey, isLong))
		}
	}
}

// retireLocked deletes a record that has no further effect, or queues it for removeExpired.
func (t *table) retireLocked(record *keyRecord, now time.Duration) {
	record.pending = slices.DeleteFunc(record.pending, func(r recall) bool {
		isFinished := r.isFinished(now)
		if isFinished {
			t.formerReaders.addHolder(record.key, r.holder, now)
		}
		return isFinished
	})
	switch {
	case record.hasHolders():
	case record.revocationCount > 0:
		record.moveToQueue(nil)
	case len(record.pending) > 0 || now < max(record.inDoubtUntil, record.contention.expiry, record.readTimesExpiry):
		record.moveToQueue(&t.unleased)
	default:
		record.moveToQueue(nil)
		delete(t.records, record.key)
		if record.key.Kind == leasepb.KindStable {
			delete(t.stable.recorded, record.key.Inode)
		}
	}
}

func (t *table) removeExpired() {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.runtime.ReadMonotonicClock()
	t.removeUnusedSubtreesLocked(now)
	t.formerReaders.removeExpired(now)
	for range t.unleased.Len() {
		t.retireLocked(t.unleased.Front().Value.(*keyRecord), now)
	}
	for _, h := range t.holders {
		if now >= h.getLatestExpiry()+holderRetention {
			t.removeHolderLocked(h)
		}
	}
}
