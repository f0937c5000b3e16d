package backupfile

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
)

// Summary describes a backup.
type Summary struct {
	ID   string    `json:"id"`
	Time time.Time `json:"time"`
	// IsPartial means that the backup's file is not confirmed as complete, or that only some shards
	// hold its blocks.
	IsPartial bool `json:"partial"`
	// IsInherited means that the hold came with the restore of a later backup. If the lost
	// cluster had released it, its blocks may be gone.
	IsInherited bool `json:"inherited"`
}

func newSummary(backup *backuppb.Backup) Summary {
	return Summary{
		ID: backuppb.FormatID(backup.GetId()), Time: time.Unix(0, backup.GetTimeNanoseconds()),
		IsInherited: backup.GetIsInherited(),
	}
}

// List returns the backups whose blocks the cluster holds, oldest first.
func List(ctx context.Context, client *controlclient.Client) ([]Summary, error) {
	clusterMap, err := client.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	holds, err := client.ListBackupHolds(ctx)
	if err != nil {
		return nil, err
	}
	summaries := []Summary{}
	for _, shardHolds := range holds {
		summary := newSummary(shardHolds[0])
		summary.IsPartial = len(shardHolds) < len(clusterMap.GetShards()) ||
			!slices.ContainsFunc(shardHolds, (*backuppb.Backup).IsConfirmed)
		summaries = append(summaries, summary)
	}
	slices.SortFunc(summaries, func(a, b Summary) int { return a.Time.Compare(b.Time) })
	return summaries, nil
}

// Release lets the garbage collector delete the blocks that only the backup with
// the given id references. Its file can then no longer be restored completely.
func Release(ctx context.Context, client *controlclient.Client, id string) error {
	summaries, err := List(ctx, client)
	if err != nil {
		return err
	}
	number, err := strconv.ParseUint(id, 16, 64)
	if err != nil || !slices.ContainsFunc(summaries, func(summary Summary) bool { return summary.ID == id }) {
		return fserr.New(fserr.NotFound, "the cluster holds no backup with id %q", id)
	}
	return releaseBackup(ctx, client, number)
}

func releaseBackup(ctx context.Context, client *controlclient.Client, id uint64) error {
	return client.ForEachShard(ctx, func(ctx context.Context, shard ids.GroupID) error {
		_, err := leaderclient.Call(ctx, client.GetRouter(), shard, backuppb.Release, &backuppb.ReleaseRequest{
			ShardId: uint32(shard), BackupId: id,
		})
		return err
	})
}

// confirmBackup makes the hold of backup outlast its session. The first shard decides against a concurrent release.
func confirmBackup(ctx context.Context, client *controlclient.Client, backup *backuppb.Backup) error {
	confirmShard := func(ctx context.Context, shard ids.GroupID) error {
		request := &backuppb.ConfirmRequest{ShardId: uint32(shard), BackupId: backup.Id}
		_, err := leaderclient.Call(ctx, client.GetRouter(), shard, backuppb.Confirm, request)
		return err
	}
	if backup.CreatorSession == 0 {
		return nil
	}
	if err := confirmShard(ctx, client.GetMap().GetShards()[0]); err != nil {
		return err
	}
	return client.ForEachShard(ctx, confirmShard)
}
