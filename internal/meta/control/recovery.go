package control

import (
	"context"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/meta/treerepair"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// A group that continues without a lost disk may lack commits which other groups and running processes
// know. It serves nothing until a recovery has raised all counters and ended all sessions, as a restore does,
// and has repaired the changes across shards of which only a part has survived.

// checkRecovered fails while the control group's own counters may be below those of lost commits.
func (l *leader) checkRecovered() error {
	current := l.getMap()
	if current.NeedsRecovery(uint32(ids.ControlGroup), multiraft.GetGeneration(l.term), current.GetRecoveryVersion()) {
		return fserr.New(fserr.Unavailable, "the control group waits for its recovery from a lost disk")
	}
	return nil
}

func (l *leader) listUnrecoveredGroups(current nodehealth.Snapshot) (groups []int) {
	for id, report := range current.Groups {
		term := report.GetTerm()
		if ids.GroupID(id) == ids.ControlGroup {
			term = l.term
		}
		generation, recoveryVersion := multiraft.GetGeneration(term), current.ClusterMap.GetRecoveryVersion()
		if report.GetNeedsRecovery() || current.ClusterMap.NeedsRecovery(uint32(id), generation, recoveryVersion) {
			groups = append(groups, id)
		}
	}
	return groups
}

func (l *leader) runRecoveries() {
	for ctxtime.Sleep(l.ctx, tickInterval) {
		if len(l.listUnrecoveredGroups(l.getHealth())) == 0 {
			continue
		}
		if err := l.recoverCluster(l.ctx); err != nil {
			l.logFailure("recover from lost metadata disks", err)
			l.logFailure("restore lost shard splits", l.restoreLostSplits(l.ctx))
		}
	}
}

// repairedShards implements treerepair.Shards.
type repairedShards struct {
	shardSet
	leader *leader
}

// RequireFormat does not wait for outdated servers, which cannot report an upgrade before the recovery ends.
func (s repairedShards) RequireFormat(_ context.Context, format version.Format) error {
	if s.leader.getMap().GetClusterVersion() >= format {
		return nil
	}
	return s.leader.raiseClusterVersion(format)
}

func (l *leader) recoverCluster(ctx context.Context) error {
	shards := repairedShards{l.shards.listCurrent(), l}
	// The repair of the tree needs Format4.
	if err := shards.RequireFormat(ctx, version.Format4); err != nil {
		return err
	}
	groupCount := 1 + shards.Count()
	epochs, generations := make([]uint64, groupCount), make([]uint64, groupCount)
	epochs[ids.ControlGroup], generations[ids.ControlGroup] = uint64(l.GetEpoch()), multiraft.GetGeneration(l.term)
	// A heartbeat may predate the last recovery, so these responses decide whether another is needed.
	clusterMap, needsRecovery := l.getMap(), make([]bool, groupCount)
	needsRecovery[ids.ControlGroup] = l.checkRecovered() != nil
	hasLostCommits := make([]bool, shards.Count())
	// The generations are read first, so that a loss during the later steps causes another recovery.
	err := shards.ForEach(ctx, func(ctx context.Context, shard ids.GroupID) error {
		response, err := shards.callAdvanceEpoch(ctx, &namespacepb.AdvanceEpochRequest{Group: uint32(shard)})
		epochs[shard], generations[shard] = response.GetEpoch(), multiraft.GetGeneration(response.GetTerm())
		hasLostCommits[shard-1] = clusterMap.NeedsRecovery(
			uint32(shard), generations[shard], response.GetInodeCounterFloor())
		// A backup can have a shard under repair, and is imported before storage nodes register.
		needsRecovery[shard] = hasLostCommits[shard-1] || response.GetIsUnderRepair() && clusterMap.CheckUnused() != nil
		return err
	})
	if err != nil || !slices.Contains(needsRecovery, true) {
		return err
	}
	// A shard may have lost the entry that raised its format.
	if err := shards.raiseFormat(ctx, l.getMap().GetClusterVersion()); err != nil {
		return err
	}
	if err := shards.recoverQuotaLimits(ctx, hasLostCommits); err != nil {
		return err
	}
	if err := l.protectLostHolds(ctx, hasLostCommits); err != nil {
		return err
	}
	floor := max(uint64(time.Now().UnixMilli()), max(slices.Max(epochs), l.getMap().GetVersion())+adoptionMargin)
	if err := shards.raiseCounters(ctx, floor, floor); err != nil {
		return err
	}
	// Any later leader now gets a higher floor, so the shards refuse this repair once they have seen the next.
	if err := l.confirmLeadership(ctx); err != nil {
		return err
	}
	if err := treerepair.Run(ctx, shards, floor, l.logger); err != nil {
		return err
	}
	if err := shards.checkCount(ctx); err != nil {
		return err
	}
	_, err = l.propose(ctx, &controlpb.Command{
		Operation: &controlpb.Command_CompleteRecovery{
			CompleteRecovery: &controlpb.Recovery{Floor: floor, Generations: generations},
		},
	})
	if err == nil {
		l.shards.slotMismatch.Store(nil)
		l.logger.Warn("recovered from lost metadata disks; all clients must restart", "map_version", floor)
	}
	return err
}

func buildRecoveredMap(current *controlpb.ClusterMap, recovery *controlpb.Recovery) *controlpb.ClusterMap {
	recovered := current.CloneVT()
	recovered.RecoveryVersion, recovered.Metadata.RecoveredGenerations = recovery.Floor, recovery.Generations
	if split := recovered.Metadata.Split; split != nil && current.GetClusterVersion() >= version.Format8 {
		split.RecoveryVersion = recovery.Floor // The source may have lost the log index that numbers its attempts.
	}
	raiseMapVersion(recovered, recovery.Floor)
	return recovered
}
