package control

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// Repair starts from the copies that it can reach, so it also completes when all
// copies of a block are on nodes that are out. Only an audit, which starts from the
// marks of a GC cycle, shows that the disk of such a node is no longer needed.

func (e *mapEditor) setStorageState(current storageHealth, request *controlpb.SetNodeStateRequest) error {
	node, otherActiveCount := current.node, 0
	for _, other := range e.next.StorageNodes {
		if other != node && other.State == stateActive && hasWeight(other) {
			otherActiveCount++
		}
	}
	switch {
	case node.State == request.State:
		return nil
	case node.State == stateRemoved && request.State == stateActive:
		// The node gets a weight once its process is running.
		node = e.editStorageNode(node.Id)
		node.State, node.Down, node.Out = stateActive, true, true
		return nil
	case request.State == stateRemoved && node.Out && !node.IsEvacuated && !request.Force:
		return fserr.New(fserr.Conflict, "node %q still holds data, possibly the last copy of some blocks; "+
			"start it with its disk, or wait until 'vulcan status' reports that other nodes own its blocks", node.Name)
	}
	err := checkStateChange(request, node.State, current.isDrained(e.next.CleanVersion), otherActiveCount)
	if err != nil {
		return err
	}
	node = e.editStorageNode(node.Id)
	node.State = request.State
	e.updateWeight(node)
	return nil
}

// acceptsBlocks reports whether node gets a weight. A draining node does while saves need it.
func (e *mapEditor) acceptsBlocks(node *controlpb.StorageNode) bool {
	if node.State != stateDraining || node.Out {
		return node.State == stateActive && !node.Out
	}
	upCount := 0
	for _, other := range e.next.StorageNodes {
		if other.State == stateActive && !other.Down {
			upCount++
		}
	}
	// A leader of an earlier release would never take the weight away again.
	return upCount < placement.CopyCount && !node.Down && e.next.GetClusterVersion() >= version.Format3
}

// updateDrains pauses or continues the drains after other nodes have gone down or returned.
func (e *mapEditor) updateDrains() {
	for _, node := range e.next.StorageNodes {
		if node.State == stateDraining && hasWeight(node) != e.acceptsBlocks(node) {
			e.updateWeight(e.editStorageNode(node.Id))
		}
	}
}

// isDrained reports whether other nodes are known to have every block of the node.
func (h storageHealth) isDrained(cleanVersion uint64) bool {
	if h.hasUnreachableBlocks() {
		return h.node.IsEvacuated
	}
	// The clean version may have passed the node while it was out, so its own counts too.
	return !hasWeight(h.node) && getWeightVersion(h.node) <= min(cleanVersion, h.report.GetCleanVersion())
}

// getWeightVersion returns the map version of the last change to the weight of node.
func getWeightVersion(node *controlpb.StorageNode) uint64 {
	if len(node.Weights) == 0 {
		return 0
	}
	return node.Weights[len(node.Weights)-1].Version
}

// hasUnreachableBlocks reports whether the node is out or has an unusable disk.
func (h storageHealth) hasUnreachableBlocks() bool {
	isUnusable := func(disk *controlpb.DiskReport) bool { return disk.Fault != "" }
	return h.node.Out || slices.ContainsFunc(h.report.GetDisks(), isUnusable)
}

func needsAudit(storage storageHealth) bool {
	node := storage.node
	return node.State != stateRemoved && !hasWeight(node) && storage.hasUnreachableBlocks() && !node.IsEvacuated
}

// getAuditVersion returns the map version from which a GC cycle can audit the nodes
// that are out. It returns 0 if none needs that, or repair has not completed.
func (h health) getAuditVersion() (version uint64) {
	for _, node := range h.clusterMap.GetStorageNodes() {
		version = max(version, getWeightVersion(node))
	}
	if version > h.clusterMap.GetCleanVersion() || !slices.ContainsFunc(h.storage, needsAudit) {
		return 0
	}
	return version
}

// isAuditDue reports whether a node that is out waits for the cycle after last.
func (h health) isAuditDue(last *controlpb.GCCycle) bool {
	return last.GetMapVersion() < h.getAuditVersion()
}

// markEvacuatedNodes records that the nodes which are out hold no block that the others lack.
func (e *mapEditor) markEvacuatedNodes(current health) {
	version := current.getAuditVersion()
	if version == 0 {
		return
	}
	for _, storage := range current.storage {
		if !hasWeight(storage.node) {
			continue
		}
		if report := storage.report; !storage.isUp || report.GetAuditedVersion() < version ||
			report.RequestedBlockCount > 0 || report.DegradedBlockCount > 0 {
			return
		}
	}
	for _, storage := range current.storage {
		if needsAudit(storage) {
			e.editStorageNode(storage.node.Id).IsEvacuated = true
		}
	}
}
