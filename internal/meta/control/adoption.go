package control

import (
	"context"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// adoptionMargin covers the epochs, sessions, inode counters and map versions that
// the lost cluster used after its backup, should the wall clock be wrong.
const adoptionMargin = 1 << 32

// beginRestore returns the number of a new attempt, and keeps all earlier ones from completing.
func (l *leader) beginRestore(ctx context.Context) (attempt uint64, _ error) {
	if l.getMap().GetClusterVersion() < version.Format4 {
		return 0, nil
	}
	err := l.editMap(ctx, func(editor *membership.Editor) error {
		if err := editor.Next.CheckUnused(); err != nil {
			return err
		}
		editor.Next.RestoreAttempt++
		attempt, editor.IsChanged = editor.Next.RestoreAttempt, true
		return nil
	})
	if err != nil {
		return 0, err
	}
	return attempt, l.revokeOfflineJoins(ctx)
}

func checkRestoreAttempt(current *controlpb.ClusterMap, attempt uint64) error {
	if attempt != current.GetRestoreAttempt() {
		return fserr.New(fserr.Conflict, "another restore has begun since this one")
	}
	return nil
}

// adoptCluster completes a restore: the cluster takes the identity and the
// storage nodes of the lost one. Its counters jump past all that the lost one
// can have used, which also ends every session in the restored shards.
func (l *leader) adoptCluster(
	ctx context.Context, request *controlpb.AdoptClusterRequest,
) (*controlpb.AdoptClusterResponse, error) {
	if request.Map.GetClusterId() == "" {
		return nil, fserr.New(fserr.Invalid, "the map of the backup has no cluster id")
	}
	if err := l.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	if err := checkRestoreAttempt(l.getMap(), request.RestoreAttempt); err != nil {
		return nil, err
	}
	request.Map.RestoreAttempt = request.RestoreAttempt
	if current := l.getMap(); current.GetClusterId() == request.Map.ClusterId && current.ReplacedClusterId != "" {
		return &controlpb.AdoptClusterResponse{}, nil
	} else if err := current.CheckUnused(); err != nil {
		return nil, err
	}
	// The restored shards have the format of the backup, which may be older.
	if err := l.shards.listCurrent().raiseFormat(ctx, l.getMap().GetClusterVersion()); err != nil {
		return nil, err
	}
	if err := l.mergeLostRevocations(ctx, request.Map.RevokedNames); err != nil {
		return nil, err
	}
	request.Map.RevokedNames = mergeNames(request.Map.RevokedNames, l.getMap().RevokedNames)
	if l.getMap().GetClusterVersion() >= version.Format4 {
		request.Map.RestoredNs = max(l.shards.client.Endpoint().Clock.Now(), request.Map.RestoredNs+1)
	}
	floor := computeAdoptionFloor(request, time.Now())
	err := l.shards.listCurrent().raiseCounters(ctx, floor, 0)
	if err == nil {
		_, err = l.propose(ctx, &controlpb.Command{
			Operation: &controlpb.Command_AdoptCluster{
				AdoptCluster: &controlpb.Adoption{Map: request.Map, Floor: floor},
			},
		})
	}
	return &controlpb.AdoptClusterResponse{}, err
}

// raiseCounters raises the epoch and the project generation of every shard to floor, and its inode
// counters to inodeCounterFloor. It ends the sessions below floor.
func (c shardSet) raiseCounters(ctx context.Context, floor, inodeCounterFloor uint64) error {
	return c.ForEach(ctx, func(ctx context.Context, shard ids.GroupID) error {
		// A scope outlives the lost cluster, whose inode numbers a restore reuses.
		advance := &namespacepb.AdvanceEpochRequest{
			Group: uint32(shard), Epoch: floor, ProjectGeneration: floor, InodeCounterFloor: inodeCounterFloor,
		}
		_, err := leaderclient.Call(ctx, c.client.GetRouter(), shard, namespacepb.AdvanceEpoch, advance)
		if err != nil {
			return err
		}
		_, err = c.EndSessions(ctx, &namespacepb.EndSessionsRequest{Group: uint32(shard), EndedBelow: floor})
		return err
	})
}

// computeAdoptionFloor returns the value at which the counters of a restored cluster
// start. It grows with now, so two restores of one backup get different values.
func computeAdoptionFloor(request *controlpb.AdoptClusterRequest, now time.Time) uint64 {
	backupAge := max(now.Sub(time.Unix(0, request.BackupTimeNanoseconds)), 0)
	return max(uint64(now.UnixMilli()),
		max(request.Epoch, request.Map.Version)+adoptionMargin+uint64(backupAge.Milliseconds()))
}

// buildAdoptedMap returns the map of the lost cluster with the metadata nodes of
// the current one.
func buildAdoptedMap(current *controlpb.ClusterMap, adoption *controlpb.Adoption) *controlpb.ClusterMap {
	adopted := adoption.Map.CloneVT()
	adopted.ReplacedClusterId, adopted.ClusterFormat = current.ClusterId, current.ClusterFormat
	adopted.Metadata = current.Metadata.CloneVT()
	if restored := adoption.Map.Metadata; restored.HasSplits() {
		// The last shard counts as split off, so that the cluster keeps refusing old clients.
		shardCount := adopted.Metadata.CountShards()
		adopted.Metadata.SlotShards = restored.DivideSlots(shardCount)
		adopted.Metadata.Groups[shardCount].CreatedVersion = 1
	}
	raiseMapVersion(adopted, adoption.Floor)
	return adopted
}

// raiseMapVersion gives clusterMap the version floor, in which all its parts count as changed.
func raiseMapVersion(clusterMap *controlpb.ClusterMap, floor uint64) {
	clusterMap.Version, clusterMap.RepairVersion, clusterMap.BaseVersion = floor, floor, 0
	clusterMap.Metadata.ChangedVersion = floor
	for _, node := range clusterMap.StorageNodes {
		node.ChangedVersion = floor
	}
}
