package gc

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ReclaimCall sends one request to the leader of its shard.
type ReclaimCall func(context.Context, *namespacepb.ReclaimRequest) (*namespacepb.ReclaimResponse, error)

// Reclaimer reclaims on each shard independently. A shard that takes longer than the timeout has a backlog: the
// cycle proceeds without it, and the shard keeps reclaiming during the mark, the sweep and the pause. That is safe
// because a mark lists one snapshot, and reclaiming moves no fence (G3).
type Reclaimer struct {
	ctx     context.Context
	call    ReclaimCall
	timeout time.Duration

	mu sync.Mutex
	// stopFunctions has, for each shard, the function that ends its latest run and waits for it.
	stopFunctions map[ids.GroupID]func()
	backlogStarts map[ids.GroupID]time.Time
}

// NewReclaimer returns a Reclaimer whose background work ends with ctx.
func NewReclaimer(ctx context.Context, call ReclaimCall, timeout time.Duration) *Reclaimer {
	return &Reclaimer{
		ctx: ctx, call: call, timeout: timeout,
		stopFunctions: make(map[ids.GroupID]func()), backlogStarts: make(map[ids.GroupID]time.Time),
	}
}

// Reclaim implements the method of Shards. StopShard must precede each further call for a shard.
func (r *Reclaimer) Reclaim(ctx context.Context, shard ids.GroupID, retention time.Duration) (more bool, err error) {
	start, result := time.Now(), make(chan error, 1)
	runCtx, cancel := context.WithCancel(r.ctx)
	var run sync.WaitGroup
	run.Go(func() { result <- r.drainShard(runCtx, shard, retention) })
	select {
	case err = <-result:
	case <-ctx.Done():
		err = ctx.Err()
	case <-time.After(r.timeout):
		more = true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stopFunctions[shard] = func() { cancel(); run.Wait() }
	switch {
	case more:
		if r.backlogStarts[shard].IsZero() {
			r.backlogStarts[shard] = start
		}
		run.Go(func() { r.awaitBacklog(shard, result) })
	case err == nil:
		delete(r.backlogStarts, shard)
	}
	return more, err
}

func (r *Reclaimer) drainShard(ctx context.Context, shard ids.GroupID, retention time.Duration) error {
	for previousIndex := uint64(0); ctx.Err() == nil; {
		response, err := r.call(ctx, &namespacepb.ReclaimRequest{
			Group: uint32(shard), RetentionNs: int64(retention), PreviousLogIndex: previousIndex,
		})
		if err != nil || !response.More {
			return err
		}
		previousIndex = response.LogIndex
	}
	return ctx.Err()
}

// awaitBacklog ends the backlog of shard if result is nil. The next cycle repeats and reports a failed call.
func (r *Reclaimer) awaitBacklog(shard ids.GroupID, result <-chan error) {
	if <-result == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.backlogStarts, shard)
	}
}

// StopShard ends the background work on shard. Call it before the shard's fence rises, so that the retention of one
// cycle does not apply to the history of the next.
func (r *Reclaimer) StopShard(shard ids.GroupID) {
	r.mu.Lock()
	stop := r.stopFunctions[shard]
	r.mu.Unlock()
	if stop != nil {
		stop()
	}
}

// GetBacklogStarts returns, for each shard with a backlog, since when it has been reclaiming without catching up.
func (r *Reclaimer) GetBacklogStarts() map[ids.GroupID]time.Time {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.backlogStarts)
}
