package shard

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// This file has a shard's part of the control leader's recovery from lost disks.

func (s *Service) registerRecoveryMethods() {
	registerHandler(s, "repair_structure", shardpb.RepairStructure,
		routeByGroup((*shardpb.RepairStructureRequest).GetGroup), (*leader).repairStructure)
	registerHandler(s, "scan_name_spans", shardpb.ScanNameSpans,
		routeByGroup((*shardpb.ScanNameSpansRequest).GetGroup), serveRead(namespace.Reader.ScanNameSpans))
}

// isNeededForRecovery is true for the control leader's requests during a recovery, and those that resolve intents.
func isNeededForRecovery(request any) bool {
	switch request := request.(type) {
	case *namespacepb.AdvanceEpochRequest, *namespacepb.RaiseFormatRequest, *namespacepb.EndSessionsRequest,
		*namespacepb.ScanInodesRequest, *namespacepb.GetPartitionLayoutRequest, *shardpb.ScanNameSpansRequest,
		*shardpb.RepairStructureRequest, *shardpb.GetDecisionRequest, *shardpb.ResolveRequest:
		return true
	case *namespacepb.GetUsageRequest:
		return request.IsRecovery
	case *namespacepb.SetQuotaRequest:
		return request.IsRecovery
	case *shardpb.PrepareRequest:
		return request.Mode == shardpb.PrepareRequest_MODE_FENCE
	default:
		return false
	}
}

// NeedsRecovery reports whether this node leads the shard group, and refuses its clients until a recovery.
func (s *Service) NeedsRecovery(group ids.GroupID) bool {
	l, err := s.getLeaderForRecovery(group)
	return err == nil && l.checkRecovered(l.term) != nil
}

func (r *replica) checkRecovered(term uint64) error {
	record, needsRecovery := r.GetShardRecord(), r.service.options.NeedsRecovery
	if record.GetIsUnderRepair() ||
		needsRecovery != nil && needsRecovery(r.group.GetID(), term, record.GetInodeCounterFloor()) {
		return fserr.New(fserr.Unavailable, "shard %d waits for its recovery from a lost disk", r.group.GetID())
	}
	return nil
}

func (r *replica) checkCachingSession(options *namespacepb.ReadOptions) error {
	if session := options.GetCachingSession(); session != 0 && session < r.GetShardRecord().GetInodeCounterFloor() {
		return fserr.New(fserr.Conflict, "metadata disks were declared lost; restart this process")
	}
	return nil
}

func (l *leader) repairStructure(
	ctx context.Context, request *shardpb.RepairStructureRequest,
) (*shardpb.RepairStructureResponse, error) {
	_, err := l.Execute(ctx, &shardpb.Command{Action: &shardpb.Command_RepairStructure{RepairStructure: request}})
	return &shardpb.RepairStructureResponse{}, err
}
