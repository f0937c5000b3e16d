package membership

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// Repair starts from the copies that it can reach, so it also completes when all
// copies of a block are on nodes that are out. Only an audit, which starts from the
// marks of a GC cycle, shows that the disk of such a node is no longer needed.

// SetStorageState drains, resumes or removes the node of current, unless that would endanger blocks.
func (e *Editor) SetStorageState(current nodehealth.StorageNode, request *controlpb.SetNodeStateRequest) error {
	node, otherActiveCount := current.Node, 0
	for _, other := range e.Next.StorageNodes {
		if other != node && other.State == stateActive && other.HasWeight() {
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
	err := checkStateChange(request, node.State, current.IsDrained(e.Next.CleanVersion), otherActiveCount)
	if err == nil && request.State != stateActive && !request.Force {
		err = e.checkCodingDomains(node, nil)
	}
	if err != nil {
		return err
	}
	node = e.editStorageNode(node.Id)
	node.State = request.State
	e.updateWeight(node)
	return nil
}

// acceptsBlocks reports whether node gets a weight. A draining node does while saves need it.
func (e *Editor) acceptsBlocks(node *controlpb.StorageNode) bool {
	if node.State != stateDraining || node.Out {
		return node.State == stateActive && !node.Out
	}
	upCount := 0
	for _, other := range e.Next.StorageNodes {
		if other.State == stateActive && !other.Down {
			upCount++
		}
	}
	// A leader of an earlier release would never take the weight away again.
	return upCount < placement.CopyCount && !node.Down && e.Next.GetClusterVersion() >= version.Format3
}

// updateDrains pauses or continues the drains after other nodes have gone down or returned.
func (e *Editor) updateDrains() {
	for _, node := range e.Next.StorageNodes {
		if node.State == stateDraining && node.HasWeight() != e.acceptsBlocks(node) {
			e.updateWeight(e.editStorageNode(node.Id))
		}
	}
}

func needsAudit(storage nodehealth.StorageNode) bool {
	node := storage.Node
	return node.State != stateRemoved && !node.HasWeight() && storage.HasUnreachableBlocks() && !node.IsEvacuated
}

// getAuditVersion returns the map version from which a GC cycle can audit the nodes
// that are out. It returns 0 if none needs that, or repair has not completed.
func getAuditVersion(health nodehealth.Snapshot) (version uint64) {
	for _, node := range health.ClusterMap.GetStorageNodes() {
		version = max(version, node.GetWeightVersion())
	}
	if version > health.ClusterMap.GetCleanVersion() || !slices.ContainsFunc(health.Storage, needsAudit) {
		return 0
	}
	return version
}

// IsAuditDue reports whether a node that is out waits for the cycle after last.
func IsAuditDue(health nodehealth.Snapshot, last *controlpb.GCCycle) bool {
	return last.GetMapVersion() < getAuditVersion(health)
}

// markEvacuatedNodes records that the nodes which are out hold no block that the others lack.
func (e *Editor) markEvacuatedNodes(current nodehealth.Snapshot) {
	version := getAuditVersion(current)
	if version == 0 {
		return
	}
	for _, storage := range current.Storage {
		if !storage.Node.HasWeight() {
			continue
		}
		if report := storage.Report; !storage.IsUp || report.GetAuditedVersion() < version ||
			report.RequestedBlockCount > 0 || report.DegradedBlockCount > 0 {
			return
		}
	}
	for _, storage := range current.Storage {
		if needsAudit(storage) {
			e.editStorageNode(storage.Node.Id).IsEvacuated = true
		}
	}
}
