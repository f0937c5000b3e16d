package backupfile

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/backuppb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// indexOffsetStep exceeds any log index that a shard reaches.
const indexOffsetStep = 1 << 48

// Verify reads a whole backup file and checks that it is complete and intact.
func Verify(input io.Reader) (Summary, error) {
	file, err := openFile(input)
	if err != nil {
		return Summary{}, err
	}
	return newSummary(file.header.Backup), file.readPages(func(*backuppb.Page) error { return nil })
}

// restorer sends the steps of one attempt. Calls for one shard do not overlap.
type restorer struct {
	client *controlclient.Client
	id     uint64
	// attempt and backupID are those of each backuppb.RestoreStep.
	attempt, backupID uint64
	// sequences is indexed by shard id minus 1.
	sequences []uint64
}

// Restore loads a backup into a newly bootstrapped cluster that has never had a
// storage node. Only its last step gives the cluster the backup's identity and
// so admits the storage nodes; after an error before that, it can be repeated.
func Restore(ctx context.Context, client *controlclient.Client, input io.Reader) (Summary, error) {
	file, err := openFile(input)
	if err != nil {
		return Summary{}, err
	}
	layout, err := checkDestination(ctx, client, file)
	if err != nil {
		return Summary{}, err
	}
	// The revocations come first, because the shards serve reads during the import.
	revocations := &controlpb.RecordNamesRequest{RevokedNames: file.header.Map.GetRevokedNames(), BeginsRestore: true}
	begun, err := controlclient.Call(ctx, client, controlpb.RecordNames, revocations)
	if err != nil {
		return Summary{}, err
	}
	r := &restorer{
		client: client, id: rand.Uint64(), sequences: make([]uint64, len(layout.Groups)-1),
		attempt: begun.RestoreAttempt, backupID: file.header.Backup.GetId(),
	}
	err = r.sendToAllShards(ctx, &backuppb.RestoreStep{
		Action: &backuppb.RestoreStep_Clear{Clear: file.header.IndexOffset + indexOffsetStep},
	})
	if err == nil {
		err = file.readDividedPages(layout, func(page *backuppb.Page) error { return r.writePage(ctx, page) })
	}
	if err == nil {
		err = r.sendToAllShards(ctx, &backuppb.RestoreStep{Action: &backuppb.RestoreStep_Load{Load: true}})
	}
	if err == nil {
		err = r.sendToAllShards(ctx, &backuppb.RestoreStep{Action: &backuppb.RestoreStep_Activate{Activate: true}})
	}
	if err == nil {
		err = restoreCertificates(ctx, client, file.header.Certificates)
	}
	if err == nil {
		_, err = controlclient.Call(ctx, client, controlpb.AdoptCluster, &controlpb.AdoptClusterRequest{
			Map: file.header.Map, Epoch: file.header.Epoch, RestoreAttempt: r.attempt,
			BackupTimeNanoseconds: file.header.Backup.GetTimeNanoseconds(),
		})
	}
	return newSummary(file.header.Backup), err
}

// checkDestination returns the layout of the cluster.
func checkDestination(
	ctx context.Context, client *controlclient.Client, file *fileReader,
) (*controlpb.MetadataLayout, error) {
	clusterMap, err := client.BootstrapForRestore(ctx)
	if err != nil {
		return nil, err
	}
	if shardCount := len(clusterMap.GetShards()); shardCount%file.getShardCount() != 0 {
		return nil, fmt.Errorf("the cluster has %d shards; found it with meta.shard_count = %d, as in the backup, "+
			"or with a multiple of that", shardCount, file.getShardCount())
	}
	if actual := clusterMap.Record().GetClusterVersion(); uint32(actual) < file.header.FormatVersion {
		return nil, fmt.Errorf("the cluster version is %d, and the backup needs %d; upgrade the metadata nodes",
			actual, file.header.FormatVersion)
	}
	return clusterMap.Record().Metadata, clusterMap.Record().CheckUnused()
}

// writePage sends each value that may exceed the limit of a log entry in parts, if the cluster accepts those.
func (r *restorer) writePage(ctx context.Context, page *backuppb.Page) error {
	acceptsParts := r.client.GetMap().Record().GetClusterVersion() >= version.Format8
	write := &backuppb.Page{ShardId: page.ShardId}
	steps := []*backuppb.RestoreStep{{Action: &backuppb.RestoreStep_Write{Write: write}}}
	for index, value := range page.Values {
		if prefixes, lastPart := statestore.SplitValue(value); len(prefixes) > 0 && acceptsParts {
			for _, prefix := range prefixes {
				steps = append(steps, &backuppb.RestoreStep{
					Action: &backuppb.RestoreStep_ValuePrefix{ValuePrefix: prefix},
				})
			}
			write, value = &backuppb.Page{ShardId: page.ShardId}, lastPart
			steps = append(steps, &backuppb.RestoreStep{Action: &backuppb.RestoreStep_Write{Write: write}})
		}
		write.Keys, write.Values = append(write.Keys, page.Keys[index]), append(write.Values, value)
	}
	for _, step := range steps {
		if err := r.sendStep(ctx, ids.GroupID(page.ShardId), step); err != nil {
			return err
		}
	}
	return nil
}

func (r *restorer) sendStep(ctx context.Context, shard ids.GroupID, step *backuppb.RestoreStep) error {
	step.ShardId, step.RestoreId, step.Sequence = uint32(shard), r.id, r.sequences[shard-1]
	step.Attempt, step.BackupId = r.attempt, r.backupID
	r.sequences[shard-1]++
	_, err := leaderclient.Call(ctx, r.client.GetRouter(), shard, backuppb.Restore, step)
	return err
}

func (r *restorer) sendToAllShards(ctx context.Context, step *backuppb.RestoreStep) error {
	return r.client.ForEachShard(ctx, func(ctx context.Context, shard ids.GroupID) error {
		return r.sendStep(ctx, shard, step.CloneVT())
	})
}
