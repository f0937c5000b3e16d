package control

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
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

func (l *leader) registerStorage(ctx context.Context, request *controlpb.RegisterStorageRequest) (*controlpb.RegisterStorageResponse, error) {
	if err := checkIdentity(request.Name, request.Address, request.FailureDomain); err != nil {
		return nil, err
	}
	if err := checkNewestFormat(l.getMap(), request.Name, request.NewestFormat); err != nil {
		return nil, err
	}
	if err := l.recoverRevocations(ctx, request); err != nil {
		return nil, err
	}
	var id uint32
	err := l.editMap(ctx, func(editor *mapEditor) (err error) {
		if id, err = editor.registerStorage(request); err == nil {
			l.nodes.recordStorage(id, nil, l.getElapsed())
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
	return errors.Join(checkLength("node name", name), checkLength("address", address), checkLength("failure domain", failureDomain))
}

func (l *leader) receiveStorageHeartbeat(ctx context.Context, request *controlpb.HeartbeatRequest) (*controlpb.HeartbeatResponse, error) {
	if err := l.checkIncarnation(ctx, request.Incarnation); err != nil {
		return nil, err
	}
	if err := checkRegistration(l.getMap(), request); err != nil {
		if leadershipErr := l.confirmLeadership(ctx); leadershipErr != nil {
			return nil, leadershipErr
		}
		return nil, err
	}
	l.nodes.recordStorage(request.NodeId, request.Report, l.getElapsed())
	wait := min(request.WaitNanoseconds, int64(l.policy.DownTimeout/pollsPerTimeout))
	current, err := l.waitForView(ctx, wait, func(current view) bool {
		return current.clusterMap.GetVersion() > request.KnownMapVersion || current.cycle.GetEpoch() > request.KnownCycleEpoch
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
	if request.NodeId == 0 || int(request.NodeId) > len(clusterMap.GetStorageNodes()) {
		return fserr.New(fserr.Invalid, "storage node %d is not registered", request.NodeId)
	}
	switch node := clusterMap.StorageNodes[request.NodeId-1]; {
	case node.State == stateRemoved:
		return fserr.New(fserr.Invalid, "storage node %q was removed; stop its process", node.Name)
	case node.Address != request.Address:
		return fserr.New(fserr.Invalid, "storage node %q is registered at %s, not at %s", node.Name, node.Address, request.Address)
	default:
		return checkNewestFormat(clusterMap, node.Name, request.Report.GetNewestFormat())
	}
}

// registerStorage adds a storage node, or records the restart of a known one.
func (e *mapEditor) registerStorage(request *controlpb.RegisterStorageRequest) (uint32, error) {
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
	if known.GetState() == stateRemoved && request.ClusterId != "" {
		return 0, fserr.New(fserr.Invalid, "storage node %q was removed; empty its data directory to add it again", request.Name)
	}
	if known == nil || known.State == stateRemoved {
		known = &controlpb.StorageNode{Id: uint32(len(e.next.StorageNodes) + 1), Name: request.Name}
		e.next.StorageNodes = append(e.next.StorageNodes, known)
	}
	node := e.editStorageNode(known.Id)
	node.Address, node.FailureDomain = request.Address, request.FailureDomain
	if max(node.CapacityBytes, request.CapacityBytes)-min(node.CapacityBytes, request.CapacityBytes) > node.CapacityBytes/capacityTolerance {
		node.CapacityBytes, node.BalancedWeight = request.CapacityBytes, 0
	}
	node.Down, node.Out = false, false
	node.RegisteredVersion, e.next.RepairVersion = e.next.Version, e.next.Version
	e.updateWeight(node)
	return node.Id, nil
}

// updateWeight derives the placement inputs of a modifiable node from its other
// fields, and drops the history before the clean version.
func (e *mapEditor) updateWeight(node *controlpb.StorageNode) {
	change := &controlpb.WeightChange{Version: e.next.Version}
	if node.State == stateActive && !node.Out {
		change.Weight, change.FailureDomain = placement.GetActiveWeight(node), node.FailureDomain
	}
	if current := node.GetWeightAt(e.next.Version); current.GetWeight() == change.Weight && current.GetFailureDomain() == change.FailureDomain {
		return
	}
	atClean := node.GetWeightAt(e.next.CleanVersion)
	node.Weights = slices.DeleteFunc(node.Weights, func(old *controlpb.WeightChange) bool {
		return old.Version < atClean.GetVersion() || old.Version == change.Version
	})
	node.Weights = append(node.Weights, change)
	e.next.RepairVersion = e.next.Version
}

func hasWeight(node *controlpb.StorageNode) bool {
	return len(node.Weights) > 0 && node.Weights[len(node.Weights)-1].Weight > 0
}

// isStorageDrained reports whether repair has completed without the node.
func isStorageDrained(node *controlpb.StorageNode, cleanVersion uint64) bool {
	return len(node.Weights) == 0 || !hasWeight(node) && node.Weights[len(node.Weights)-1].Version <= cleanVersion
}

// isExpected reports whether the cluster waits for the reports of a node.
func isExpected(node *controlpb.StorageNode) bool {
	return node.State != stateRemoved && !node.Out
}

func (e *mapEditor) setStorageState(node *controlpb.StorageNode, request *controlpb.SetNodeStateRequest) error {
	otherActiveCount := 0
	for _, other := range e.next.StorageNodes {
		if other != node && hasWeight(other) {
			otherActiveCount++
		}
	}
	if err := checkStateChange(request, node.State, isStorageDrained(node, e.next.CleanVersion), otherActiveCount); err != nil || node.State == request.State {
		return err
	}
	node = e.editStorageNode(node.Id)
	node.State = request.State
	e.updateWeight(node)
	return nil
}

// updateLiveness marks silent nodes down and then out, and reverses both when
// they return. It takes no node out while most are silent, which suggests a
// partition, or if too few would remain to hold all copies.
func (e *mapEditor) updateLiveness(storage []storageHealth, policy Policy, logger *slog.Logger) {
	weightedCount, upCount := 0, 0
	for _, current := range storage {
		if hasWeight(current.node) {
			weightedCount++
			if current.isUp {
				upCount++
			}
		}
	}
	canTakeOut := upCount >= placement.CopyCount && 2*upCount >= weightedCount
	for _, current := range storage {
		switch node := current.node; {
		case node.State == stateRemoved:
		case node.Down && current.isUp:
			logger.Info("storage node is up", "name", node.Name)
			node = e.editStorageNode(node.Id)
			node.Down, node.Out, e.next.RepairVersion = false, false, e.next.Version
			e.updateWeight(node)
		case !node.Down && current.silence > policy.DownTimeout:
			logger.Warn("storage node is down", "name", node.Name)
			e.editStorageNode(node.Id).Down = true
		case node.Down && !node.Out && current.silence > policy.OutTimeout && canTakeOut:
			logger.Warn("storage node is out; its blocks move to other nodes", "name", node.Name)
			node = e.editStorageNode(node.Id)
			node.Out = true
			e.updateWeight(node)
		}
	}
}

// advanceCleanVersion drops the layouts that every expected node has repaired
// past (B3). A down node delays that until it returns or is out.
func (e *mapEditor) advanceCleanVersion(storage []storageHealth) {
	cleanVersion := e.next.Version - 1
	for _, current := range storage {
		if isExpected(current.node) {
			cleanVersion = min(cleanVersion, current.report.GetCleanVersion())
		}
	}
	for _, current := range storage {
		if current.node.GetWeightAt(cleanVersion).GetVersion() > e.next.CleanVersion {
			e.next.CleanVersion, e.isChanged = cleanVersion, true
			return
		}
	}
}
