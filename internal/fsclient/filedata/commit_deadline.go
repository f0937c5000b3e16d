package filedata

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A commit that was sent cannot be recalled during an outage, and its writer may be killed at any time. So every commit
// of a mount has a deadline, which the shard checks. Unless a limit forbids that, a refused commit is sent again.

const (
	// CommitTimeout is the time from a commit's first attempt to its deadline. A change of leader takes up to 9.4 s.
	CommitTimeout = 15 * time.Second
	// maxCommitTimeout bounds the doubling of that time, with which commits pass an overloaded shard.
	maxCommitTimeout = 4 * CommitTimeout
	// DeadlineTolerance is how far a shard's cluster time may be behind that of a client.
	DeadlineTolerance = 2 * hlc.MaxLead
)

// ErrDeadlinePassed means that a save has reached the limit of its CommitDeadline. The changes remain unsaved.
var ErrDeadlinePassed = fmt.Errorf("the deadline of the save has passed: %w", ErrConflict)

// CommitDeadline chooses the deadlines of one writer's commits. The zero value has no limit.
type CommitDeadline struct {
	mu sync.Mutex
	// sent is the deadline of the last attempt.
	limit, sent time.Time
}

// SetLimit makes limit the latest deadline of further attempts. The zero value removes the limit.
func (d *CommitDeadline) SetLimit(limit time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.limit = limit
}

// GetSentDeadline returns the deadline of the last attempt. No earlier attempt can still take effect.
func (d *CommitDeadline) GetSentDeadline() time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.sent
}

// IsPastLimit reports whether there is a limit, and it has passed.
func (d *CommitDeadline) IsPastLimit() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return !d.limit.IsZero() && time.Now().After(d.limit)
}

func (d *CommitDeadline) beginAttempt(timeout time.Duration) (deadline time.Time, _ error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if !d.limit.IsZero() {
		timeout = min(timeout, d.limit.Sub(now))
	}
	if timeout < 0 {
		return time.Time{}, ErrDeadlinePassed
	}
	d.sent = now.Add(timeout)
	return d.sent, nil
}

// mutateBeforeDeadline sends request, which is a commit, until an attempt has not missed its deadline.
func (p *commitPlan) mutateBeforeDeadline(
	ctx context.Context, request *namespacepb.MutateRequest,
) (*namespacepb.MutateResponse, error) {
	store, deadline, commit := p.base.store, p.options.Deadline, request.GetCommit()
	if deadline == nil || commit.Draft {
		return store.mutate(ctx, p.options.Session, request)
	}
	for timeouts := backoff.New(CommitTimeout, maxCommitTimeout); ; {
		attemptDeadline, err := deadline.beginAttempt(timeouts.Next())
		if err != nil {
			return nil, err
		}
		commit.DeadlineNs = store.options.Clock.GetPhysicalAt(attemptDeadline)
		response, err := store.mutate(ctx, p.options.Session, request)
		isLate := errors.Is(err, syscall.ETIMEDOUT) && fserr.Is(err, fserr.POSIX) ||
			fserr.Is(err, fserr.SessionExpired) && deadline.IsPastLimit()
		if !isLate {
			return response, err
		}
		time.Sleep(outageRetryDelay) // The refusal is immediate while this client's cluster time is far behind.
	}
}
