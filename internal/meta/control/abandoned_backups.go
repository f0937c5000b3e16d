package control

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
)

const backupCleanupInterval = 10 * time.Second

// runBackupCleanup releases the backups whose command has ended without confirming them.
func (l *leader) runBackupCleanup() {
	for ctxtime.Sleep(l.ctx, backupCleanupInterval) {
		l.logFailure("release abandoned backups", l.releaseAbandonedBackups(l.ctx))
	}
}

func (l *leader) releaseAbandonedBackups(ctx context.Context) error {
	client := l.shards.client
	holds, err := client.ListBackupHolds(ctx)
	if err != nil {
		return err
	}
	isNeeded := func(hold *backuppb.Backup) bool {
		_, isLive := l.state.getLiveSessionName(ids.SessionID(hold.CreatorSession))
		// A declared loss may have taken the confirmation of an earlier session.
		return isLive || hold.CreatorSession == 0 || hold.CreatorSession < l.getMap().GetRecoveryVersion()
	}
	// A successor may have opened a session that this leader lacks.
	if err := l.confirmLeadership(ctx); err != nil || l.checkRecovered() != nil {
		return err
	}
	for id, shardHolds := range holds {
		if slices.ContainsFunc(shardHolds, isNeeded) || len(l.listUnrecoveredGroups(l.getHealth())) > 0 {
			continue
		}
		// Confirmations use the same order, so the first shard decides between the two.
		for _, shard := range client.GetMap().GetShards() {
			request := &backuppb.ReleaseRequest{ShardId: uint32(shard), BackupId: id, IsAbandoned: true}
			if _, err := leaderclient.Call(ctx, client.GetRouter(), shard, backuppb.Release, request); err != nil {
				return err
			}
		}
		l.logger.Info("released a backup whose command has not completed", "backup", backuppb.FormatID(id))
	}
	return nil
}
