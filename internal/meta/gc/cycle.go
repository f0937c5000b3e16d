// Package gc implements the metadata side of garbage collection: the cycle that
// the control leader drives, and the marks that shard leaders build and serve.
// Storage nodes sweep.
//
// Safety rests on the order of a cycle's steps, never on a clock. Each step is
// idempotent and only raises a counter, so a cycle may be abandoned anywhere
// and may overlap that of a deposed leader. Only a cycle whose marks cover
// every shard is published (G2).
package gc

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// Control is the control group as a cycle uses it.
type Control interface {
	// GetEpoch returns the epoch that sessions learn.
	GetEpoch() ids.Epoch
	// RaiseEpoch logs epoch, after which sessions learn it.
	RaiseEpoch(ctx context.Context, epoch ids.Epoch) error
	// RaiseHorizon logs and returns the lowest epoch of any live session (G4).
	// It may wait a bounded time for the sessions to reach the current epoch.
	RaiseHorizon(ctx context.Context) (ids.Epoch, error)
}

// Shards is the set of all shards as a cycle uses it.
type Shards interface {
	// Count returns the number of shards, whose ids are 1 to Count.
	Count() int
	// ForEach calls step for every shard, possibly concurrently. It returns nil
	// only if every call did.
	ForEach(ctx context.Context, step func(context.Context, ids.GroupID) error) error
	// AdvanceEpoch logs that the shard's epoch and fence are at least these.
	AdvanceEpoch(ctx context.Context, shard ids.GroupID, epoch, fence ids.Epoch) error
	// Reclaim logs the deletion of the versions that retired below the fence (G3). It
	// takes a bounded time, and reports whether more remain.
	Reclaim(ctx context.Context, shard ids.GroupID, retention time.Duration) (more bool, err error)
	// BuildMarks lists the hashes in a snapshot whose fence is at least horizon.
	BuildMarks(ctx context.Context, shard ids.GroupID, epoch, horizon ids.Epoch) (*controlpb.ShardMarks, error)
}

// BeforeMark is a step between the reclaim and the mark of all shards. What it reclaims
// is swept in the same cycle.
type BeforeMark func(ctx context.Context) error

// RunCycle advances the epoch, fences every shard and builds the marks. It
// returns the description with which storage nodes may sweep. beforeMark may be nil.
// The result of getRetention applies only to versions that retired before its call.
func RunCycle(
	ctx context.Context, control Control, shards Shards, getRetention func() time.Duration, beforeMark BeforeMark,
) (*controlpb.GCCycle, error) {
	epoch := control.GetEpoch() + 1
	if err := AdvanceEpoch(ctx, control, shards, epoch); err != nil {
		return nil, err
	}
	retention := getRetention()
	horizon, err := control.RaiseHorizon(ctx)
	if err != nil {
		return nil, fmt.Errorf("log the horizon of epoch %d: %w", epoch, err)
	}

	hasBacklog := make([]bool, shards.Count())
	err = shards.ForEach(ctx, func(ctx context.Context, shard ids.GroupID) error {
		err := shards.AdvanceEpoch(ctx, shard, epoch, horizon)
		if err == nil {
			hasBacklog[shard-1], err = shards.Reclaim(ctx, shard, retention)
		}
		return err
	})
	if err == nil && beforeMark != nil {
		err = beforeMark(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("reclaim at horizon %d: %w", horizon, err)
	}

	marks := make([]*controlpb.ShardMarks, shards.Count())
	err = shards.ForEach(ctx, func(ctx context.Context, shard ids.GroupID) (err error) {
		marks[shard-1], err = shards.BuildMarks(ctx, shard, epoch, horizon)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("mark at horizon %d: %w", horizon, err)
	}
	return &controlpb.GCCycle{
		Epoch: uint64(epoch), Horizon: uint64(horizon), Shards: marks, RetentionNanoseconds: int64(retention),
		HasBacklog: slices.Contains(hasBacklog, true),
	}, nil
}

// AdvanceEpoch raises the epoch of the cluster. Shards learn it first, so a version that a session
// opens under this epoch retires at this epoch or a later one.
func AdvanceEpoch(ctx context.Context, control Control, shards Shards, epoch ids.Epoch) error {
	err := shards.ForEach(ctx, func(ctx context.Context, shard ids.GroupID) error {
		return shards.AdvanceEpoch(ctx, shard, epoch, 0)
	})
	if err != nil {
		return fmt.Errorf("advance the shards to epoch %d: %w", epoch, err)
	}
	if err := control.RaiseEpoch(ctx, epoch); err != nil {
		return fmt.Errorf("advance the sessions to epoch %d: %w", epoch, err)
	}
	return nil
}
