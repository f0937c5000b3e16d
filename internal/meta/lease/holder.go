package lease

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	maxHolders = 1 << 16
	// registrationBits bounds the registrations of one Leader.
	registrationBits = 40
	// A holder with maxUnacknowledgedRecalls gets no extension, and is removed once it has expired.
	maxUnacknowledgedRecalls = 4096
	// holderRetention is how long after its expiry a holder can revalidate its leases.
	holderRetention = 15 * time.Minute
)

// holder is one client's registration in a table. table.mu guards the mutable fields.
type holder struct {
	id           HolderID
	registration uint64
	// The client uses its short leases until expiry at most, and its long ones until the
	// later of expiry and longExpiry.
	expiry, longExpiry time.Duration
	// recalls has the unacknowledged recalls. The last has the number lastSequence.
	recalls      []*namespacepb.LeaseKey
	lastSequence uint64
	// awaitedSequence is the last recall for which a mutation has waited. Later ones
	// need no call of their own.
	awaitedSequence uint64
	// progress, if not nil, closes at the next acknowledgement or at the removal.
	progress chan struct{}
	// isRemoved means that the client uses no lease of this registration.
	isRemoved bool
	// lastUseTime is 0 until the removal. No read under the client's leases is later.
	lastUseTime   time.Duration
	recallHistory recallHistory
	// unreportedReadTimeNs is the latest value of that field in an acknowledgement.
	unreportedReadTimeNs int64
	// reportedLatency is from the latest request since the last maintenance pass, or 0.
	reportedLatency time.Duration
}

// recall is one element of holder.recalls.
type recall struct {
	heldLease
	sequence uint64
	// deadline is the lease's expiry at the recall. A later extension does not
	// apply to it, because its response carries the recall.
	deadline time.Duration
}

func (r recall) isFinished(now time.Duration) bool {
	return r.holder.isRemoved || r.holder.getAcknowledgedSequence() >= r.sequence || now >= r.deadline
}

func (h *holder) getAcknowledgedSequence() uint64 {
	return h.lastSequence - uint64(len(h.recalls))
}

func (h *holder) getLatestExpiry() time.Duration {
	return max(h.expiry, h.longExpiry)
}

func (l heldLease) addRecall(key *namespacepb.LeaseKey, isLong bool) recall {
	h := l.holder
	h.recalls = append(h.recalls, key)
	h.lastSequence++
	if isLong {
		return recall{heldLease: l, sequence: h.lastSequence, deadline: h.getLatestExpiry()}
	}
	return recall{heldLease: l, sequence: h.lastSequence, deadline: h.expiry}
}

func (h *holder) signalProgress() {
	if h.progress != nil {
		close(h.progress)
		h.progress = nil
	}
}

// makeUpdate returns an update that has the holder's recalls, and extends nothing.
func (h *holder) makeUpdate(term uint64) *namespacepb.LeaseUpdate {
	return &namespacepb.LeaseUpdate{
		Cursor:  &namespacepb.RecallCursor{Term: term, Registration: h.registration, Sequence: h.lastSequence},
		Recalls: slices.Clone(h.recalls),
	}
}

func (h *holder) acknowledgeRecalls(term uint64, cursor *namespacepb.RecallCursor) {
	acknowledged := h.getAcknowledgedSequence()
	if cursor.GetTerm() == term && cursor.GetRegistration() == h.registration && cursor.GetSequence() > acknowledged {
		h.recalls = slices.Delete(h.recalls, 0, int(min(cursor.Sequence, h.lastSequence)-acknowledged))
		h.unreportedReadTimeNs = max(h.unreportedReadTimeNs, cursor.UnreportedReadTimeNs)
		h.recallHistory.recordKernelWait(time.Duration(cursor.KernelWaitNs))
		h.signalProgress()
	}
}

// registerHolderLocked returns the existing or a new holder, or nil if the table is full.
func (t *table) registerHolderLocked(id HolderID) *holder {
	if t.holders[id] == nil && len(t.holders) < maxHolders {
		t.lastRegistration++
		t.holders[id] = &holder{id: id, registration: t.lastRegistration}
	}
	return t.holders[id]
}

// listHoldersLocked returns the holders in a deterministic order.
func (t *table) listHoldersLocked() []*holder {
	return slices.SortedFunc(maps.Values(t.holders), func(a, b *holder) int {
		return cmp.Compare(a.registration, b.registration)
	})
}

func (t *table) removeHolderLocked(h *holder) {
	delete(t.holders, h.id)
	h.isRemoved, h.recalls = true, nil
	h.lastUseTime = min(t.runtime.ReadMonotonicClock(), h.getLatestExpiry())
	t.removedHolderUseTime = max(t.removedHolderUseTime, h.lastUseTime)
	h.signalProgress()
}

// PollRecalls applies a holder's acknowledgement, which may be nil. It returns the
// holder's recalls if a mutation waits for one of them, and otherwise nil.
func (l *Leader) PollRecalls(id HolderID, acknowledged *namespacepb.RecallCursor) *namespacepb.LeaseUpdate {
	l.mu.Lock()
	defer l.mu.Unlock()
	h := l.holders[id]
	if h == nil {
		return nil
	}
	if h.acknowledgeRecalls(l.options.Term, acknowledged); h.awaitedSequence <= h.getAcknowledgedSequence() {
		return nil
	}
	return h.makeUpdate(l.options.Term)
}

// RemoveHolder ends all leases of a client that has stopped using them.
func (l *Leader) RemoveHolder(id HolderID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if h := l.holders[id]; h != nil {
		l.removeHolderLocked(h)
	}
}

// CountActiveHolders returns the number of holders that made a call within the last DefaultStablePeriod.
func (l *Leader) CountActiveHolders() int {
	return int(l.activeHolderCount.Load())
}

func (t *table) countActiveHolders() (count int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.runtime.ReadMonotonicClock()
	for _, h := range t.holders {
		if now < h.expiry+DefaultStablePeriod {
			count++
		}
	}
	return count
}
