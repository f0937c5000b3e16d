package problem

import (
	"fmt"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/storagepb"
)

// CheckStorage adds the problems of the storage nodes. No action may give up a disk
// that can hold the last copy of a block.
func (p *List) CheckStorage(current nodehealth.Snapshot, faults nodehealth.FaultRecords, timeouts membership.Timeouts) {
	p.checkFullness(current)
	p.checkWritableNodes(current)
	p.checkDownNodes(current, timeouts)
	p.checkProbes(current, faults)
	p.checkDataDirectories(current)
	p.checkRepair(current)
}

func (p *List) checkWritableNodes(current nodehealth.Snapshot) {
	writableCount, domains := 0, make(map[nodehealth.DomainKey]bool)
	for _, storage := range current.Storage {
		if storage.IsUp && storage.Node.HasWeight() {
			writableCount++
			domains[nodehealth.GetDomainKey(storage.Node)] = true
		}
	}
	if writableCount < placement.CopyCount {
		p.AddError(
			fmt.Sprintf("%d storage nodes accept writes, but a save needs %d", writableCount, placement.CopyCount),
			"start or add storage nodes")
	} else if len(domains) < placement.CopyCount {
		p.AddWarning(
			fmt.Sprintf(
				"storage nodes are up in only %d of the %d failure domains that the copies of a block should span",
				len(domains), placement.CopyCount),
			"start or add storage nodes in further domains, or correct their failure_domain")
	}
}

func (p *List) checkDownNodes(current nodehealth.Snapshot, timeouts membership.Timeouts) {
	var down, impaired, deferred, unaudited, evacuated []string
	for _, storage := range current.Storage {
		node, label := storage.Node, storage.Node.Name
		if node.Impairment != "" {
			label += " (" + node.Impairment + ")"
		}
		switch {
		case node.IsRemoved():
		case node.Out && node.IsEvacuated:
			evacuated = append(evacuated, label)
		case node.Out:
			unaudited = append(unaudited, label)
		case storage.IsUp:
		case node.IsOutDeferred:
			deferred = append(deferred, label)
		case storage.HasHeartbeat:
			impaired = append(impaired, label)
		default:
			down = append(down, label)
		}
	}
	consequence := fmt.Sprintf("; otherwise their blocks are copied to other nodes after %s", timeouts.OutTimeout)
	if !membership.CanTakeNodesOut(current.Storage) {
		consequence = "; too few nodes are up to take over their blocks, so keep their disks"
	}
	ReportNames(p.AddError, "storage nodes are down", down, "restart them"+consequence)
	ReportNames(p.AddError, "storage nodes are impaired", impaired,
		"check their disks, links, MTU and firewalls"+consequence)
	ReportNames(p.AddError, "storage nodes are down, and their blocks would fill the others", deferred, fmt.Sprintf(
		"restart them, or add storage nodes; "+
			"until they have been down for %s, only blocks with one copy left are repaired",
		timeouts.DomainOutTimeout))
	addUnaudited := p.AddError
	if current.ClusterMap.GetClusterVersion() < version.Format2 {
		addUnaudited = p.AddWarning // Release 0.3.0 reports no audits, and an error would stop its upgrade.
	}
	ReportNames(addUnaudited, "storage nodes are out, and may hold the last copy of some blocks", unaudited,
		"keep their disks, and restart them or wait for repair; if this stays, 'vulcan fsck' names the affected files")
	ReportNames(p.AddWarning, "storage nodes are down, and other nodes own their blocks", evacuated,
		"repair and restart them, or run 'vulcan node remove'")
}

// checkProbes adds the faults that make no node count as down.
func (p *List) checkProbes(current nodehealth.Snapshot, faults nodehealth.FaultRecords) {
	var links, slow []string
	for subject, fault := range faults {
		switch {
		case !fault.HasLasted(fault.FirstSeen) || int(subject.NodeID) > len(current.Storage):
		case fault.Kind == nodehealth.FaultLink:
			links = append(links, fault.Reason)
		case current.Storage[subject.NodeID-1].IsUp:
			slow = append(slow, current.Storage[subject.NodeID-1].Node.Name+" ("+fault.Reason+")")
		}
	}
	slices.Sort(links)
	slices.Sort(slow)
	ReportNames(p.AddError, "transfers between storage nodes fail", links,
		"check the links, MTU and firewalls between them")
	ReportNames(p.AddWarning, "storage nodes are slow, but stay in use", slow, "check their load, disks and links")
}

// CheckAvoidedStorage adds the nodes that clients keep trying last, unless CheckStorage names them.
func (p *List) CheckAvoidedStorage(
	current nodehealth.Snapshot, faults nodehealth.FaultRecords, avoidance nodehealth.Avoidance,
) {
	var names []string
	for _, storage := range current.Storage {
		fault := faults[nodehealth.FaultSubject{NodeID: storage.Node.Id}]
		if storage.IsUp && avoidance.HasLasted(storage.Node.Id) && !fault.HasLasted(fault.FirstSeen) {
			names = append(names, storage.Node.Name)
		}
	}
	ReportNames(p.AddWarning, "storage nodes are slow, so clients try them last", names,
		"check their load, disks and links")
}

// checkDataDirectories adds the failed and the slow disks of nodes that have working ones.
func (p *List) checkDataDirectories(current nodehealth.Snapshot) {
	var failed, slow []string
	for _, storage := range current.Storage {
		slowLimit := nodehealth.ComputeSlowLimit(storage.Report.GetDiskLatencyNanoseconds(), controlpb.MinSlowLatency)
		for _, disk := range storage.Report.GetDisks() {
			switch {
			case !storage.IsUp:
			case disk.Fault != "":
				failed = append(failed, fmt.Sprintf("%s:%s (%.200s)", storage.Node.Name, disk.Directory, disk.Fault))
			case disk.LatencyNanoseconds > slowLimit:
				slow = append(slow, storage.Node.Name+":"+disk.Directory)
			}
		}
	}
	ReportNames(p.AddWarning, "disks are unusable, and repair restores their blocks on other disks", failed,
		"mount an empty disk at the same path, without a restart; keep the old one until 'vulcan fsck' passes")
	ReportNames(p.AddWarning, "disks are far slower than the others of their node", slow, "check or replace them")
}

func (p *List) checkRepair(current nodehealth.Snapshot) {
	var repairing, waiting, faults, full []string
	var degradedCount, requestedCount, unavailableCount uint64
	for _, storage := range current.Storage {
		if !storage.Node.IsExpected() || !storage.IsUp {
			continue
		}
		switch {
		case storage.Report.GetCleanVersion() >= current.ClusterMap.RepairVersion:
		case storage.Report.GetSettledVersion() >= current.ClusterMap.RepairVersion:
			waiting = append(waiting, storage.Node.Name)
		default:
			repairing = append(repairing, storage.Node.Name)
		}
		if fault := storage.Report.GetProblem(); fault != "" {
			faults = append(faults, storage.Node.Name+" ("+fault+")")
		}
		if storage.Report.GetCapacityBytes() > 0 && storagepb.IsFull(storage.Report.AvailableBytes) {
			full = append(full, storage.Node.Name)
		}
		degradedCount += storage.Report.GetDegradedBlockCount()
		// Hedged puts cause handoffs under any load, and those blocks have all their copies.
		requestedCount += storage.Report.GetRequestedBlockCount() - storage.Report.GetHandoffBlockCount()
		unavailableCount += storage.Report.GetUnavailableBlockCount()
	}
	if unavailableCount > 0 {
		p.AddError(
			fmt.Sprintf("%d blocks have no copy on any storage node that is up, counted once per owner",
				unavailableCount),
			"start the storage nodes that are down or were removed, with their disks; "+
				"'vulcan fsck' names the affected files; if it names none, only backups hold those blocks")
	}
	ReportNames(p.AddError, "storage nodes report a fault", faults, "read their logs, and check their disks")
	ReportNames(p.AddError, "repair is in progress on storage nodes", repairing, "wait")
	ReportNames(p.AddWarning, "storage nodes keep fragments for full nodes, so drains wait", waiting,
		"delete files or add storage nodes")
	reportCount := func(format string, count uint64) {
		if count > 0 {
			p.AddError(fmt.Sprintf(format, count), "wait for repair; if the count stays, run 'vulcan fsck'")
		}
	}
	reportCount("storage nodes report %d blocks with a missing or corrupt copy, counted once per holder", degradedCount)
	reportCount("storage nodes have requested %d blocks that may lack copies or do not arrive", requestedCount)
	ReportNames(p.AddWarning, "storage nodes are full, so other nodes take their blocks and drains wait", full,
		"delete files or add storage nodes")
}

func (p *List) checkFullness(current nodehealth.Snapshot) {
	if current.ClusterMap.GetIsFull() {
		p.AddError("the cluster is full, so writes fail with ENOSPC",
			"delete files, or add storage nodes to the failure domains with the least free space")
	}
}
