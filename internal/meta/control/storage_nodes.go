package control

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func (l *leader) registerStorage(
	ctx context.Context, request *controlpb.RegisterStorageRequest,
) (*controlpb.RegisterStorageResponse, error) {
	if err := membership.CheckIdentity(request.Name, request.Address, request.FailureDomain); err != nil {
		return nil, err
	}
	if name := rpc.GetPeer(ctx).Name; name != request.Name {
		return nil, fserr.New(fserr.Denied, "the certificate of %q cannot register storage node %q", name, request.Name)
	}
	if err := checkNewestFormat(l.getMap(), request.Name, request.NewestFormat); err != nil {
		return nil, err
	}
	if err := l.checkRecovered(); err != nil {
		return nil, err
	}
	if err := l.recoverRevocations(ctx, request); err != nil {
		return nil, err
	}
	var id uint32
	err := l.editMap(ctx, func(editor *membership.Editor) (err error) {
		// The node may have been replaced after the backup.
		isRecordOutdated := request.ClusterId != "" && slices.Contains(l.listUnregisteredNodes(), request.Name)
		if err := l.nodes.CheckStorageMove(editor.Next, request, l.getElapsed()); err != nil {
			return err
		}
		if id, err = editor.RegisterStorage(request, isRecordOutdated); err == nil {
			l.nodes.RecordStart(id, request.IsDiskChange, l.getElapsed())
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	l.logger.Info("storage node registered", "node", id, "name", request.Name, "address", request.Address)
	return &controlpb.RegisterStorageResponse{NodeId: id, Map: l.getMap()}, nil
}

func (l *leader) receiveStorageHeartbeat(
	ctx context.Context, request *controlpb.HeartbeatRequest,
) (*controlpb.HeartbeatResponse, error) {
	if err := l.checkIncarnation(ctx, request.Incarnation); err != nil {
		return nil, err
	}
	if err := checkRegistration(l.getMap(), request); err != nil {
		if leadershipErr := l.confirmLeadership(ctx); leadershipErr != nil {
			return nil, leadershipErr
		}
		return nil, err
	}
	l.observeRecordedEpoch(request.Report.GetRecordedEpoch())
	l.nodes.RecordStorage(request.NodeId, request.Report, l.getElapsed())
	wait := min(request.WaitNanoseconds, int64(l.policy.DownTimeout/pollsPerTimeout))
	current, err := l.waitForView(ctx, wait, func(current view) bool {
		return current.clusterMap.GetVersion() > request.KnownMapVersion ||
			current.cycle.GetEpoch() > request.KnownCycleEpoch
	})
	if err != nil {
		return nil, err
	}
	response := &controlpb.HeartbeatResponse{
		Map: current.clusterMap.GetDelta(request.KnownMapVersion), Epoch: uint64(current.epoch),
		SlowNodes: l.avoidance.Load().Bitmap,
	}
	if current.cycle.GetEpoch() > request.KnownCycleEpoch {
		response.Cycle = current.cycle
	}
	return response, nil
}

func checkRegistration(clusterMap *controlpb.ClusterMap, request *controlpb.HeartbeatRequest) error {
	if request.RecoveryVersion != clusterMap.GetRecoveryVersion() {
		return fserr.New(fserr.SessionExpired, "storage node %d registered before the last recovery", request.NodeId)
	}
	if request.NodeId == 0 || int(request.NodeId) > len(clusterMap.GetStorageNodes()) {
		return fserr.New(fserr.Invalid, "storage node %d is not registered", request.NodeId)
	}
	switch node := clusterMap.StorageNodes[request.NodeId-1]; {
	case node.IsRemoved():
		return fserr.New(fserr.Invalid, "storage node %q was removed; stop its process", node.Name)
	case node.Address != request.Address:
		return fserr.New(fserr.Invalid, "storage node %q is registered at %s, not at %s",
			node.Name, node.Address, request.Address)
	default:
		return checkNewestFormat(clusterMap, node.Name, request.Report.GetNewestFormat())
	}
}
