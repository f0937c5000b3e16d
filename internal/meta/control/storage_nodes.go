package control

import (
	"context"
	"errors"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/mountpoint"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const (
	stateActive   = controlpb.NodeState_NODE_STATE_ACTIVE
	stateDraining = controlpb.NodeState_NODE_STATE_DRAINING
	stateRemoved  = controlpb.NodeState_NODE_STATE_REMOVED

	// A restart that changes the capacity by less than 1/capacityTolerance keeps
	// the node's weight, and so moves no block.
	capacityTolerance = 20
)

func (l *leader) registerStorage(
	ctx context.Context, request *controlpb.RegisterStorageRequest,
) (*controlpb.RegisterStorageResponse, error) {
	if err := checkIdentity(request.Name, request.Address, request.FailureDomain); err != nil {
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
	err := l.editMap(ctx, func(editor *mapEditor) (err error) {
		// The node may have been replaced after the backup.
		isRecordOutdated := request.ClusterId != "" && slices.Contains(l.listUnregisteredNodes(), request.Name)
		if err := l.nodes.CheckStorageMove(editor.next, request, l.getElapsed()); err != nil {
			return err
		}
		if id, err = editor.registerStorage(request, isRecordOutdated); err == nil {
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

func checkIdentity(name, address, failureDomain string) error {
	if name == "" || address == "" {
		return fserr.New(fserr.Invalid, "node has name %q and address %q, expected both to be set", name, address)
	}
	return errors.Join(checkLength("node name", name), checkLength("address", address),
		checkLength("failure domain", failureDomain))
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
	l.nodes.RecordStorage(request.NodeId, request.Report, l.getElapsed())
	wait := min(request.WaitNanoseconds, int64(l.policy.DownTimeout/pollsPerTimeout))
	current, err := l.waitForView(ctx, wait, func(current view) bool {
		return current.clusterMap.GetVersion() > request.KnownMapVersion ||
			current.cycle.GetEpoch() > request.KnownCycleEpoch
	})
	if err != nil {
		return nil, err
	}
	response := &controlpb.HeartbeatResponse{Map: current.clusterMap.GetDelta(request.KnownMapVersion)}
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
	case node.State == stateRemoved:
		return fserr.New(fserr.Invalid, "storage node %q was removed; stop its process", node.Name)
	case node.Address != request.Address:
		return fserr.New(fserr.Invalid, "storage node %q is registered at %s, not at %s",
			node.Name, node.Address, request.Address)
	default:
		return checkNewestFormat(clusterMap, node.Name, request.Report.GetNewestFormat())
	}
}

// registerStorage adds a storage node, or records the restart of a known one. With
// isRecordOutdated, that one may have any disk.
func (e *mapEditor) registerStorage(request *controlpb.RegisterStorageRequest, isRecordOutdated bool) (uint32, error) {
	if request.ClusterId != "" && request.ClusterId != e.next.ClusterId {
		return 0, fserr.New(fserr.Invalid, "the disk of storage node %q belongs to cluster %s, not to cluster %s",
			request.Name, request.ClusterId, e.next.ClusterId)
	}
	var known *controlpb.StorageNode
	for _, node := range e.next.StorageNodes {
		if node.Name == request.Name {
			known = node
		}
	}
	if err := checkDisk(known, request); err != nil && !isRecordOutdated {
		return 0, err
	}
	if known == nil || known.State == stateRemoved {
		known = &controlpb.StorageNode{Id: uint32(len(e.next.StorageNodes) + 1), Name: request.Name}
		e.next.StorageNodes = append(e.next.StorageNodes, known)
	}
	node := e.editStorageNode(known.Id)
	node.Address, node.FailureDomain = request.Address, request.FailureDomain
	if max(node.CapacityBytes, request.CapacityBytes)-min(node.CapacityBytes, request.CapacityBytes) >
		node.CapacityBytes/capacityTolerance {
		node.CapacityBytes, node.BalancedWeight = request.CapacityBytes, 0
	}
	node.DiskId, node.MountPoint, node.RegisteredVersion = request.DiskId, request.MountPoint, e.next.Version
	if node.Impairment != nodehealth.RestartLoopReason {
		e.markUp(node)
	}
	return node.Id, nil
}

// checkDisk refuses a data directory that would take the place of the disk of known,
// which may be nil, by mistake. A replacement has the same address and mount point.
func checkDisk(known *controlpb.StorageNode, request *controlpb.RegisterStorageRequest) error {
	// Release 0.3.0 neither sends nor records a disk id.
	isSameDisk := request.DiskId == known.GetDiskId() || request.DiskId == "" ||
		known.GetDiskId() == "" && request.ClusterId != ""
	switch {
	case known.GetState() == stateRemoved && request.ClusterId != "":
		return fserr.New(fserr.Invalid,
			"storage node %q was removed; keep its data directory until 'vulcan fsck' passes, "+
				"or run 'vulcan node resume %s' to add it again with its blocks", request.Name, request.Name)
	case known == nil || known.State == stateRemoved || isSameDisk:
	case known.Address != request.Address && (!known.Out || !known.IsEvacuated):
		return fserr.New(fserr.Invalid, "the name %q belongs to the storage node at %s, which has another disk; "+
			"join again with a unique --name", request.Name, known.Address)
	case mountpoint.IsUnmounted(known.MountPoint, request.DataDirectory, request.MountPoint):
		return fserr.New(fserr.Invalid, "the disk of storage node %q is not mounted at %s; mount it or its replacement",
			request.Name, known.MountPoint)
	}
	return nil
}

// markUp returns a modifiable node to service, with whatever its disk now holds.
func (e *mapEditor) markUp(node *controlpb.StorageNode) {
	node.Down, node.Impairment = false, ""
	node.Out, node.IsOutDeferred, node.IsEvacuated = false, false, false
	e.next.RepairVersion = e.next.Version
	e.updateWeight(node)
}

// updateWeight derives the placement inputs of a modifiable node from its other
// fields, and drops the history before the clean version.
func (e *mapEditor) updateWeight(node *controlpb.StorageNode) {
	change := &controlpb.WeightChange{Version: e.next.Version}
	if e.acceptsBlocks(node) {
		node.IsEvacuated = false
		change.Weight, change.FailureDomain = placement.GetActiveWeight(node), node.FailureDomain
	}
	if current := node.GetWeightAt(e.next.Version); current.GetWeight() == change.Weight &&
		current.GetFailureDomain() == change.FailureDomain {
		return
	}
	atClean := node.GetWeightAt(e.next.CleanVersion)
	node.Weights = slices.DeleteFunc(node.Weights, func(old *controlpb.WeightChange) bool {
		return old.Version < atClean.GetVersion() || old.Version == change.Version
	})
	node.Weights = append(node.Weights, change)
	e.next.RepairVersion = e.next.Version
}

// advanceCleanVersion drops the layouts that every expected node has repaired
// past (B3). A down node delays that until it returns or is out.
func (e *mapEditor) advanceCleanVersion(storage []nodehealth.StorageNode) {
	cleanVersion := e.next.Version - 1
	for _, current := range storage {
		if current.Node.IsExpected() {
			cleanVersion = min(cleanVersion, current.Report.GetCleanVersion())
		}
	}
	for _, current := range storage {
		if current.Node.GetWeightAt(cleanVersion).GetVersion() > e.next.CleanVersion {
			e.next.CleanVersion, e.isChanged = cleanVersion, true
			return
		}
	}
}
