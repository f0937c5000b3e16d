package legacylease

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// Revoke stops grants of keys, and returns when no client can still use a
// lease on them. It does not wait for the leases of the requester's session,
// whose client drops those keys before it sends a mutation; 0 exempts no session.
//
// The caller proposes its mutation in term, and calls release exactly once,
// when the mutation has been applied or can no longer commit in that term.
func (t *Table) Revoke(
	ctx context.Context, term uint64, requester ids.SessionID, keys ...Key,
) (release func(), err error) {
	awaited, predecessorDeadline, err := t.beginRevocation(term, requester, keys)
	if err != nil {
		return nil, err
	}
	release = func() { t.endRevocation(keys) }
	if err := t.awaitRevocation(ctx, term, awaited, predecessorDeadline); err != nil {
		release()
		return nil, err
	}
	return release, nil
}

func (t *Table) beginRevocation(
	term uint64, requester ids.SessionID, keys []Key,
) (awaited []*lease, predecessorDeadline time.Time, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.checkTermLocked(term); err != nil {
		return nil, time.Time{}, err
	}
	predecessorDeadline = t.mu.predecessorDeadline
	for _, key := range keys {
		t.getStripeLocked(key).activeCount++
		if expiry := t.mu.shared.inherited[hashKey(key)]; expiry.After(predecessorDeadline) {
			predecessorDeadline = expiry
		}
		t.withdrawLocked(key)
		for h, l := range t.mu.leases[key] {
			h.recall(l)
			if requester == 0 || h.session != requester {
				h.wakeRenewal()
				awaited = append(awaited, l)
			}
		}
	}
	return awaited, predecessorDeadline, nil
}

func (t *Table) awaitRevocation(
	ctx context.Context, term uint64, awaited []*lease, predecessorDeadline time.Time,
) error {
	if len(awaited) == 0 && time.Now().After(predecessorDeadline) {
		return nil
	}
	if err := waitUntil(ctx, predecessorDeadline, nil); err != nil {
		return err
	}
	for _, l := range awaited {
		if err := waitUntil(ctx, l.deadline, l.removed); err != nil {
			return err
		}
	}
	// A term change also closes the removed channels.
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.checkTermLocked(term)
}

func (t *Table) endRevocation(keys []Key) {
	t.mu.Lock()
	defer t.mu.Unlock()
	releaseCount := t.releaseCount.Add(1)
	for _, key := range keys {
		s := t.getStripeLocked(key)
		s.activeCount--
		s.releasedAt = releaseCount
	}
}
