package legacylease

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/watch"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
)

// holder is one client's registration on one shard in one term. All of its
// leases are renewed together. Table.mu guards the mutable fields.
type holder struct {
	id      uint64
	session ids.SessionID
	// isShared holders have leases on the shared keys, and on no others.
	isShared bool
	duration time.Duration
	// wake ends the wait of a pending renewal.
	wake chan struct{}

	// expiry >= the time until which the client uses the leases.
	expiry time.Time
	// responseTime is when the latest renewal was answered.
	responseTime time.Time
	leases       map[Key]*lease
	// recalled holds the unacknowledged recalls, in sequence order.
	recalled     []*lease
	lastSequence uint64
	// grantSequence is the last grant of a shared key that a response has carried.
	grantSequence uint64
}

// lease is one key of one holder. The fields after key are set once, by the recall.
type lease struct {
	key      Key
	sequence uint64
	// deadline is the holder's expiry at the recall. Later renewals do not
	// extend it, because their responses carry the recall.
	deadline time.Time
	removed  chan struct{}
}

func (l *lease) isRecalled() bool {
	return l.sequence != 0
}

func (h *holder) recall(l *lease) {
	if l.isRecalled() {
		return
	}
	h.lastSequence++
	l.sequence, l.deadline, l.removed = h.lastSequence, h.expiry, make(chan struct{})
	h.recalled = append(h.recalled, l)
}

// recallHalf evicts a random half of the leases at the next renewal.
func (h *holder) recallHalf() {
	for _, l := range h.leases {
		if len(h.recalled) >= len(h.leases)/2 {
			return
		}
		h.recall(l)
	}
}

func (h *holder) wakeRenewal() {
	watch.Notify(h.wake)
}

// Renew serves leasepb.Renew. It processes the acknowledgements, calls
// confirmLeadership (a ReadIndex that returns the leader's term), extends the
// holder's leases, and then waits for a recall or a grant, or until 3/8 of the
// duration after its previous response. Two such periods fit in one duration. They
// include the call's latency: if that lengthened them, an overloaded leader's leases
// would lapse and turn into yet more reads (journal/scale.md).
func (t *Table) Renew(
	ctx context.Context, request *leasepb.RenewRequest, confirmLeadership func(
		context.Context,
	) (term uint64, err error),
) (*leasepb.RenewResponse, error) {
	if t.duration == 0 {
		return &leasepb.RenewResponse{}, nil
	}
	t.acknowledgeRecalls(request.Holder, request.AcknowledgedSequence)
	term, err := confirmLeadership(ctx)
	if err != nil {
		return nil, err
	}
	h, err := t.extendHolder(term, request)
	if err != nil {
		return nil, err
	}
	if h.id != request.Holder {
		return t.finishRenewal(h, 0), nil
	}
	if err := waitUntil(ctx, t.getResponseDeadline(h, request.GrantSequence), h.wake); err != nil {
		return nil, err
	}
	return t.finishRenewal(h, request.GrantSequence), nil
}

// getResponseDeadline returns the zero time if there is something to report, which
// a lost response may have carried before. It consumes the earlier wakeups.
func (t *Table) getResponseDeadline(h *holder, grantSequence uint64) time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-h.wake:
	default:
	}
	if t.mu.holders[h.id] != h || len(h.recalled) > 0 || len(t.listGrantsLocked(h, grantSequence)) > 0 {
		return time.Time{}
	}
	return h.responseTime.Add(h.duration * 3 / 8)
}

// Release serves leasepb.Release, so that no mutation waits for a client that
// has stopped renewing.
func (t *Table) Release(request *leasepb.ReleaseRequest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if h := t.mu.holders[request.Holder]; h != nil {
		t.removeHolderLocked(h)
	}
}

func (t *Table) acknowledgeRecalls(holderID, sequence uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.mu.holders[holderID]
	if h == nil {
		return
	}
	count := 0
	for ; count < len(h.recalled) && h.recalled[count].sequence <= sequence; count++ {
		t.removeLeaseLocked(h, h.recalled[count])
	}
	h.recalled = slices.Delete(h.recalled, 0, count)
}

// extendHolder renews the request's holder, or registers a new one if it is unknown.
func (t *Table) extendHolder(term uint64, request *leasepb.RenewRequest) (*holder, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.checkTermLocked(term); err != nil {
		return nil, err
	}
	now := time.Now()
	t.sweepHoldersLocked(now)
	h := t.mu.holders[request.Holder]
	if h == nil {
		if len(t.mu.holders) >= maxHoldersPerTable {
			return nil, fserr.New(fserr.Overloaded, "shard %d has %d lease holders", request.Group, len(t.mu.holders))
		}
		h = &holder{
			id:       rand.Uint64() | 1,
			session:  ids.SessionID(request.Session),
			isShared: request.IsShared,
			duration: t.duration,
			wake:     make(chan struct{}, 1),
			leases:   make(map[Key]*lease),
		}
		if h.isShared {
			// The leader awaits a shared lease for its client's own mutations too.
			h.session, h.duration = 0, t.sharedDuration
		}
		t.mu.holders[h.id] = h
	}
	h.expiry = now.Add(h.duration)
	return h, nil
}

// sweepHoldersLocked removes the expired holders, at most once per duration.
func (t *Table) sweepHoldersLocked(now time.Time) {
	if now.Before(t.mu.nextSweep) {
		return
	}
	t.mu.nextSweep = now.Add(t.duration)
	for _, h := range t.mu.holders {
		if now.After(h.expiry) {
			t.removeHolderLocked(h)
		}
	}
}

// finishRenewal returns the response for a holder that has the grants up to
// grantSequence, and records what it carries.
func (t *Table) finishRenewal(h *holder, grantSequence uint64) *leasepb.RenewResponse {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.mu.holders[h.id] != h {
		// Its recalls are gone, and no revocation would wait for new grants.
		return &leasepb.RenewResponse{DurationNanoseconds: int64(h.duration)}
	}
	response := &leasepb.RenewResponse{
		Holder: h.id, DurationNanoseconds: int64(h.duration),
		Grants: t.listGrantsLocked(h, grantSequence), HasSharedKeys: len(t.mu.shared.grants) > 0,
	}
	for _, l := range h.recalled {
		response.Recalls = append(response.Recalls, &leasepb.Recall{
			Sequence: l.sequence, Directory: uint64(l.key.Directory), Name: []byte(l.key.Name),
		})
	}
	for _, grant := range response.Grants {
		h.grantSequence = max(h.grantSequence, grant.Sequence)
	}
	h.responseTime = time.Now()
	return response
}

func (t *Table) addLeaseLocked(h *holder, key Key) *lease {
	l := &lease{key: key}
	h.leases[key] = l
	if t.mu.leases[key] == nil {
		t.mu.leases[key] = make(map[*holder]*lease)
	}
	t.mu.leases[key][h] = l
	t.mu.leaseCount++
	return l
}

func (t *Table) removeLeaseLocked(h *holder, l *lease) {
	delete(h.leases, l.key)
	delete(t.mu.leases[l.key], h)
	if len(t.mu.leases[l.key]) == 0 {
		delete(t.mu.leases, l.key)
	}
	t.mu.leaseCount--
	if l.isRecalled() {
		close(l.removed)
	}
}

func (t *Table) removeHolderLocked(h *holder) {
	for _, l := range h.leases {
		t.removeLeaseLocked(h, l)
	}
	delete(t.mu.holders, h.id)
	h.wakeRenewal()
}
