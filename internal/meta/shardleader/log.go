package shardleader

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// RaftGroup has the methods of multiraft.Group that a leader calls.
type RaftGroup interface {
	ProposeInTerm(ctx context.Context, term uint64, command []byte) (any, error)
	ReadIndex(ctx context.Context) (term uint64, err error)
}

// NewTermLog returns the Options.Log for one term of the group that r belongs to, until the next freeze.
// readClock returns the timestamp of a command.
func (r *Replica) NewTermLog(group RaftGroup, term uint64, readClock func() int64) txn.Log {
	return &termLog{
		replica: r, group: group, term: term, freezeCount: r.GetShardRecord().GetFreezeCount(), readClock: readClock,
	}
}

type termLog struct {
	replica     *Replica
	group       RaftGroup
	term        uint64
	freezeCount uint64
	readClock   func() int64
}

// Propose ignores the end of ctx, and returns when the command is applied or the term is over: a
// revocation must last until then, and a caller that cancels must not leave its transaction in doubt.
func (l *termLog) Propose(ctx context.Context, command *shardpb.Command) (*namespace.Result, error) {
	command.FreezeCount = l.freezeCount
	encoded, err := l.replica.EncodeCommand(command, l.readClock())
	if err != nil {
		return nil, err
	}
	result, err := l.group.ProposeInTerm(context.WithoutCancel(ctx), l.term, encoded)
	if err != nil {
		return nil, err
	}
	return result.(*namespace.Result), nil
}

func (l *termLog) ReadIndex(ctx context.Context) error {
	term, err := l.group.ReadIndex(ctx)
	if err == nil && term != l.term {
		return fserr.New(fserr.NotLeader, "term %d of shard %d was superseded by term %d",
			l.term, l.replica.group, term)
	}
	if shard := l.replica.GetShardRecord(); err == nil && shard != nil {
		return namespace.CheckServing(shard, l.freezeCount)
	}
	return err
}
