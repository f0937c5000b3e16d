package lease

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// revocation keeps the keys that one command may change from being leased, from before
// its proposal until it has been applied. table.mu guards the mutable fields.
type revocation struct {
	table *table
	// requester is the client whose mutation the command belongs to, or 0.
	requester HolderID
	request   *namespacepb.LeaseRequest

	records []*keyRecord
	awaited []recall
	// placed has the targets that any command has given to the revocation's names since
	// its start. The database may not show them yet.
	placed []*namespacepb.Entry
	// awaitsReaders means that the holders make calls before they acknowledge, so a long wait shows no bad link.
	awaitsReaders bool
	// readerRecord and queries are set by queryReaders.
	readerRecord *keyRecord
	queries      []recall
	// hasUnknownReader is set if a possible reader since the last write can no longer be queried.
	hasUnknownReader bool
}

// isSuspended reports whether the requester stopped using a lease on key when its mutation began.
func (r *revocation) isSuspended(key leasepb.Key, lease heldLease) bool {
	isKey := func(suspended *namespacepb.LeaseKey) bool { return leasepb.DecodeKey(suspended) == key }
	return lease.holder.id == r.requester && lease.mutationCount <= r.request.MutationCount &&
		slices.ContainsFunc(r.request.SuspendedKeys, isKey)
}

// blockKeyLocked refuses grants of key until finish. It returns nil if it has done that before.
func (r *revocation) blockKeyLocked(key leasepb.Key) *keyRecord {
	record := r.table.getRecordLocked(key)
	if slices.Contains(r.records, record) {
		return nil
	}
	r.records = append(r.records, record)
	record.revocationCount++
	return record
}

// revokeKeys blocks and recalls keys. It returns the targets that concurrent commands have
// given to the names among them.
func (r *revocation) revokeKeys(keys []leasepb.Key) (placed []*namespacepb.Entry) {
	t := r.table
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.runtime.ReadMonotonicClock()
	for _, key := range keys {
		if record := r.blockKeyLocked(key); record != nil && key.Kind == leasepb.KindEntry {
			if len(record.entryRevocations) > 0 {
				// The oldest revocation has seen every target that the others have.
				placed = append(placed, record.entryRevocations[0].placed...)
			}
			record.entryRevocations = append(record.entryRevocations, r)
		}
		r.recallKeyLocked(t.records[key], now)
		if stable := t.records[leasepb.MakeStableKey(key.Inode)]; stable != nil && key.Kind == leasepb.KindState {
			r.recallKeyLocked(stable, now)
		}
	}
	return placed
}

func (r *revocation) recallKeyLocked(record *keyRecord, now time.Duration) {
	t, kind := r.table, record.key.Kind
	previousCount := len(record.pending)
	isSuspended := func(lease heldLease) bool { return r.isSuspended(record.key, lease) }
	if index := slices.IndexFunc(record.holders, isSuspended); index >= 0 {
		t.formerReaders.addHolder(record.key, record.holders[index].holder, now)
	}
	// The requester applies its result to a name and to contents. It has dropped any other key.
	if kind != leasepb.KindEntry && kind != leasepb.KindContents {
		record.holders = slices.DeleteFunc(record.holders, isSuspended)
	}
	t.recallLocked(record, isSuspended, now)
	isForeign := func(issued recall) bool { return issued.holder.id != r.requester }
	hasRecalled := slices.ContainsFunc(record.pending[previousCount:], isForeign)
	record.contention.recordChange(now, t.contentionPeriod, r.requester, hasRecalled)
	t.retireLocked(record, now)
	for _, pending := range record.pending {
		if !isSuspended(pending.heldLease) {
			r.awaited = append(r.awaited, pending)
		}
	}
}

// recallEarly recalls keys that a later command will probably change, from the holders
// for which this one waits anyway. Their acknowledgement then covers those keys too.
func (r *revocation) recallEarly(keys []leasepb.Key) {
	t := r.table
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.runtime.ReadMonotonicClock()
	isKept := func(lease heldLease) bool {
		return lease.holder.id == r.requester ||
			!slices.ContainsFunc(r.awaited, func(awaited recall) bool { return awaited.holder == lease.holder })
	}
	for _, key := range keys {
		if record := t.records[key]; record != nil && !record.isBroadcast {
			t.recallLocked(record, isKept, now)
			t.retireLocked(record, now)
		}
	}
}

// waitForRecalls returns when no holder can use a revoked key.
func (r *revocation) waitForRecalls(ctx context.Context) error {
	if len(r.awaited) == 0 {
		return nil
	}
	t := r.table
	// Thousands of commands may wait for one broadcast recall. Only the first notifies its holders.
	var notified []HolderID
	t.mu.Lock()
	for _, awaited := range r.awaited {
		if h := awaited.holder; awaited.sequence > h.awaitedSequence {
			h.awaitedSequence, notified = awaited.sequence, append(notified, h.id)
		}
	}
	t.mu.Unlock()
	for _, id := range notified {
		t.notifyHolder(id)
	}
	start := t.runtime.ReadMonotonicClock()
	for remaining, signal, timeout := t.watchLastRecall(r.awaited); signal != nil; {
		if err := t.runtime.WaitForSignal(ctx, signal, timeout); err != nil {
			return err
		}
		watchedIndex := len(remaining) - 1
		remaining, signal, timeout = t.watchLastRecall(remaining)
		// The wait for a broadcast recall does not measure the latency of its last holder.
		if len(remaining) <= watchedIndex && len(r.awaited) <= ManyHolders && !r.awaitsReaders {
			t.recordRecallWait(r.awaited[watchedIndex].holder, start)
		}
	}
	return nil
}

// watchLastRecall returns recalls up to the last unfinished one, with a signal of its holder's progress and the
// time until its deadline. The signal is nil if all are finished.
func (t *table) watchLastRecall(recalls []recall) (_ []recall, signal <-chan struct{}, timeout time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.runtime.ReadMonotonicClock()
	for index, r := range slices.Backward(recalls) {
		if r.isFinished(now) {
			continue
		}
		if r.holder.progress == nil {
			r.holder.progress = make(chan struct{})
		}
		return recalls[:index+1], r.holder.progress, r.deadline - now
	}
	return nil, nil, 0
}

// finish ends the revocation. isInDoubt means that the command may still be applied. That
// happens only at the end of a term, so every request that can still get a grant was sent
// before this call, and its lease expires within the longest duration.
func (r *revocation) finish(isInDoubt bool) {
	t := r.table
	t.mu.Lock()
	defer t.mu.Unlock()
	now, releaseCount := t.runtime.ReadMonotonicClock(), t.releaseCount.Add(1)
	for _, record := range r.records {
		t.releasedAt[getStripeIndex(record.key)] = releaseCount
		record.revocationCount--
		if index := slices.Index(record.entryRevocations, r); index >= 0 {
			record.entryRevocations = slices.Delete(record.entryRevocations, index, index+1)
		}
		if isInDoubt {
			record.inDoubtUntil = now + max(LongDurationFactor, maxOverloadFactor)*t.duration
		}
		t.retireLocked(record, now)
	}
}

// recordPlacement makes the commands in flight for a name block the keys of its new target.
// They read the name before it had that target, and may be applied to it. The command that
// placed the target has recalled the existing leases on it.
func (t *table) recordPlacement(name leasepb.Key, target *namespacepb.Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	record := t.records[name]
	if record == nil {
		return
	}
	for _, r := range record.entryRevocations {
		r.placed = append(r.placed, target)
		for _, key := range leasepb.ListTargetKeys(target) {
			r.blockKeyLocked(key)
		}
	}
}
