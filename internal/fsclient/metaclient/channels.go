package metaclient

import (
	"context"
	"sync"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// mutationChannelPool issues the identities of mutations (N1). A mutation channel is a numbered sequence of a
// session's mutations, of which at most one is in flight. A shard stores one result per channel, so the pool
// reuses the most recently freed channel first.
type mutationChannelPool struct {
	// permits has one unit per channel in use.
	permits *fairqueue.Semaphore

	mu struct {
		sync.Mutex
		freeChannels []uint32
		channelCount uint32
		lastSequence uint64
	}
}

func newMutationChannelPool(capacity int) *mutationChannelPool {
	return &mutationChannelPool{permits: fairqueue.NewSemaphore(fairqueue.SemaphoreOptions{Size: int64(capacity)})}
}

// acquireID returns an identity without a session, on a channel that no other
// mutation is using. It waits while all channels are in use.
func (p *mutationChannelPool) acquireID(ctx context.Context) (*namespacepb.MutationID, error) {
	if err := p.permits.Acquire(ctx, 1); err != nil {
		return nil, fserr.New(fserr.Unavailable, "wait for a free mutation channel: %v", err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mu.lastSequence++
	id := &namespacepb.MutationID{Sequence: p.mu.lastSequence, Channel: p.mu.channelCount}
	if last := len(p.mu.freeChannels) - 1; last >= 0 {
		id.Channel, p.mu.freeChannels = p.mu.freeChannels[last], p.mu.freeChannels[:last]
	} else {
		p.mu.channelCount++
	}
	return id, nil
}

func (p *mutationChannelPool) releaseID(id *namespacepb.MutationID) {
	p.mu.Lock()
	p.mu.freeChannels = append(p.mu.freeChannels, id.Channel)
	p.mu.Unlock()
	p.permits.Release(1)
}
