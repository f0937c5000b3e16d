package shard

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// runTimeRepair scans the inodes once after the shard has left format 1, in which
// one wrong clock could move all timestamps into the future. An upgrade or the
// restore of an old backup can cause that at any time during the term.
func (l *leader) runTimeRepair(ctx context.Context) {
	options := l.service.options
	for ctxtime.Sleep(ctx, recoveryInterval) {
		if l.GetShardRecord().GetTimeRepairStartNs() == 0 || !options.Endpoint.Clock.IsSynchronized() {
			continue
		}
		if err := l.repairTimes(ctx); err != nil && ctx.Err() == nil {
			options.Logger.Warn("the repair of timestamps will be repeated", "shard", l.group.GetID(), "error", err)
		}
	}
}

func (l *leader) repairTimes(ctx context.Context) error {
	for cursor := []byte(nil); ctx.Err() == nil; {
		now := l.service.options.Endpoint.Clock.Now()
		repair, next, err := l.NewReader(l.group.GetDB()).PlanTimeRepair(cursor, now)
		if err == nil && (len(repair.Inodes) > 0 || repair.IsComplete) {
			_, err = l.Execute(ctx, &shardpb.Command{Action: &shardpb.Command_RepairTimes{RepairTimes: repair}})
		}
		if err != nil || repair.IsComplete {
			return err
		}
		cursor = next
	}
	return ctx.Err()
}
