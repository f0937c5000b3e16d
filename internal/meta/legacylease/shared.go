package legacylease

import (
	"cmp"
	"context"
	"encoding/binary"
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

const (
	// sharedDurationFactor is the length of a shared lease over that of a short one.
	sharedDurationFactor = 8
	maxSharedKeys        = 1024
	// maxEvictionsPerRound bounds the recalls of a shard that has more popular keys
	// than maxSharedKeys.
	maxEvictionsPerRound = 16
	// minRoundInterval batches new shared keys, because each round wakes every holder.
	minRoundInterval = 250 * time.Millisecond
)

// sharedKeys is the state of one term's shared leases. A key is nominated, then
// logged, then granted to every shared holder, until a revocation or an eviction
// withdraws it.
type sharedKeys struct {
	nominated map[Key]leasepb.LegacyValue
	// A shared holder has a lease on each grant up to its grantSequence.
	grants       map[Key]*leasepb.Grant
	lastSequence uint64
	// inherited has the hashes that earlier terms logged, and the times at which
	// their leases have expired.
	inherited map[uint64]time.Time
}

func newSharedKeys() sharedKeys {
	return sharedKeys{
		nominated: make(map[Key]leasepb.LegacyValue), grants: make(map[Key]*leasepb.Grant),
		inherited: make(map[uint64]time.Time),
	}
}

// hashKey is part of the log's format. A collision makes a new leader wait for the expiry of a
// lease that does not exist.
func hashKey(key Key) uint64 {
	hash := fnv.New64a()
	hash.Write(append(binary.BigEndian.AppendUint64(nil, uint64(key.Directory)), key.Name...))
	return hash.Sum64()
}

// nominateLocked counts a reader of key, and nominates the key if enough clients
// read it. It reports whether the key is granted or nominated.
func (t *Table) nominateLocked(session ids.SessionID, key Key, value leasepb.LegacyValue) bool {
	shared := &t.mu.shared
	if _, isNominated := shared.nominated[key]; isNominated || shared.grants[key] != nil {
		return true
	}
	if t.countClientsLocked() < minSharingClients {
		t.mu.readers.sessions[session] = struct{}{}
		return false
	}
	readerCount := max(t.mu.readers.addKeyReader(t.seed, key, session), len(t.mu.leases[key]))
	if readerCount < minKeyReaders || len(shared.nominated) >= maxSharedKeys {
		return false
	}
	shared.nominated[key] = value
	watch.Notify(t.roundSignal)
	return true
}

// ShareKeys grants the nominated keys and keeps the shard's record current, until
// ctx ends. logRecord must return nil only when its argument has replaced the
// record that the next leader passes to ObserveTerm.
func (t *Table) ShareKeys(ctx context.Context, term uint64, logRecord func(context.Context, Record) error) {
	for interval := t.sharedDuration; waitUntil(ctx, time.Now().Add(interval), t.roundSignal) == nil; {
		keys, record, err := t.planRound(term)
		if err != nil {
			return
		}
		// Acknowledged recalls shorten the expiries.
		if interval = t.sharedDuration; len(record.Expiries) > 0 {
			interval = t.duration / 2
		}
		if logRecord(ctx, record) == nil {
			t.grantNominated(term, keys)
		}
		if !ctxtime.Sleep(ctx, minRoundInterval) {
			return
		}
	}
}

// planRound evicts keys, and returns the keys to grant and the record that
// must be logged before that.
func (t *Table) planRound(term uint64) (keys []Key, record Record, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.checkTermLocked(term); err != nil {
		return nil, Record{}, err
	}
	shared, now := &t.mu.shared, time.Now()
	t.sweepHoldersLocked(now)
	if t.countClientsLocked() < minSharingClients/2 {
		t.evictLocked(len(shared.grants))
	} else {
		t.evictLocked(min(len(shared.grants)+len(shared.nominated)-maxSharedKeys, maxEvictionsPerRound))
	}
	keys = slices.Collect(maps.Keys(shared.nominated))
	if len(keys) > 0 {
		// Another round follows, because this one may fail or leave some of keys.
		watch.Notify(t.roundSignal)
	}
	keys = keys[:min(len(keys), maxSharedKeys-len(shared.grants))]

	expiries := t.listExpiriesLocked(now)
	hashes := slices.Collect(maps.Keys(expiries))
	for _, key := range slices.AppendSeq(slices.Clip(keys), maps.Keys(shared.grants)) {
		hash := hashKey(key)
		hashes = append(hashes, hash)
		delete(expiries, hash)
	}
	slices.Sort(hashes)
	record = Record{Duration: t.duration, SharedKeyHashes: slices.Compact(hashes), Expiries: expiries}
	if !now.After(t.mu.inheritedExpiry) {
		record.Duration = t.mu.inheritedDuration
	}
	return keys, record, nil
}

// listExpiriesLocked returns, by key hash, when the inherited shared leases and those
// with an unacknowledged recall have expired. It omits times before now.
func (t *Table) listExpiriesLocked(now time.Time) map[uint64]time.Time {
	expiries := maps.Clone(t.mu.shared.inherited)
	for _, h := range t.mu.holders {
		if !h.isShared {
			continue
		}
		for _, l := range h.recalled {
			if hash := hashKey(l.key); l.deadline.After(expiries[hash]) {
				expiries[hash] = l.deadline
			}
		}
	}
	maps.DeleteFunc(expiries, func(_ uint64, expiry time.Time) bool { return now.After(expiry) })
	return expiries
}

// evictLocked withdraws count arbitrary keys. One that is still popular is
// nominated again.
func (t *Table) evictLocked(count int) {
	for key := range t.mu.shared.grants {
		if count--; count < 0 {
			return
		}
		t.withdrawLocked(key)
	}
}

// grantNominated grants those of keys that no revocation has withdrawn since planRound.
func (t *Table) grantNominated(term uint64, keys []Key) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(keys) == 0 || t.checkTermLocked(term) != nil {
		return
	}
	shared := &t.mu.shared
	for _, key := range keys {
		if value, isNominated := shared.nominated[key]; isNominated {
			delete(shared.nominated, key)
			shared.lastSequence++
			shared.grants[key] = leasepb.NewGrant(shared.lastSequence, key, value)
		}
	}
	for _, h := range t.mu.holders {
		if h.isShared {
			h.wakeRenewal()
		}
	}
}

// withdrawLocked ends the sharing of key, and gives each of its holders a
// recalled lease. Until then a shared key costs no memory per holder.
func (t *Table) withdrawLocked(key Key) {
	shared := &t.mu.shared
	delete(shared.nominated, key)
	grant := shared.grants[key]
	if grant == nil {
		return
	}
	delete(shared.grants, key)
	watch.Notify(t.roundSignal)
	for _, h := range t.mu.holders {
		if h.grantSequence >= grant.Sequence {
			h.recall(t.addLeaseLocked(h, key))
		}
	}
}

// listGrantsLocked returns the grants after sequence, in order. A holder gets
// none until it has acknowledged its recalls, so it has at most one lease on a key.
func (t *Table) listGrantsLocked(h *holder, sequence uint64) []*leasepb.Grant {
	if !h.isShared || len(h.recalled) > 0 || sequence >= t.mu.shared.lastSequence {
		return nil
	}
	var grants []*leasepb.Grant
	for _, grant := range t.mu.shared.grants {
		if grant.Sequence > sequence {
			grants = append(grants, grant)
		}
	}
	slices.SortFunc(grants, func(a, b *leasepb.Grant) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return grants
}

// IsKeyLogged reports whether key is among the hashes that ShareKeys logged, and so
// probably shared.
func IsKeyLogged(hashes []uint64, key Key) bool {
	_, isFound := slices.BinarySearch(hashes, hashKey(key))
	return isFound
}
