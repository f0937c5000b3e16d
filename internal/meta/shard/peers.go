package shard

import (
	"context"
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// peerTimeout outlasts an election and the wait for the old leader's leases. It
// bounds how long a transaction holds intents while one of its shards is down.
const peerTimeout = 4 * time.Second

// peers implements txn.Peers for all shards of a node.
type peers struct {
	service *Service
	router  *leaderclient.Router

	// ctx bounds the senders.
	ctx     context.Context
	cancel  context.CancelFunc
	senders sync.WaitGroup

	mu struct {
		sync.Mutex
		// unsent has an entry, possibly empty, for each shard with a running sender.
		unsent map[ids.GroupID]decisionBatch
	}
}

// decisionBatch has the arguments of ResolveLater calls for one shard.
type decisionBatch struct {
	decisions []*shardpb.Decision
	callbacks []func()
}

func newPeers(service *Service) *peers {
	p := &peers{service: service, router: leaderclient.New(leaderclient.Options{
		Pool: service.options.Endpoint.Pool, GetReplicas: service.options.Router.GetReplicaAddresses,
		Timeout:    peerTimeout,
		IsImpaired: service.options.Router.IsImpaired,
	})}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.mu.unsent = make(map[ids.GroupID]decisionBatch)
	return p
}

func (p *peers) close() {
	p.mu.Lock()
	p.cancel()
	p.mu.Unlock()
	p.senders.Wait()
}

// callLeader calls the leader of a shard, without RPC if it is on this node.
func callLeader[Request, Response any](
	ctx context.Context, p *peers, to destination, method *rpc.Method[Request, Response],
	handle handler[Request, Response], request *Request,
) (*Response, error) {
	if l, err := p.service.getLeader(to.group); err == nil {
		if response, err := handle.serveAt(ctx, l, to, request); !fserr.Is(err, fserr.NotLeader) &&
			!fserr.Is(err, fserr.Unavailable) {
			return response, err
		}
	}
	return leaderclient.Call(ctx, p.router, to.group, method, request)
}

func (p *peers) GetSlotGroup(slot ids.Slot) ids.GroupID {
	return p.service.getInodeGroup(ids.MakeInode(slot, 1))
}

func (p *peers) Prepare(ctx context.Context, request *shardpb.PrepareRequest) (*shardpb.PrepareResponse, error) {
	if requester := lease.GetRequester(ctx); requester != nil && request.Mode != shardpb.PrepareRequest_MODE_PREDICT {
		request = request.CloneVT()
		request.Lease = requester
	}
	return callLeader(ctx, p, destination{group: ids.GroupID(request.Group)},
		shardpb.Prepare, (*leader).prepare, request)
}

func (p *peers) Resolve(ctx context.Context, request *shardpb.ResolveRequest) (*shardpb.ResolveResponse, error) {
	return callLeader(ctx, p, destination{group: ids.GroupID(request.Group)},
		shardpb.Resolve, (*leader).resolve, request)
}

func (p *peers) GetDecision(
	ctx context.Context, request *shardpb.GetDecisionRequest,
) (*shardpb.GetDecisionResponse, error) {
	p.service.metrics.intentInquiries.Inc()
	return callLeader(ctx, p, destination{group: ids.GroupID(request.Transaction.Decider)},
		shardpb.GetDecision, (*leader).getDecision, request)
}

func (p *peers) ReadAncestors(
	ctx context.Context, request *shardpb.ReadAncestorsRequest,
) (*shardpb.ReadAncestorsResponse, error) {
	to := p.service.locateInode(ids.Inode(request.Directory))
	return callLeader(ctx, p, to, shardpb.ReadAncestors, (*leader).readAncestors, request)
}

// ResolveLater keeps one call in flight per shard, so decisions batch under load.
func (p *peers) ResolveLater(group ids.GroupID, decision *shardpb.Decision, onResolved func()) {
	p.service.metrics.countDecision(decision)
	p.mu.Lock()
	defer p.mu.Unlock()
	unsent, hasSender := p.mu.unsent[group]
	if p.ctx.Err() != nil || len(unsent.decisions) >= txn.MaxBatchDecisions {
		return
	}
	p.mu.unsent[group] = decisionBatch{append(unsent.decisions, decision), append(unsent.callbacks, onResolved)}
	if !hasSender {
		p.senders.Go(func() { p.sendDecisions(group) })
	}
}

func (p *peers) sendDecisions(group ids.GroupID) {
	for batch := p.takeUnsent(group); len(batch.decisions) > 0; batch = p.takeUnsent(group) {
		request := &shardpb.ResolveRequest{Group: uint32(group), Decisions: batch.decisions}
		if _, err := p.Resolve(p.ctx, request); err != nil {
			p.service.options.Logger.Debug("left decisions to recovery", "shard", group,
				"count", len(batch.decisions), "error", err)
			continue
		}
		for _, onResolved := range batch.callbacks {
			onResolved()
		}
	}
}

// takeUnsent ends the group's sender if it returns nothing.
func (p *peers) takeUnsent(group ids.GroupID) decisionBatch {
	p.mu.Lock()
	defer p.mu.Unlock()
	batch := p.mu.unsent[group]
	if p.mu.unsent[group] = (decisionBatch{}); len(batch.decisions) == 0 {
		delete(p.mu.unsent, group)
	}
	return batch
}
