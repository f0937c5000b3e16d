package control

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// The hold of a backup exists only in the shards, and is lost with their commits. The cluster cannot rebuild it, so it
// deletes no block until the administrator has decided against a restore.

const (
	sweepSuspensionMessage = "GC deletes no blocks, because a declared loss may have taken the hold of a backup"
	sweepSuspensionAction  = "restore that backup if you need it; otherwise run 'vulcan gc resume', " +
		"which gives up each backup that 'vulcan backup list' omits or shows as partial"
)

// protectLostHolds must precede the end of a recovery. hasLostCommits is indexed by shard id minus 1.
func (l *leader) protectLostHolds(ctx context.Context, hasLostCommits []bool) error {
	if !slices.Contains(hasLostCommits, true) {
		return nil
	}
	holds, err := l.shards.client.ListBackupHolds(ctx)
	if err != nil || areHoldsIntact(holds, hasLostCommits) {
		return err
	}
	return l.setSweepSuspension(ctx, true)
}

// areHoldsIntact needs an intact shard, which lists every backup. A shard's confirmation follows all its marks.
func areHoldsIntact(holds map[uint64][]*backuppb.Backup, hasLostCommits []bool) bool {
	isUnconfirmed := func(hold *backuppb.Backup) bool { return !hold.IsConfirmed() }
	for _, shardHolds := range holds {
		if len(shardHolds) < len(hasLostCommits) || slices.ContainsFunc(shardHolds, isUnconfirmed) {
			return false
		}
	}
	return slices.Contains(hasLostCommits, false)
}

func (l *leader) resumeSweeps(ctx context.Context, _ *controlpb.ResumeGCRequest) (*controlpb.ResumeGCResponse, error) {
	return &controlpb.ResumeGCResponse{}, l.setSweepSuspension(ctx, false)
}

func (l *leader) setSweepSuspension(ctx context.Context, isSuspended bool) error {
	return l.editMap(ctx, func(editor *membership.Editor) error {
		if editor.Next.IsSweepSuspended != isSuspended {
			editor.Next.IsSweepSuspended, editor.IsChanged = isSuspended, true
		}
		return nil
	})
}
