package control

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/control/problem"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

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
	var problems problem.List
	problems.CheckLinks(current, l.links.GetDiagnosis())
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
		Growth:          l.describeGrowth(current),
		Coding:          l.buildCodingStatus(current, counters.cycle),
	}
	problems.CheckMetadata(current)
	if err := l.shards.slotMismatch.Load(); err != nil {
		problems.AddError(err.Error(),
			"if this remains once all nodes run and no group waits for a disk, restore a backup")
	}
	l.checkMetadataDisks(&problems, current)
	if err := l.checkNotRolledBack(); err != nil {
		problems.AddError(fserr.Classify(err).Message, rollbackAction)
	}
	problems.CheckStorage(current, l.storageFaults.Load(), l.policy.getStorageTimeouts())
	problems.CheckAvoidedStorage(current, l.storageFaults.Load(), l.avoidance.Load())
	if shortage := status.Coding.GetShortage(); shortage != "" {
		action := "start or add storage nodes"
		if status.Coding.IsEnabled {
			action += ", or run 'vulcan coding disable'"
		}
		problems.AddWarning(shortage, action)
	}
	l.checkRenewals(&problems)
	l.checkClocks(&problems)
	l.checkClusterVersion(&problems, current.ClusterMap)
	problems.CheckDrains(slices.Concat(status.MetadataNodes, status.StorageNodes))
	l.checkHistory(&problems, current)
	l.checkReclaimBacklog(&problems)
	l.checkHorizonLags(&problems)
	l.checkAudits(&problems, current)
	if current.ClusterMap.GetIsSweepSuspended() {
		problems.AddWarning(sweepSuspensionMessage, sweepSuspensionAction)
	}
	if failure := l.gcFailure.Load(); failure != nil {
		problems.AddWarning("the last GC cycle failed: "+*failure,
			"cycles are retried; check the metadata nodes if this persists")
	}
	status.Problems = problems
	return status
}
