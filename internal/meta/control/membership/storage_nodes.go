package membership

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/mountpoint"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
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

// RegisterStorage adds a storage node, or records the restart of a known one. With
// isRecordOutdated, that one may have any disk.
func (e *Editor) RegisterStorage(request *controlpb.RegisterStorageRequest, isRecordOutdated bool) (uint32, error) {
	if request.ClusterId != "" && request.ClusterId != e.Next.ClusterId {
		return 0, fserr.New(fserr.Invalid, "the disk of storage node %q belongs to cluster %s, not to cluster %s",
			request.Name, request.ClusterId, e.Next.ClusterId)
	}
	var known *controlpb.StorageNode
	for _, node := range e.Next.StorageNodes {
		if node.Name == request.Name {
			known = node
		}
	}
	if err := checkDisk(known, request); err != nil && !isRecordOutdated {
		return 0, err
	}
	if known != nil && known.FailureDomain != request.FailureDomain {
		moved := known.CloneVT()
		moved.FailureDomain = request.FailureDomain
		if err := e.checkCodingDomains(known, moved); err != nil {
			return 0, err
		}
	}
	if known == nil || known.State == stateRemoved {
		known = &controlpb.StorageNode{Id: uint32(len(e.Next.StorageNodes) + 1), Name: request.Name}
		e.Next.StorageNodes = append(e.Next.StorageNodes, known)
	}
	node := e.editStorageNode(known.Id)
	node.Address, node.FailureDomain = request.Address, request.FailureDomain
	if max(node.CapacityBytes, request.CapacityBytes)-min(node.CapacityBytes, request.CapacityBytes) >
		node.CapacityBytes/capacityTolerance {
		node.CapacityBytes, node.BalancedWeight = request.CapacityBytes, 0
	}
	node.DiskId, node.MountPoint, node.RegisteredVersion = request.DiskId, request.MountPoint, e.Next.Version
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
func (e *Editor) markUp(node *controlpb.StorageNode) {
	node.Down, node.Impairment = false, ""
	node.Out, node.IsOutDeferred, node.IsEvacuated = false, false, false
	e.Next.RepairVersion = e.Next.Version
	e.updateWeight(node)
}

// updateWeight derives the placement inputs of a modifiable node from its other
// fields, and drops the history before the clean version.
func (e *Editor) updateWeight(node *controlpb.StorageNode) {
	change := new(controlpb.WeightChange)
	if e.acceptsBlocks(node) {
		node.IsEvacuated, change = false, placement.GetActiveInputs(node)
	}
	change.Version = e.Next.Version
	if current := node.GetWeightAt(e.Next.Version); current.GetWeight() == change.Weight &&
		current.GetFailureDomain() == change.FailureDomain && current.GetIsStripeLimited() == change.IsStripeLimited {
		return
	}
	atClean := node.GetWeightAt(e.Next.CleanVersion)
	node.Weights = slices.DeleteFunc(node.Weights, func(old *controlpb.WeightChange) bool {
		return old.Version < atClean.GetVersion() || old.Version == change.Version
	})
	node.Weights = append(node.Weights, change)
	e.Next.RepairVersion = e.Next.Version
}

// advanceCleanVersion drops the layouts that every expected node has repaired
// past (B3). A down node delays that until it returns or is out.
func (e *Editor) advanceCleanVersion(storage []nodehealth.StorageNode) {
	cleanVersion := e.Next.Version - 1
	for _, current := range storage {
		if current.Node.IsExpected() {
			cleanVersion = min(cleanVersion, current.Report.GetCleanVersion())
		}
	}
	for _, current := range storage {
		if current.Node.GetWeightAt(cleanVersion).GetVersion() > e.Next.CleanVersion {
			e.Next.CleanVersion, e.IsChanged = cleanVersion, true
			return
		}
	}
}

// SetBalancedWeights gives the storage nodes the weights that the balancer has computed.
func (e *Editor) SetBalancedWeights(weights map[ids.NodeID]uint64) {
	for id, weight := range weights {
		if weight != placement.GetActiveWeight(e.Next.StorageNodes[id-1]) {
			node := e.editStorageNode(uint32(id))
			node.BalancedWeight = weight
			e.updateWeight(node)
		}
	}
}
