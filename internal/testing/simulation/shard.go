package simulation

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/shardleader"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/raftcluster"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

// peerAttemptCount bounds the attempts of a call between metadata nodes.
const peerAttemptCount = 6

// metadata is a cluster with the control group and shardCount shards. Without growth, slot s
// belongs to the shard 1 + s%shardCount. It implements txn.Peers and shardleader.ClusterMap.
type metadata struct {
	*raftcluster.Cluster
	world      *world.World
	shardCount int
	// observeResult, if not nil, sees the result of each log entry of a shard
	// once, when the first replica applies it.
	observeResult func(*namespace.Result)
	// observeCommand is like observeResult, for the entry itself.
	observeCommand  func(group ids.GroupID, index uint64, command []byte)
	observedIndexes map[ids.GroupID]uint64
	// leaseSettings has the duration 0, which grants no lease, unless a scenario changes it.
	leaseSettings leaseSettings
	// maxPeerDelay, if not 0, bounds a further delay of some calls between metadata nodes.
	maxPeerDelay time.Duration
	// growth is nil unless shards are split, which raises shardCount.
	growth *shardGrowth
}

func newMetadata(
	w *world.World, shardCount int, newControl func(*raftcluster.Replica) statestore.StateMachine,
) *metadata {
	m := &metadata{world: w, shardCount: shardCount, observedIndexes: map[ids.GroupID]uint64{}}
	m.Cluster = raftcluster.New(w, raftcluster.Options{
		GroupCount: 1 + shardCount,
		NewStateMachine: func(replica *raftcluster.Replica) statestore.StateMachine {
			if replica.Group == ids.ControlGroup {
				return newControl(replica)
			}
			shard := &shardReplica{metadata: m, replica: replica}
			shard.Replica = shardleader.NewReplica(replica.Group, shard.ReadMonotonicClock)
			return shard
		},
	})
	return m
}

// shardReplica runs a production replica on the simulated log.
type shardReplica struct {
	*shardleader.Replica
	metadata *metadata
	replica  *raftcluster.Replica
	// leader is that of the latest term in which this replica served.
	leader *shardLeader
}

// shardLeader implements shardleader.Runtime for one term.
type shardLeader struct {
	*shardReplica
	*shardleader.Leader
	ctx  context.Context
	term uint64
}

func (s *shardReplica) Apply(batch *pebble.Batch, index uint64, command []byte) (any, error) {
	if command[0] == seriesUpdateTag {
		return s.applySeriesUpdate(batch, command)
	}
	result, err := s.Replica.Apply(batch, index, command)
	if err != nil {
		return nil, err
	}
	if m := s.metadata; index > m.observedIndexes[s.replica.Group] {
		m.observedIndexes[s.replica.Group] = index
		if m.observeResult != nil {
			m.observeResult(result.(*namespace.Result))
		}
		if m.observeCommand != nil {
			m.observeCommand(s.replica.Group, index, command)
		}
		if m.growth != nil {
			m.growth.observeEntry(s, batch, command, result.(*namespace.Result))
		}
	}
	return result, nil
}

func (s *shardReplica) ObserveWrites(batchRepresentation []byte) {
	if !s.metadata.hasGrowthBug(bugUntrackedWrites) {
		s.Replica.ObserveWrites(batchRepresentation)
	}
}

func (m *metadata) hasGrowthBug(bug injectedBug) bool { return m.growth != nil && m.growth.bug == bug }

func (s *shardReplica) Lead(ctx context.Context, term uint64) {
	runtime := &shardLeader{shardReplica: s, ctx: ctx, term: term}
	if growth := s.metadata.growth; growth != nil {
		runtime.RunInBackground(func() { growth.runSource(ctx, runtime) })
	}
	s.RunServicePeriods(ctx, s.replica, runtime, func(ctx context.Context) { s.serve(ctx, term) })
}

func (s *shardReplica) serve(ctx context.Context, term uint64) {
	const recoveryInterval, leaseInterval = 500 * time.Millisecond, 200 * time.Millisecond
	l := &shardLeader{shardReplica: s, ctx: ctx, term: term}
	l.Leader = s.NewLeader(shardleader.Options{
		Term: term, Database: s.replica.GetDB(), Log: s.NewTermLog(s.replica, term, l.Now),
		Peers: s.metadata, Runtime: l, Leases: s.metadata.getLeasePolicy(), Logger: slog.New(slog.DiscardHandler),
	})
	if l.BeginTerm(ctx, s.metadata, l.logLeaseDuration) == nil {
		s.leader = l
		l.RunMaintenance(ctx, recoveryInterval, leaseInterval)
	}
}

func (l *shardLeader) Now() int64 { return l.replica.Node.ReadWallClock() }

func (l *shardLeader) GetRandom() uint64 { return l.metadata.world.Random.Uint64() }

func (l *shardLeader) Sleep(_ context.Context, duration time.Duration) error {
	if l.metadata.world.Sleep(duration); l.ctx.Err() != nil {
		return fserr.New(fserr.Unavailable, "term %d has ended", l.term)
	}
	return nil
}

func (l *shardLeader) RunConcurrently(first, second func()) {
	l.metadata.world.RunAll(2, func(index int) { []func(){first, second}[index]() })
}

func (l *shardLeader) RunInBackground(task func()) { l.metadata.world.GetCurrentProcess().Go(task) }

// serveOnShard adapts a handler of a shard's leader to raftcluster.CallLeader.
func serveOnShard[Response any](
	handler func(*shardLeader) (Response, error),
) func(*raftcluster.Replica) (Response, error) {
	return func(replica *raftcluster.Replica) (response Response, err error) {
		l := replica.Machine.(*shardReplica).leader
		if l == nil || l.ctx.Err() != nil {
			return response, replica.NewNotLeaderError()
		}
		if response, err = handler(l); l.CheckServing() != nil {
			return *new(Response), l.CheckServing()
		}
		return response, err
	}
}

// serveOnOwner is serveOnShard for a call that the node routes by inode, with its own map.
func serveOnOwner[Response any](
	m *metadata, inode ids.Inode, handler func(*shardLeader) (Response, error),
) func(*raftcluster.Replica) (Response, error) {
	return func(called *raftcluster.Replica) (response Response, err error) {
		replica := called.Node.GetReplica(m.GetSlotGroup(inode.Slot()))
		if replica == nil {
			return response, fserr.New(fserr.NotLeader, "the node has no replica of the shard of inode %d", inode)
		}
		return serveOnShard(func(l *shardLeader) (Response, error) {
			if err := l.CheckOwnership(inode); err != nil && !m.hasGrowthBug(bugUncheckedOwnership) {
				return response, err
			}
			return handler(l)
		})(replica)
	}
}

// callOwner makes one attempt to run handler on the leader of the shard of inode.
func callOwner[Response any](
	m *metadata, inode ids.Inode, handler func(*shardLeader) (Response, error),
) (Response, error) {
	return raftcluster.CallLeader(m.Cluster, m.GetSlotGroup(inode.Slot()), serveOnOwner(m, inode, handler))
}

// callOwnerUntilDone repeats callOwner until the outcome is definite.
func callOwnerUntilDone[Response any](
	m *metadata, inode ids.Inode, handler func(*shardLeader) (Response, error),
) (Response, error) {
	for {
		if response, err := callOwner(m, inode, handler); !raftcluster.IsTransient(err) {
			return response, err
		}
		m.world.Sleep(m.world.DrawDuration(0, 40*time.Millisecond))
	}
}

// callPeer calls a shard on behalf of another metadata node.
func callPeer[Response any](
	m *metadata, group ids.GroupID, handler func(*shardLeader) (Response, error),
) (response Response, err error) {
	if m.maxPeerDelay > 0 && m.world.DrawChance(0.2) {
		m.world.Sleep(m.world.DrawDuration(0, m.maxPeerDelay))
	}
	for range peerAttemptCount {
		response, err = raftcluster.CallLeader(m.Cluster, group, serveOnShard(handler))
		if !raftcluster.IsTransient(err) {
			return response, err
		}
	}
	return response, fserr.New(fserr.Unavailable, "shard %d: %v", group, err)
}

// mutate retries request, under its identity, until its result is definite.
func (m *metadata) mutate(
	request *namespacepb.MutateRequest, directorySlot *uint32,
) (*namespacepb.MutateResponse, error) {
	world.Check(namespace.ValidateMutation(request))
	return callOwnerUntilDone(m, request.GetRoutingInode(), func(l *shardLeader) (*namespacepb.MutateResponse, error) {
		return l.Driver.Mutate(l.ctx, request.CloneVT(), directorySlot)
	})
}

// readShard performs a linearizable read on the shard of inode.
func readShard[Request, Response any](
	m *metadata, inode uint64, read func(namespace.Reader, *Request) (*Response, error), request *Request,
) (*Response, error) {
	return readOnLeader(m, inode, func(_ *shardLeader, reader namespace.Reader) (*Response, error) {
		return read(reader, request)
	})
}

// readOnLeader is readShard for a read that needs the leader. The client tries to confirm half of the reads.
func readOnLeader[Response any](
	m *metadata, inode uint64, read func(*shardLeader, namespace.Reader) (*Response, error),
) (*Response, error) {
	group := m.GetSlotGroup(ids.Inode(inode).Slot())
	bindLeader := func(l *shardLeader) func(namespace.Reader) (*Response, error) {
		return func(reader namespace.Reader) (*Response, error) { return read(l, reader) }
	}
	if m.world.DrawChance(0.5) {
		response, err := raftcluster.CallLeaderAndConfirm(m.Cluster, group,
			func(replica *raftcluster.Replica) (response *Response, quorum *multiraftpb.ReadQuorum, err error) {
				response, err = serveOnOwner(m, ids.Inode(inode), func(l *shardLeader) (_ *Response, err error) {
					if quorum, err = l.replica.GetReadQuorum(l.term); err != nil {
						return nil, err
					}
					return txn.ReadUnconfirmed(l.ctx, l.Driver, bindLeader(l))
				})(replica)
				return response, quorum, err
			})
		if !raftcluster.IsTransient(err) {
			return response, err
		}
	}
	return callOwnerUntilDone(m, ids.Inode(inode), func(l *shardLeader) (*Response, error) {
		return txn.Read(l.ctx, l.Driver, bindLeader(l))
	})
}

// execute logs a command that no intent can block.
func (m *metadata) execute(group ids.GroupID, command *shardpb.Command) (*namespace.Result, error) {
	return callPeer(m, group, func(l *shardLeader) (*namespace.Result, error) {
		return l.Execute(l.ctx, command.CloneVT())
	})
}

func (m *metadata) GetSlotGroup(slot ids.Slot) ids.GroupID {
	if m.growth == nil {
		return ids.GroupID(1 + int(slot)%m.shardCount)
	}
	return m.getSlotGroupOn(m.world.GetCurrentProcess().Machine, slot)
}

// getSlotGroupOn returns the shard of slot in the map of machine.
func (m *metadata) getSlotGroupOn(machine string, slot ids.Slot) ids.GroupID {
	if m.growth == nil {
		return m.GetSlotGroup(slot)
	}
	return ids.GroupID(m.growth.getLayout(machine).SlotShards[slot])
}

func (m *metadata) GetClusterVersion() version.Format { return version.NewestFormat }

func (m *metadata) IsCreatedBySplit(shard ids.GroupID) bool {
	return m.growth != nil && int(shard) > m.growth.getLatestLayout().CountShardsAt(0)
}

func (m *metadata) Prepare(ctx context.Context, request *shardpb.PrepareRequest) (*shardpb.PrepareResponse, error) {
	request = request.CloneVT()
	return callPeer(m, ids.GroupID(request.Group), func(l *shardLeader) (*shardpb.PrepareResponse, error) {
		m.world.Counters["prepare, "+request.Mode.String()]++
		return l.Driver.Prepare(lease.WithRequester(l.ctx, lease.GetRequester(ctx)), request.CloneVT())
	})
}

func (m *metadata) Resolve(_ context.Context, request *shardpb.ResolveRequest) (*shardpb.ResolveResponse, error) {
	return callPeer(m, ids.GroupID(request.Group), func(l *shardLeader) (*shardpb.ResolveResponse, error) {
		return l.Driver.Resolve(l.ctx, request.CloneVT())
	})
}

func (m *metadata) ResolveLater(group ids.GroupID, decision *shardpb.Decision, onResolved func()) {
	m.world.GetCurrentProcess().Go(func() {
		m.world.Sleep(m.world.DrawDuration(0, 50*time.Millisecond))
		if _, err := m.Resolve(context.Background(), &shardpb.ResolveRequest{
			Group: uint32(group), Decisions: []*shardpb.Decision{decision},
		}); err == nil {
			onResolved()
		}
	})
}

func (m *metadata) GetDecision(
	_ context.Context, request *shardpb.GetDecisionRequest,
) (*shardpb.GetDecisionResponse, error) {
	return callPeer(m, ids.GroupID(request.Transaction.Decider),
		func(l *shardLeader) (*shardpb.GetDecisionResponse, error) {
			m.world.Counters["inquiry about an intent"]++
			return l.Driver.GetDecision(l.ctx, request.CloneVT())
		})
}

func (m *metadata) ReadAncestors(
	_ context.Context, request *shardpb.ReadAncestorsRequest,
) (*shardpb.ReadAncestorsResponse, error) {
	return callPeer(m, m.GetSlotGroup(ids.Inode(request.Directory).Slot()),
		func(l *shardLeader) (*shardpb.ReadAncestorsResponse, error) {
			return l.Driver.ReadAncestors(l.ctx, request.CloneVT())
		})
}
