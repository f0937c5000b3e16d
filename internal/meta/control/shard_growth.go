package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// The control leader plans one split at a time, and commits it for its source. Package shardsplit has the protocol.

func (l *leader) growShards(
	ctx context.Context, request *controlpb.GrowShardsRequest,
) (*controlpb.GrowShardsResponse, error) {
	return &controlpb.GrowShardsResponse{}, l.editMap(ctx, func(editor *membership.Editor) error {
		return editor.PlanShardCount(request.ShardCount)
	})
}

func (l *leader) commitSplit(
	ctx context.Context, request *controlpb.CommitSplitRequest,
) (*controlpb.CommitSplitResponse, error) {
	return &controlpb.CommitSplitResponse{}, l.editMap(ctx, func(editor *membership.Editor) error {
		if request.IsProbe {
			return l.checkRecovered()
		}
		return editor.CommitSplit(request)
	})
}

func needsSplit(layout *controlpb.MetadataLayout) bool {
	return layout.GetSplit() == nil && int(layout.GetPlannedShardCount()) > layout.CountShards()
}

func (l *leader) runShardGrowth() {
	for ctxtime.Sleep(l.ctx, tickInterval) {
		if needsSplit(l.getMap().GetMetadata()) {
			l.growthDelay.Store(l.editMap(l.ctx, l.beginSplit))
		}
	}
}

// beginSplit returns the reason why the next split must wait.
func (l *leader) beginSplit(editor *membership.Editor) error {
	layout, current := editor.Next.Metadata, l.nodes.GetHealth(editor.Next, l.getElapsed())
	if !needsSplit(layout) {
		return nil
	}
	if err := l.state.checkSplitAllowed(); err != nil {
		return err
	}
	if len(l.listUnrecoveredGroups(current)) > 0 {
		return errors.New("the cluster is recovering from lost metadata disks")
	}
	source := membership.ChooseSplitSource(layout, l.shardInodeCounts.Load())
	if !current.IsGroupSettled(int(source)) {
		return fmt.Errorf("shard %d has no leader, or its replicas are moving", source)
	}
	if hasTarget, err := l.findLostTarget(editor.Next); err != nil {
		return err
	} else if hasTarget {
		editor.BeginSplitIntoExistingGroup(source)
		return nil
	}
	return editor.BeginSplit(source, func(nodeID uint32) (uint64, error) {
		switch report, mayRun := l.nodes.GetMetadataReport(nodeID, l.getElapsed()); {
		case !mayRun || report.GetDiskId() == 0 || report.NodeId != nodeID:
			return 0, errors.New("is down")
		case report.Disk.GetIsLow():
			return 0, errors.New("is low on disk space")
		default:
			return report.DiskId, nil
		}
	})
}

// findLostTarget reports whether the next group id belongs to the target of a split that a recovery has removed from
// the map. A second Raft group with that id would compete with it.
func (l *leader) findLostTarget(clusterMap *controlpb.ClusterMap) (isFound bool, _ error) {
	layout, target := clusterMap.Metadata, uint32(len(clusterMap.Metadata.Groups))
	if clusterMap.RecoveryVersion == 0 {
		return false, nil
	}
	if clusterMap.GetClusterVersion() < version.Format8 {
		return false, errors.New("after a declared loss, a split needs cluster version 8; upgrade all servers")
	}
	var holders []string
	for _, node := range layout.Nodes {
		switch report, mayRun := l.nodes.GetMetadataReport(node.Id, l.getElapsed()); {
		case node.IsRemoved() && !mayRun:
		case report.GetHighestGroupId() >= target:
			holders = append(holders, node.Name)
		// With an earlier map, the node could still create its replica.
		case !node.IsRemoved() && report.GetKnownMapVersion() < clusterMap.RecoveryVersion:
			return false, fmt.Errorf("metadata node %s is down, and may have the group of a lost split", node.Name)
		}
	}
	if len(holders) > 0 && !l.nodes.HasLeader(target, l.getElapsed()) {
		return false, fmt.Errorf("group %d of a lost split has no leader; start its nodes, or empty the disks of %s "+
			"one at a time", target, strings.Join(holders, ", "))
	}
	return len(holders) > 0, nil
}

// describeGrowth returns nil unless more shards are planned.
func (l *leader) describeGrowth(current nodehealth.Snapshot) *controlpb.GrowthStatus {
	layout := current.ClusterMap.GetMetadata()
	growth := &controlpb.GrowthStatus{PlannedShardCount: layout.GetPlannedShardCount(), State: "starting"}
	if split := layout.GetSplit(); split != nil {
		growth.Source, growth.Target = split.Source, split.Target
		growth.PlannedShardCount = max(growth.PlannedShardCount, split.Target)
		if report := current.Groups[split.Source]; report == nil {
			growth.State = "waiting: the shard has no leader"
		} else if progress := report.Split; progress.GetTarget() == split.Target {
			growth.CopiedBytes, growth.State = progress.CopiedBytes, cmp.Or(progress.State, growth.State)
		}
	} else if !needsSplit(layout) {
		return nil
	} else if delay := l.growthDelay.Load(); delay != nil {
		growth.State = "waiting: " + delay.Error()
	}
	return growth
}

// checkSessionFormatsLocked fails while a client whose lease cache cannot follow a split has a session, which only a
// leader of an earlier release opens.
func (s *state) checkSessionFormatsLocked() error {
	oldest, count := s.findLiveSessionLocked(func(record *controlpb.SessionRecord) bool {
		return version.Format(record.NewestFormat) < version.Format7
	})
	if count == 0 {
		return nil
	}
	return fserr.New(fserr.Conflict, "%d clients are too old for shard splits, among them session %d (%s); "+
		"upgrade them to release %s, or stop them", count, oldest.Id, oldest.Name, version.Release)
}

func (s *state) checkSplitAllowed() error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.checkSplitAllowedLocked()
}

func (s *state) checkSplitAllowedLocked() error {
	if oldest, count := s.findLiveSessionLocked((*controlpb.SessionRecord).GetExcludesSplits); count > 0 {
		return fserr.New(fserr.Unavailable, "session %d (%s) excludes splits", oldest.Id, oldest.Name)
	}
	return s.checkSessionFormatsLocked()
}

func (s *state) findLiveSessionLocked(
	matches func(*controlpb.SessionRecord) bool,
) (oldest *controlpb.SessionRecord, count int) {
	for _, record := range s.sessions {
		if record.IsEnded || !matches(record) {
			continue
		}
		if count++; oldest == nil || record.Id < oldest.Id {
			oldest = record
		}
	}
	return oldest, count
}

// checkNewSplitLocked repeats the leader's check when the plan is applied, because a session may have opened since.
func (s *state) checkNewSplitLocked(current, next *controlpb.ClusterMap) error {
	split := next.GetMetadata().GetSplit()
	if split != nil && split.Target != current.GetMetadata().GetSplit().GetTarget() {
		if err := s.checkSplitAllowedLocked(); err != nil {
			return fserr.New(fserr.Unavailable, "%s", fserr.Classify(err).Message)
		}
	}
	return nil
}
