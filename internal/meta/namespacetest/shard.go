package namespacetest

import (
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/shardleader"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// Shard is one shard with its current leader.
type Shard struct {
	*shardleader.Leader
	Group   ids.GroupID
	Machine *namespace.Machine
	// Index is the number of log entries applied.
	Index uint64
	// LeaseDuration applies from the next term. The default of 0 disables leases.
	LeaseDuration time.Duration

	cluster *Cluster
	replica *shardleader.Replica
	term    uint64
}

// ChangeLeader discards everything that the shard has in memory, and calls StartTerm.
func (s *Shard) ChangeLeader() {
	require.NoError(s.cluster.T, s.replica.Load(s.cluster.Database))
	s.StartTerm()
}

// StartTerm elects a replica that has stayed up. Calls that are running on the old
// leader can no longer propose or confirm reads.
func (s *Shard) StartTerm() {
	c := s.cluster
	s.term++
	s.Leader = s.replica.NewLeader(shardleader.Options{
		Term: s.term, Database: c.Database, Log: unreliableLog{s.replica.NewTermLog(raftGroup{s}, s.term, c.Now), s},
		Peers: peers{c}, Runtime: c, Logger: slog.New(slog.DiscardHandler),
		Leases: lease.Options{Duration: s.LeaseDuration, NotifyHolder: func(lease.HolderID) {}},
	})
	require.NoError(c.T, s.BeginTerm(context.Background(), peers{c}, s.logLeaseDuration))
}

func (s *Shard) logLeaseDuration(context.Context) error {
	if s.Machine.GetShardRecord().LeaseDurationNs < int64(s.LeaseDuration) {
		setLeases := &shardpb.SetLeases{LeaseDurationNs: int64(s.LeaseDuration)}
		s.Apply(&shardpb.Command{Action: &shardpb.Command_SetLeases{SetLeases: setLeases}})
	}
	return nil
}

// Apply appends a command to the shard's log and applies it, without the leader.
func (s *Shard) Apply(command *shardpb.Command) *namespace.Result {
	result, err := s.replica.NewTermLog(raftGroup{s}, s.term, s.cluster.Now).Propose(context.Background(), command)
	require.NoError(s.cluster.T, err)
	return result
}

// NewReader returns a reader that resolves no intents.
func (s *Shard) NewReader() namespace.Reader {
	return s.Machine.NewReader(s.cluster.Database)
}

// raftGroup implements shardleader.RaftGroup with one replica, which commits each entry immediately.
type raftGroup struct {
	shard *Shard
}

func (g raftGroup) ProposeInTerm(_ context.Context, term uint64, encoded []byte) (any, error) {
	s, c := g.shard, g.shard.cluster
	if term != s.term {
		return nil, fserr.New(fserr.NotLeader, "term %d has ended", term)
	}
	batch := c.Database.NewIndexedBatch()
	defer batch.Close()
	s.Index++
	result, err := s.replica.Apply(batch, s.Index, encoded)
	require.NoError(c.T, err)
	require.NoError(c.T, batch.Commit(pebble.NoSync))
	s.replica.ObserveCommit()
	return result, nil
}

func (g raftGroup) ReadIndex(context.Context) (term uint64, err error) {
	g.shard.cluster.Yield()
	return g.shard.term, nil
}

// unreliableLog subjects the proposals of a term to BeforePropose and FaultProbability.
type unreliableLog struct {
	txn.Log
	shard *Shard
}

func (l unreliableLog) Propose(ctx context.Context, command *shardpb.Command) (*namespace.Result, error) {
	c := l.shard.cluster
	if c.BeforePropose != nil {
		if err := c.BeforePropose(l.shard, command); err != nil {
			return nil, err
		}
	}
	command = command.CloneVT()
	return callUnreliably(c, func() (*namespace.Result, error) { return l.Log.Propose(ctx, command) })
}
