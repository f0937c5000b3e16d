// Package shardsplit moves half of a shard's slots to a new shard while both serve. The control leader plans the
// split in the cluster map, the nodes create the target's Raft group from that, and the source's leader does the rest:
//
//  1. Copy. It sends the target the keys of the moved slots and those that concern all slots. It records the keys
//     that are written meanwhile, and sends them again.
//  2. Freeze. It refuses new intents, and logs an entry that applies only if none is left (N9). The source then
//     serves nothing. The last keys follow.
//  3. Prepare. It logs that the target is complete. Until then any leader of the source may abort and start again.
//  4. Commit. The control group publishes the new slot table. The target's leader activates its shard on that map.
//  5. Finish. The source deletes the moved slots and serves again. Both shards prune each other's retired items.
//
// A slot thus has at most one shard that serves it (N8), and no step depends on a timeout. The source changes its
// slots only after the commit, so a loop over all shards is complete if the shard count is unchanged after it (N10).
//
// The package starts no goroutine and reads no clock except through its interfaces, so the simulator runs it.
package shardsplit

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/shardleader"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const (
	idleInterval  = 250 * time.Millisecond
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// maxCommitDelay is the longest pause of a frozen shard between two calls to the control group.
	maxCommitDelay = 100 * time.Millisecond
)

// Cluster reaches the control group and the targets of splits. A call may also be executed after it has failed.
type Cluster interface {
	// GetSplit returns the split in the node's cluster map, or nil. It must not block.
	GetSplit() *controlpb.ShardSplit
	// CheckCommit fails if CommitSplit would probably fail now, and so prolong a freeze. It also updates GetSplit.
	CheckCommit(ctx context.Context) error
	CommitSplit(ctx context.Context, request *controlpb.CommitSplitRequest) error
	Import(ctx context.Context, request *shardpb.ImportRequest) (*shardpb.MovedUsage, error)
}

// Options configures a Source.
type Options struct {
	Group    ids.GroupID
	Replica  *shardleader.Replica
	Database *pebble.DB
	// Log accepts commands only in one term.
	Log     txn.Log
	Cluster Cluster
	Runtime shardleader.Runtime
	Logger  *slog.Logger
	// PageBytes is the size from which an ImportRequest takes no more keys. The default is 256 KiB.
	PageBytes int
}

// Source drives the splits of one shard during one term of leadership.
type Source struct {
	options  Options
	progress atomic.Pointer[controlpb.SplitProgress]
}

// NewSource returns a source that does nothing until Run.
func NewSource(options Options) *Source { return &Source{options: options} }

// GetProgress returns nil unless a split is running. s may be nil.
func (s *Source) GetProgress() *controlpb.SplitProgress {
	if s == nil {
		return nil
	}
	return s.progress.Load()
}

// Run continues from whatever an earlier leader has logged, and returns when ctx ends.
func (s *Source) Run(ctx context.Context) {
	for failureCount, delay := 0, time.Duration(0); s.options.Runtime.Sleep(ctx, delay) == nil; {
		isIdle, err := s.runNextStep(ctx)
		switch shard := s.options.Replica.GetShardRecord(); {
		case err != nil && ctx.Err() == nil:
			s.options.Logger.Warn("a step of the shard's split failed, and will be repeated", "error", err)
			s.setProgress(s.options.Cluster.GetSplit().GetTarget(), 0, "repeating after an error: "+err.Error())
			delay = backoff.GetDelay(minRetryDelay, maxRetryDelay, failureCount)
			if failureCount++; shard.IsFrozen() {
				delay = min(delay, maxCommitDelay)
			}
		case isIdle:
			s.progress.Store(nil)
			failureCount, delay = 0, idleInterval
		default:
			delay = 0
		}
	}
}

func (s *Source) runNextStep(ctx context.Context) (isIdle bool, err error) {
	shard, plan := s.options.Replica.GetShardRecord(), s.options.Cluster.GetSplit()
	command := &shardpb.SplitCommand{Attempt: shard.GetSplit().GetAttempt()}
	switch split := shard.GetSplit(); {
	case split.GetIsPrepared():
		request := &controlpb.CommitSplitRequest{Target: split.Target, TargetGeneration: split.TargetGeneration}
		if err := s.options.Cluster.CommitSplit(ctx, request); err != nil {
			return false, fmt.Errorf("commit the split: %w", err)
		}
		s.options.Logger.Info("split the shard", "target", split.Target)
		command.Step = &shardpb.SplitCommand_Finish{Finish: true}
	case split != nil:
		command.Step = &shardpb.SplitCommand_Abort{Abort: true}
	case len(shard.GetPruneCursor()) > 0:
		command.Step = &shardpb.SplitCommand_Prune{Prune: true}
	case ids.GroupID(plan.GetSource()) == s.options.Group && ownsSlots(shard, plan.SlotBitmap):
		return false, s.runAttempt(ctx, plan)
	default:
		return true, nil
	}
	_, err = s.execute(ctx, command)
	return false, err
}

// ownsSlots is false for the plan of a finished split, which an old map still has.
func ownsSlots(shard *shardpb.ShardRecord, bitmap []byte) bool {
	for slot := range ids.Slot(ids.SlotCount) {
		if shardpb.HasSlot(bitmap, slot) && !shard.OwnsSlot(slot) {
			return false
		}
	}
	return true
}

func (s *Source) execute(ctx context.Context, command *shardpb.SplitCommand) (*namespace.Result, error) {
	return executeStep(ctx, s.options.Log, command)
}

func executeStep(ctx context.Context, log txn.Log, command *shardpb.SplitCommand) (*namespace.Result, error) {
	result, err := log.Propose(ctx, &shardpb.Command{Action: &shardpb.Command_SplitShard{SplitShard: command}})
	if err != nil {
		return nil, err
	}
	return result, result.Err
}

func (s *Source) setProgress(target uint32, copiedBytes uint64, state string) {
	s.progress.Store(&controlpb.SplitProgress{Target: target, CopiedBytes: copiedBytes, State: state})
}
