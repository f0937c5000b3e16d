package control

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// maxListedNames bounds the nodes or groups that one problem names.
const maxListedNames = 8

func (l *leader) getStatus(ctx context.Context, _ *controlpb.GetStatusRequest) (*controlpb.Status, error) {
	l.waitForReports(ctx, statusReportWait)
	if err := l.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	return l.buildStatus(), nil
}

func (l *leader) buildStatus() *controlpb.Status {
	counters, current := l.state.view.Load(), l.getHealth()
	l.nodes.AddFollowerReports(current, l.getElapsed())
	var problems problemList
	problems.checkLinks(current, l.links.GetDiagnosis())
	status := &controlpb.Status{
		ClusterId:       current.ClusterMap.GetClusterId(),
		MapVersion:      current.ClusterMap.GetVersion(),
		IsMetadataReady: current.IsMetadataReady(),
		MetadataNodes:   current.ListMetadataNodes(),
		StorageNodes:    current.ListStorageNodes(),
		ShardCount:      uint32(max(len(current.Groups)-1, 0)),
		ReplicaCount:    current.ClusterMap.GetMetadata().GetReplicaCount(),
		SessionCount:    uint32(len(l.state.listLiveSessions())),
		Usage:           l.sumUsage(current),
		Epoch:           uint64(counters.epoch),
		Horizon:         uint64(counters.horizon),
		Cycle:           counters.cycle,
	}
	problems.checkMetadata(current)
	l.checkMetadataDisks(&problems, current)
	l.checkStorage(&problems, current)
	l.checkRenewals(&problems)
	l.checkClocks(&problems)
	l.checkClusterVersion(&problems, current.ClusterMap)
	problems.checkDrains(slices.Concat(status.MetadataNodes, status.StorageNodes))
	l.checkHistory(&problems, current)
	l.checkReclaimBacklog(&problems)
	if failure := l.gcFailure.Load(); failure != nil {
		problems.addWarning("the last GC cycle failed: "+*failure,
			"cycles are retried; check the metadata nodes if this persists")
	}
	status.Problems = problems
	return status
}

type problemList []*controlpb.Problem

func (p *problemList) addError(description, action string) {
	*p = append(*p, &controlpb.Problem{Description: description, Action: action})
}

func (p *problemList) addWarning(description, action string) {
	*p = append(*p, &controlpb.Problem{Description: description, Action: action, IsWarning: true})
}

// reportNames calls add with a description that lists names, unless it is empty.
func reportNames(add func(description, action string), subject string, names []string, action string) {
	if len(names) == 0 {
		return
	}
	description := subject + ": " + strings.Join(names[:min(len(names), maxListedNames)], ", ")
	if len(names) > maxListedNames {
		description += fmt.Sprintf(" and %d more", len(names)-maxListedNames)
	}
	add(description, action)
}

func (p *problemList) checkMetadata(current nodehealth.Snapshot) {
	layout := current.ClusterMap.GetMetadata()
	var down, leaderless, unsettled []string
	for index, node := range layout.GetNodes() {
		if node.State != stateRemoved && !current.IsMetadataUp[index] {
			down = append(down, strings.TrimSpace(node.Name+" ("+node.Address+")"))
		}
	}
	isRemoved := func(id uint32) bool { return layout.FindNode(id).GetState() == stateRemoved }
	for id, report := range current.Groups {
		if report == nil {
			leaderless = append(leaderless, fmt.Sprint(id))
		} else if !current.IsGroupSettled(id) || current.HasRejoiningMember[id] ||
			len(report.VoterIds) < getTargetGroupSize(layout) || len(report.VoterIds) > int(layout.ReplicaCount) ||
			slices.ContainsFunc(report.VoterIds, isRemoved) {
			unsettled = append(unsettled, fmt.Sprint(id))
		}
	}
	downAction := "restart them, or add new nodes and run 'vulcan node remove --force'"
	if len(leaderless) > 0 {
		downAction = "restart them with their disks, which may hold the last copy of a group without a leader"
	}
	reportNames(p.addError, "metadata nodes are down", down, downAction)
	reportNames(p.addError, "metadata groups have no leader", leaderless, "restart a majority of their replicas")
	reportNames(p.addError, "metadata groups are moving or rebuilding a replica", unsettled, "wait")
	if size := getTargetGroupSize(layout); size < int(layout.GetReplicaCount()) {
		p.addWarning(fmt.Sprintf("metadata groups have %d of %d replicas", size, layout.ReplicaCount),
			"add metadata nodes")
	}
}

func (p *problemList) checkDrains(nodes []*controlpb.NodeStatus) {
	var draining, drained []string
	for _, node := range nodes {
		if node.State == stateDraining && node.IsDrained {
			drained = append(drained, node.Name)
		} else if node.State == stateDraining {
			draining = append(draining, node.Name)
		}
	}
	reportNames(p.addWarning, "nodes are draining", draining, "wait")
	reportNames(p.addWarning, "nodes are drained", drained, "run 'vulcan node remove' and stop them")
}
