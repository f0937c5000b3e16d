package membership

import (
	"log/slog"
	"time"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
)

// A storage node is down if its heartbeats have stopped or its probes show an
// impairment. Both lead to the same states, and so to the same repair.

// Timeouts are the downtimes after which a storage node changes its state. control.Policy describes them.
type Timeouts struct{ DownTimeout, OutTimeout, DomainOutTimeout time.Duration }

// ReconcileStorage makes the changes that follow from current and faults at the leader's time now.
func (e *Editor) ReconcileStorage(
	current nodehealth.Snapshot, faults nodehealth.FaultRecords,
	timeouts Timeouts, now time.Duration, logger *slog.Logger,
) {
	e.advanceCleanVersion(current.Storage)
	e.markEvacuatedNodes(current)
	e.adoptFragments(current.Storage)
	update := livenessUpdate{
		Editor: e, timeouts: timeouts, logger: logger, now: now,
		canTakeOut: CanTakeNodesOut(current.Storage), outage: measureOutage(current.Storage),
	}
	for _, storage := range current.Storage {
		if storage.Node.State != stateRemoved {
			update.updateNode(storage, faults[nodehealth.FaultSubject{NodeID: storage.Node.Id}])
		}
	}
	e.updateDrains()
}

// CanTakeNodesOut is false while most nodes are down, which suggests a partition,
// or if too few would remain to hold all copies.
func CanTakeNodesOut(storage []nodehealth.StorageNode) bool {
	weightedCount, upCount := 0, 0
	for _, current := range storage {
		if current.Node.HasWeight() {
			weightedCount++
			if current.IsUp {
				upCount++
			}
		}
	}
	return upCount >= placement.CopyCount && 2*upCount >= weightedCount
}

// livenessUpdate holds what one tick's decisions about all nodes share.
type livenessUpdate struct {
	*Editor
	timeouts   Timeouts
	logger     *slog.Logger
	now        time.Duration
	canTakeOut bool
	outage     outage
}

// updateNode marks a node down and then out, and reverses both when it returns.
func (u livenessUpdate) updateNode(current nodehealth.StorageNode, fault nodehealth.FaultRecord) {
	hasImpairment, downtime := fault.IsConfirmedImpairment(), current.GetDowntime(fault, u.now)
	switch node := current.Node; {
	case node.Impairment == "" && hasImpairment:
		u.logger.Warn("storage node is impaired", "name", node.Name, "reason", fault.Reason)
		node = u.editStorageNode(node.Id)
		node.Down, node.Impairment = true, fault.Reason
	case node.Impairment != "" && current.HasHeartbeat && u.now-fault.LastSeen >= nodehealth.RecoveryDelay,
		node.Down && current.IsUp:
		u.logger.Info("storage node is up", "name", node.Name)
		u.markUp(u.editStorageNode(node.Id))
	case !node.Down && downtime > u.timeouts.DownTimeout:
		u.logger.Warn("storage node is down", "name", node.Name)
		u.editStorageNode(node.Id).Down = true
	case !node.Down || node.Out || downtime <= u.timeouts.OutTimeout || !u.canTakeOut:
	case downtime > u.timeouts.DomainOutTimeout || !u.outage.shouldWaitFor(node):
		u.logger.Warn("storage node is out; its blocks move to other nodes", "name", node.Name)
		node = u.editStorageNode(node.Id)
		node.Out, node.IsOutDeferred, node.IsEvacuated = true, false, false
		u.updateWeight(node)
	case !node.IsOutDeferred:
		u.logger.Warn("waiting for a storage node whose blocks would fill the others", "name", node.Name,
			"timeout", u.timeouts.DomainOutTimeout.String())
		u.editStorageNode(node.Id).IsOutDeferred, u.Next.RepairVersion = true, u.Next.Version
	}
}
