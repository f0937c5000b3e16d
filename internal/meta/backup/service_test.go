package backup

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/shard"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/multiraft/multirafttest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// emptyShard is a namespace that gets no commands.
type emptyShard struct{ shard.StateMachine }

func (emptyShard) Load(pebble.Reader) error             { return nil }
func (emptyShard) ObserveCommit()                       {}
func (emptyShard) ObserveWrites([]byte)                 {}
func (emptyShard) GetShardRecord() *shardpb.ShardRecord { return nil }
func (emptyShard) Lead(context.Context, uint64)         {}

// hookedContext runs hook when a second wait asks for its Done channel.
type hookedContext struct {
	context.Context
	waitCount int
	hook      func()
}

func (ctx *hookedContext) Done() <-chan struct{} {
	if ctx.waitCount++; ctx.waitCount == 2 {
		ctx.hook()
	}
	return ctx.Context.Done()
}

func TestG2MarkScanThatOutlastsItsReplicaFails(t *testing.T) {
	const nodeCount, shardID = 3, 0
	var services [nodeCount]*Service
	cluster := multirafttest.Start(t, multirafttest.Options{
		NodeCount: nodeCount,
		Configure: func(index int, node *multirafttest.Node, _ *multiraft.Options) {
			services[index] = NewService(Options{Endpoint: node.Endpoint, GetMap: func() *placement.Map { return nil }})
		},
		NewStateMachine: func(index int, group *multiraft.Group) multiraft.StateMachine {
			return services[index].WrapShard(group, emptyShard{})
		},
	})
	leaderIndex := cluster.WaitForLeaderIndex(shardID)
	m, term, err := services[leaderIndex].confirmLeadership(t.Context(), shardID)
	require.NoError(t, err)
	chunk := &backuppb.MarkChunk{Backup: &backuppb.Backup{Id: 1}, Marks: make([]byte, 8)}
	require.NoError(t, proposeCommand(t.Context(), m.group, term, &backuppb.Command{
		Action: &backuppb.Command_AddMarks{AddMarks: chunk},
	}))
	var others []multiraft.Member
	for index, node := range cluster.Nodes {
		if index != leaderIndex {
			others = append(others, multiraft.Member{Node: ids.NodeID(index + 1), Address: node.Address})
		}
	}

	// The scan waits for ReadIndex, and then for a running backup.
	running := &capture{backup: &backuppb.Backup{TimeNanoseconds: 1 << 62}, held: make(chan struct{})}
	m.capture.Store(running)
	ctx := &hookedContext{Context: t.Context(), hook: func() {
		defer close(running.held)
		require.NoError(t, m.group.SetMembers(t.Context(), 2, others))
		require.Eventually(t, func() bool {
			hasKeys := false
			err := scanRange(m.group.GetDB(), m.makeKey(), m.makeKey(endTag), func(_, _ []byte) (bool, error) {
				hasKeys = true
				return false, nil
			})
			return err == nil && !hasKeys
		}, time.Minute, 10*time.Millisecond)
	}}
	err = services[leaderIndex].ScanHeldMarks(ctx, shardID, true, func(placement.Mark) error { return nil })
	fserrtest.RequireKind(t, err, fserr.Unavailable)
}
