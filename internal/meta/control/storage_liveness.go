package control

import (
	"log/slog"
	"maps"
	"time"

	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
)

// A storage node is down if its heartbeats have stopped or its probes show an
// impairment. Both lead to the same states, and so to the same repair.
const (
	// faultConfirmationDelay outlasts the old results that peers report after a pause.
	faultConfirmationDelay = 6 * time.Second
	// In a congested cluster some healthy node is always stalled, so a fault is
	// reported as early, but takes congestedConfirmationDelay to become an impairment.
	congestedConfirmationDelay = 18 * time.Second
	// recoveryDelay is how long an impaired node must show no fault. It also gives a
	// new leader time to collect reports.
	recoveryDelay = 15 * time.Second
)

// faultRecord is a fault with the times, on the leader's clock, of its first and last observation.
type faultRecord struct {
	storageFault
	firstSeen, lastSeen time.Duration
	// lastUnimpaired is the last observation at which the fault was no impairment, or firstSeen.
	lastUnimpaired time.Duration
	isPresent      bool
}

// hasLasted reports whether the fault has been present for faultConfirmationDelay after start.
func (r faultRecord) hasLasted(start time.Duration) bool {
	return r.isPresent && r.lastSeen-start >= faultConfirmationDelay
}

// isConfirmedImpairment reports whether the node counts as down. A node confirms a
// fault of its disk itself.
func (r faultRecord) isConfirmedImpairment() bool {
	if r.mayBeCongestion {
		return r.isPresent && r.lastSeen-r.lastUnimpaired >= congestedConfirmationDelay
	}
	return r.hasLasted(r.lastUnimpaired) || r.isPresent && r.kind == faultDisk
}

// faultRecords is immutable.
type faultRecords map[faultSubject]faultRecord

// trackFaults returns the successor of records at the time now. The record of an
// impaired node outlasts gaps, so that an intermittent fault also takes it out.
func (records faultRecords) trackFaults(storage []storageHealth, now time.Duration) faultRecords {
	next := make(faultRecords)
	isImpaired := func(subject faultSubject) bool {
		return subject.peerID == 0 && storage[subject.nodeID-1].node.Impairment != ""
	}
	for subject, record := range records {
		if record.isPresent = false; isImpaired(subject) {
			next[subject] = record
		}
	}
	faults := findStorageFaults(storage)
	maps.DeleteFunc(faults, func(subject faultSubject, fault storageFault) bool {
		return isImpaired(subject) && !fault.kind.isImpairment()
	})
	for subject, fault := range faults {
		record := faultRecord{storageFault: fault, firstSeen: now, lastSeen: now, lastUnimpaired: now, isPresent: true}
		if previous, isKnown := records[subject]; isKnown {
			record.firstSeen = previous.firstSeen
			if fault.kind.isImpairment() {
				record.lastUnimpaired = previous.lastUnimpaired
			}
			if previous.mayBeCongestion && fault.kind >= faultUnreachable {
				record.mayBeCongestion = true
			}
		}
		next[subject] = record
	}
	return next
}

// reconcileStorage makes the changes that follow from the reports of the storage nodes.
func (l *leader) reconcileStorage(editor *mapEditor, current health) {
	now := l.getElapsed()
	faults := l.storageFaults.Load().trackFaults(current.storage, now)
	l.storageFaults.Store(faults)
	editor.advanceCleanVersion(current.storage)
	editor.markEvacuatedNodes(current)
	update := livenessUpdate{
		mapEditor: editor, policy: l.policy, logger: l.logger, now: now,
		canTakeOut: canTakeNodesOut(current.storage), outage: measureOutage(current.storage),
	}
	for _, storage := range current.storage {
		if storage.node.State != stateRemoved {
			update.updateNode(storage, faults[faultSubject{nodeID: storage.node.Id}])
		}
	}
	editor.updateDrains()
}

// canTakeNodesOut is false while most nodes are down, which suggests a partition,
// or if too few would remain to hold all copies.
func canTakeNodesOut(storage []storageHealth) bool {
	weightedCount, upCount := 0, 0
	for _, current := range storage {
		if hasWeight(current.node) {
			weightedCount++
			if current.isUp {
				upCount++
			}
		}
	}
	return upCount >= placement.CopyCount && 2*upCount >= weightedCount
}

// livenessUpdate holds what one tick's decisions about all nodes share.
type livenessUpdate struct {
	*mapEditor
	policy     Policy
	logger     *slog.Logger
	now        time.Duration
	canTakeOut bool
	outage     outage
}

// updateNode marks a node down and then out, and reverses both when it returns.
func (u livenessUpdate) updateNode(current storageHealth, fault faultRecord) {
	hasImpairment, downtime := fault.isConfirmedImpairment(), current.heartbeatAge
	if hasImpairment {
		downtime = u.now - fault.lastUnimpaired
	}
	switch node := current.node; {
	case node.Impairment == "" && hasImpairment:
		u.logger.Warn("storage node is impaired", "name", node.Name, "reason", fault.reason)
		node = u.editStorageNode(node.Id)
		node.Down, node.Impairment = true, fault.reason
	case node.Impairment != "" && current.hasHeartbeat && u.now-fault.lastSeen >= recoveryDelay,
		node.Down && current.isUp:
		u.logger.Info("storage node is up", "name", node.Name)
		u.markUp(u.editStorageNode(node.Id))
	case !node.Down && current.heartbeatAge > u.policy.DownTimeout:
		u.logger.Warn("storage node is down", "name", node.Name)
		u.editStorageNode(node.Id).Down = true
	case !node.Down || node.Out || downtime <= u.policy.OutTimeout || !u.canTakeOut:
	case downtime > u.policy.DomainOutTimeout || !u.outage.shouldWaitFor(node):
		u.logger.Warn("storage node is out; its blocks move to other nodes", "name", node.Name)
		node = u.editStorageNode(node.Id)
		node.Out, node.IsOutDeferred, node.IsEvacuated = true, false, false
		u.updateWeight(node)
	case !node.IsOutDeferred:
		u.logger.Warn("waiting for a storage node whose blocks would fill the others", "name", node.Name,
			"timeout", u.policy.DomainOutTimeout.String())
		u.editStorageNode(node.Id).IsOutDeferred, u.next.RepairVersion = true, u.next.Version
	}
}
