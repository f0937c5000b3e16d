package shard

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// accessEntryInterval is the least time between two log entries with atimes, unless the first was full.
const accessEntryInterval = 20 * time.Millisecond

// accessBatcher merges the reports of all clients into few log entries.
type accessBatcher struct {
	// proposalMu is held from a proposal until the next may start.
	proposalMu sync.Mutex
	mu         sync.Mutex
	// open is nil, or the batch that further reports join.
	open *accessBatch
}

type accessBatch struct {
	accesses map[uint64]*namespacepb.InodeAccess
	// propose logs the batch at its first call, and returns the same result to all callers.
	propose func() error
}

func (l *leader) reportAccesses(
	ctx context.Context, request *namespacepb.ReportAccessesRequest,
) (*namespacepb.ReportAccessesResponse, error) {
	if count := len(request.Accesses); count > namespacepb.MaxPageEntries {
		return nil, fserr.New(fserr.Invalid, "%d accesses exceed the limit of %d", count, namespacepb.MaxPageEntries)
	}
	if format := l.GetFormat(); format < version.Format5 {
		return nil, fserr.New(fserr.Unavailable, "shard %d has format %d, and atimes need 5", l.group.GetID(), format)
	}
	nowNs := l.service.options.Endpoint.Clock.Now()
	for _, access := range request.Accesses {
		access.TimeNs = min(access.TimeNs, nowNs)
	}
	// A deposed leader would ignore the inodes that it lacks.
	if err := l.ReadIndex(ctx); err != nil {
		return nil, err
	}
	if err := l.forwardMovedAccesses(ctx, request.Accesses); err != nil {
		return nil, err
	}
	due, err := l.NewReader(l.group.GetDB()).ListDueAccesses(request.Accesses)
	if err == nil && len(due) > 0 {
		err = l.accesses.joinBatch(due, func(batch *namespacepb.ReportAccessesRequest) error {
			_, err := l.Execute(ctx, &shardpb.Command{Action: &shardpb.Command_RecordAccesses{RecordAccesses: batch}})
			return err
		}).propose()
	}
	return &namespacepb.ReportAccessesResponse{}, err
}

// forwardMovedAccesses passes on the accesses that a client has queued for this shard before its split.
func (l *leader) forwardMovedAccesses(ctx context.Context, accesses []*namespacepb.InodeAccess) error {
	moved := make(map[ids.GroupID][]*namespacepb.InodeAccess)
	for _, access := range accesses {
		if err := l.CheckOwnership(ids.Inode(access.Inode)); err != nil {
			group := l.service.getInodeGroup(ids.Inode(access.Inode))
			// A slot only moves to a higher id, so a lower one is from an old map.
			if group <= l.group.GetID() {
				return err
			}
			moved[group] = append(moved[group], access)
		}
	}
	for group, accesses := range moved {
		request := &namespacepb.ReportAccessesRequest{Group: uint32(group), Accesses: accesses}
		_, err := leaderclient.Call(ctx, l.service.peers.router, group, namespacepb.ReportAccesses, request)
		if err != nil {
			return err
		}
	}
	return nil
}

// joinBatch adds accesses to the open batch, or to a new one that execute will log.
func (b *accessBatcher) joinBatch(
	accesses []*namespacepb.InodeAccess, execute func(*namespacepb.ReportAccessesRequest) error,
) *accessBatch {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open == nil || b.open.isFull() {
		batch := &accessBatch{accesses: make(map[uint64]*namespacepb.InodeAccess)}
		b.open, batch.propose = batch, sync.OnceValue(func() error { return b.proposeBatch(batch, execute) })
	}
	for _, access := range accesses {
		if access.TimeNs > b.open.accesses[access.Inode].GetTimeNs() {
			b.open.accesses[access.Inode] = access
		}
	}
	return b.open
}

func (b *accessBatch) isFull() bool {
	return len(b.accesses) >= namespacepb.MaxPageEntries
}

func (b *accessBatcher) proposeBatch(batch *accessBatch, execute func(*namespacepb.ReportAccessesRequest) error) error {
	b.proposalMu.Lock()
	b.mu.Lock()
	if b.open == batch {
		b.open = nil
	}
	b.mu.Unlock()
	if batch.isFull() {
		defer b.proposalMu.Unlock()
	} else {
		defer time.AfterFunc(accessEntryInterval, b.proposalMu.Unlock)
	}
	return execute(&namespacepb.ReportAccessesRequest{Accesses: slices.Collect(maps.Values(batch.accesses))})
}
