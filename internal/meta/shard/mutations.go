package shard

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// serveMutation is the Mutate call.
func (l *leader) serveMutation(
	ctx context.Context, request *namespacepb.MutateRequest,
) (*namespacepb.MutateResponse, error) {
	leaseRequest := request.Lease
	request.Lease = nil
	response, err := l.mutateWithinSpace(lease.WithRequester(ctx, leaseRequest), request)
	if err != nil {
		return nil, err
	}
	return l.Leases.GrantMutation(leaseRequest, request, response), nil
}

func (l *leader) mutate(ctx context.Context, request *namespacepb.MutateRequest) (*namespacepb.MutateResponse, error) {
	if err := namespace.ValidateMutation(request); err != nil {
		return nil, err
	}
	response, err := l.Driver.Mutate(ctx, request, l.chooseDirectorySlot(request.GetCreate()))
	if err == nil {
		l.releaseMutationReservation(request, response)
		l.subtrees.recordMutation(request, response)
	}
	if lock := request.GetSetLock().GetLock(); lock != nil {
		l.lockQueues.ObserveSetLock(request.GetRoutingInode(), ids.SessionID(request.Id.Session), lock)
	}
	return response, err
}

func (l *leader) prepare(ctx context.Context, request *shardpb.PrepareRequest) (*shardpb.PrepareResponse, error) {
	if request.Transaction == nil || len(request.Steps) == 0 && request.Mode != shardpb.PrepareRequest_MODE_FENCE {
		return nil, fserr.New(fserr.Invalid, "prepare needs a transaction and steps")
	}
	if ctx = lease.WithRequester(ctx, request.Lease); request.Lease != nil {
		// A caller on this node may send the request again.
		request = request.CloneVT()
		request.Lease = nil
	}
	for _, step := range request.Steps {
		// Few moves abort, and the count only guides the placement.
		if move := step.GetMoveDirectory(); move != nil {
			l.subtrees.recordMove(ids.Inode(move.Directory), ids.Inode(move.NewParent))
		}
	}
	return l.Driver.Prepare(ctx, request)
}

func (l *leader) resolve(ctx context.Context, request *shardpb.ResolveRequest) (*shardpb.ResolveResponse, error) {
	return l.Driver.Resolve(ctx, request)
}

func (l *leader) getDecision(
	ctx context.Context, request *shardpb.GetDecisionRequest,
) (*shardpb.GetDecisionResponse, error) {
	return l.Driver.GetDecision(ctx, request)
}

func (l *leader) advanceEpoch(
	ctx context.Context, request *namespacepb.AdvanceEpochRequest,
) (*namespacepb.AdvanceEpochResponse, error) {
	if _, err := l.Execute(ctx, &shardpb.Command{
		Action: &shardpb.Command_AdvanceEpoch{AdvanceEpoch: request},
	}); err != nil {
		return nil, err
	}
	shard := l.GetShardRecord()
	return &namespacepb.AdvanceEpochResponse{
		Epoch: shard.GetEpoch(), Fence: shard.GetFence(), Term: l.term,
		InodeCounterFloor: shard.GetInodeCounterFloor(), IsUnderRepair: shard.GetIsUnderRepair(),
		SlotBitmap: shard.GetSlotBitmap(),
	}, nil
}

func (l *leader) reclaim(
	ctx context.Context, request *namespacepb.ReclaimRequest,
) (*namespacepb.ReclaimResponse, error) {
	result, err := l.Execute(ctx, &shardpb.Command{Action: &shardpb.Command_Reclaim{Reclaim: request}})
	if err != nil {
		return nil, err
	}
	l.service.metrics.reclaimedItems.Add(float64(result.Reclaim.ReclaimedCount))
	return result.Reclaim, nil
}

func (l *leader) setQuota(
	ctx context.Context, request *namespacepb.SetQuotaRequest,
) (*namespacepb.SetQuotaResponse, error) {
	if request.Quota.GetProject() == 0 && request.ProjectChange.GetRoot() == 0 {
		return nil, fserr.New(fserr.Invalid, "the quota has no project")
	}
	_, err := l.Execute(ctx, &shardpb.Command{Action: &shardpb.Command_SetQuota{SetQuota: request}})
	return &namespacepb.SetQuotaResponse{}, err
}
