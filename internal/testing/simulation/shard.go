package simulation

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/raftcluster"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

// peerAttemptCount bounds the attempts of a call between metadata nodes.
const peerAttemptCount = 6

// metadata is a cluster with the control group and shardCount shards. Slot s
// belongs to the shard 1 + s%shardCount. It implements txn.Peers.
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
}

func newMetadata(w *world.World, shardCount int, newControl func(*raftcluster.Replica) statestore.StateMachine) *metadata {
	m := &metadata{world: w, shardCount: shardCount, observedIndexes: map[ids.GroupID]uint64{}}
	m.Cluster = raftcluster.New(w, raftcluster.Options{
		GroupCount: 1 + shardCount,
		NewStateMachine: func(replica *raftcluster.Replica) statestore.StateMachine {
			if replica.Group == ids.ControlGroup {
				return newControl(replica)
			}
			return &shardReplica{Machine: namespace.NewMachine(replica.Group), metadata: m, replica: replica}
		},
	})
	return m
}

// shardReplica connects the production state machine, transaction driver and leases to
// the simulated log, as package shard does to the real one.
type shardReplica struct {
	*namespace.Machine
	metadata *metadata
	replica  *raftcluster.Replica
	// leader is that of the latest term in which this replica served.
	leader     *shardLeader
	suspension lease.SuspensionTimer
}

// shardLeader implements txn.Log, txn.Runtime and lease.Runtime for one term.
type shardLeader struct {
	*shardReplica
	ctx    context.Context
	term   uint64
	driver *txn.Driver
	leases *lease.Leader
}

func (s *shardReplica) Load(reader pebble.Reader) error {
	err := s.Machine.Load(reader)
	s.suspension.ObserveRecord(s.GetShardRecord(), s.ReadMonotonicClock())
	return err
}

func (s *shardReplica) Apply(batch *pebble.Batch, index uint64, command []byte) (any, error) {
	result, err := s.Machine.Apply(batch, index, command)
	if err != nil {
		return nil, err
	}
	applied := result.(*namespace.Result)
	if applied.HasSetLongLeases {
		s.suspension.ObserveRecord(s.GetShardRecord(), s.ReadMonotonicClock())
	}
	if s.leader != nil {
		s.leader.leases.ObserveResult(applied)
	}
	if m := s.metadata; index > m.observedIndexes[s.replica.Group] {
		m.observedIndexes[s.replica.Group] = index
		if m.observeResult != nil {
			m.observeResult(applied)
		}
		if m.observeCommand != nil {
			m.observeCommand(s.replica.Group, index, command)
		}
	}
	return result, nil
}

func (s *shardReplica) Lead(ctx context.Context, term uint64) {
	l := &shardLeader{shardReplica: s, ctx: ctx, term: term}
	group := s.replica.Group
	l.driver = txn.NewDriver(txn.Options{Group: group, Machine: s.Machine, Database: s.replica.GetDB(), Log: l, Peers: s.metadata, Runtime: l})
	l.leases = l.newLeaseLeader()
	if s.GetShardRecord() == nil {
		bitmap := shardpb.MakeSlotBitmap(func(slot ids.Slot) bool { return s.metadata.GetSlotGroup(slot) == group })
		if _, err := l.Propose(ctx, shardpb.MakeInitialize(bitmap, version.NewestFormat)); err != nil {
			return
		}
	}
	if l.logLeaseDuration() != nil {
		return
	}
	s.leader = l
	if s.metadata.leaseSettings.duration > 0 {
		l.RunInBackground(l.maintainLeases)
	}
	for l.Sleep(ctx, 500*time.Millisecond) == nil {
		_ = l.driver.Recover(ctx) // The next pass repeats what failed.
	}
}

func (l *shardLeader) Propose(ctx context.Context, command *shardpb.Command) (*namespace.Result, error) {
	return l.leases.Propose(ctx, command)
}

func (l *shardLeader) appendCommand(ctx context.Context, command *shardpb.Command) (*namespace.Result, error) {
	encoded, err := l.EncodeCommand(command, l.Now())
	world.Check(err)
	result, err := l.replica.ProposeInTerm(ctx, l.term, encoded)
	if err != nil {
		return nil, err
	}
	return result.(*namespace.Result), nil
}

func (l *shardLeader) ReadIndex(ctx context.Context) error {
	return l.replica.ConfirmTerm(ctx, l.term)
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
func serveOnShard[Response any](handler func(*shardLeader) (Response, error)) func(*raftcluster.Replica) (Response, error) {
	return func(replica *raftcluster.Replica) (response Response, err error) {
		l := replica.Machine.(*shardReplica).leader
		if l == nil || l.ctx.Err() != nil {
			return response, replica.NewNotLeaderError()
		}
		return handler(l)
	}
}

// callPeer calls a shard on behalf of another metadata node.
func callPeer[Response any](m *metadata, group ids.GroupID, handler func(*shardLeader) (Response, error)) (response Response, err error) {
	for range peerAttemptCount {
		if response, err = raftcluster.CallLeader(m.Cluster, group, serveOnShard(handler)); !raftcluster.IsTransient(err) {
			return response, err
		}
	}
	return response, fserr.New(fserr.Unavailable, "shard %d: %v", group, err)
}

// mutate retries request, under its identity, until its result is definite.
func (m *metadata) mutate(request *namespacepb.MutateRequest, directorySlot *uint32) (*namespacepb.MutateResponse, error) {
	world.Check(namespace.ValidateMutation(request))
	return raftcluster.CallLeaderUntilDone(m.Cluster, m.GetSlotGroup(request.GetRoutingInode().Slot()),
		serveOnShard(func(l *shardLeader) (*namespacepb.MutateResponse, error) {
			return l.driver.Mutate(l.ctx, request.CloneVT(), directorySlot)
		}))
}

// readShard performs a linearizable read on the shard of inode.
func readShard[Request, Response any](
	m *metadata, inode uint64, read func(namespace.Reader, *Request) (*Response, error), request *Request,
) (*Response, error) {
	return raftcluster.CallLeaderUntilDone(m.Cluster, m.GetSlotGroup(ids.Inode(inode).Slot()), serveOnShard(func(l *shardLeader) (*Response, error) {
		return txn.Read(l.ctx, l.driver, func(reader namespace.Reader) (*Response, error) { return read(reader, request) })
	}))
}

// execute logs a command that no intent can block.
func (m *metadata) execute(group ids.GroupID, command *shardpb.Command) (*namespace.Result, error) {
	return callPeer(m, group, func(l *shardLeader) (*namespace.Result, error) {
		result, err := l.Propose(l.ctx, command.CloneVT())
		if err != nil {
			return nil, err
		}
		return result, result.Err
	})
}

func (m *metadata) GetSlotGroup(slot ids.Slot) ids.GroupID {
	return ids.GroupID(1 + int(slot)%m.shardCount)
}

func (m *metadata) Prepare(ctx context.Context, request *shardpb.PrepareRequest) (*shardpb.PrepareResponse, error) {
	request = request.CloneVT()
	return callPeer(m, ids.GroupID(request.Group), func(l *shardLeader) (*shardpb.PrepareResponse, error) {
		m.world.Counters["prepare, "+request.Mode.String()]++
		return l.driver.Prepare(lease.WithRequester(l.ctx, lease.GetRequester(ctx)), request.CloneVT())
	})
}

func (m *metadata) Resolve(_ context.Context, request *shardpb.ResolveRequest) (*shardpb.ResolveResponse, error) {
	return callPeer(m, ids.GroupID(request.Group), func(l *shardLeader) (*shardpb.ResolveResponse, error) {
		return l.driver.Resolve(l.ctx, request.CloneVT())
	})
}

func (m *metadata) ResolveLater(group ids.GroupID, decision *shardpb.Decision) {
	m.world.GetCurrentProcess().Go(func() {
		m.world.Sleep(m.world.DrawDuration(0, 50*time.Millisecond))
		_, _ = m.Resolve(context.Background(), &shardpb.ResolveRequest{Group: uint32(group), Decisions: []*shardpb.Decision{decision}})
	})
}

func (m *metadata) GetDecision(_ context.Context, request *shardpb.GetDecisionRequest) (*shardpb.GetDecisionResponse, error) {
	return callPeer(m, ids.GroupID(request.Transaction.Decider), func(l *shardLeader) (*shardpb.GetDecisionResponse, error) {
		m.world.Counters["inquiry about an intent"]++
		return l.driver.GetDecision(l.ctx, request.CloneVT())
	})
}

func (m *metadata) ReadAncestors(_ context.Context, request *shardpb.ReadAncestorsRequest) (*shardpb.ReadAncestorsResponse, error) {
	return callPeer(m, m.GetSlotGroup(ids.Inode(request.Directory).Slot()), func(l *shardLeader) (*shardpb.ReadAncestorsResponse, error) {
		return l.driver.ReadAncestors(l.ctx, request.CloneVT())
	})
}
