package problem

import (
	"fmt"
	"slices"
	"strings"

	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
)

// CheckMetadata adds the problems of the metadata nodes and their groups.
func (p *List) CheckMetadata(current nodehealth.Snapshot) {
	layout := current.ClusterMap.GetMetadata()
	var down, leaderless, unsettled []string
	for index, node := range layout.GetNodes() {
		if !node.IsRemoved() && !current.IsMetadataUp[index] {
			down = append(down, strings.TrimSpace(node.Name+" ("+node.Address+")"))
		}
	}
	isRemoved := func(id uint32) bool { return layout.FindNode(id).IsRemoved() }
	for id, report := range current.Groups {
		if report == nil {
			leaderless = append(leaderless, fmt.Sprint(id))
		} else if !current.IsGroupSettled(id) || current.HasRejoiningMember[id] ||
			len(report.VoterIds) < membership.GetTargetGroupSize(layout) ||
			len(report.VoterIds) > int(layout.ReplicaCount) || slices.ContainsFunc(report.VoterIds, isRemoved) {
			unsettled = append(unsettled, fmt.Sprint(id))
		}
	}
	if current.IsSplitTargetUnsettled {
		unsettled = append(unsettled, fmt.Sprint(layout.Split.Target))
	}
	downAction := "restart them, or add new nodes and run 'vulcan node remove --force'"
	if len(leaderless) > 0 {
		downAction = "restart them with their disks, which may hold the last copy of a group without a leader"
	}
	ReportNames(p.AddError, "metadata nodes are down", down, downAction)
	ReportNames(p.AddError, "metadata groups have no leader", leaderless, "restart a majority of their replicas")
	ReportNames(p.AddError, "metadata groups are moving or rebuilding a replica", unsettled, "wait")
	if size := membership.GetTargetGroupSize(layout); size < int(layout.GetReplicaCount()) {
		p.AddWarning(fmt.Sprintf("metadata groups have %d of %d replicas", size, layout.ReplicaCount),
			"add metadata nodes")
	}
}

// CheckLinks marks the impaired nodes that run as up in current: one may lack only its link to this leader.
func (p *List) CheckLinks(current nodehealth.Snapshot, diagnosis nodehealth.LinkDiagnosis) {
	var faulty, distant, slow, recovering []string
	for index, node := range current.ClusterMap.GetMetadata().GetNodes() {
		fault, isImpaired := diagnosis.Impairments[node.Id]
		if !isImpaired || !current.IsMetadataUp[index] && !slices.Contains(diagnosis.RunningIDs, node.Id) {
			continue
		}
		current.IsMetadataUp[index] = true
		switch label := node.Name + " (" + fault.Reason + ")"; {
		case slices.Contains(diagnosis.RecoveringIDs, node.Id):
			recovering = append(recovering, label)
		case fault.MayBeDistance:
			distant = append(distant, label)
		case fault.IsSlowness:
			slow = append(slow, label)
		default:
			faulty = append(faulty, label)
		}
	}
	const action = "keep them running, since they still vote; check their links, MTU, firewalls and disks"
	ReportNames(p.AddError, "metadata nodes are impaired, and others lead their groups", faulty, action)
	ReportNames(p.AddWarning, "metadata nodes are distant or impaired, and others lead their groups", distant, action)
	ReportNames(p.AddWarning, "metadata nodes are slow, and others lead their groups", slow,
		"keep them running, since they still vote; check their steal time, CPU quota and other processes")
	ReportNames(p.AddWarning, "metadata nodes were impaired recently", recovering,
		"wait; their leaderships return by themselves")
	ReportNames(p.AddWarning, "metadata nodes lose packets under a high load", diagnosis.LossyBusyNodes,
		"check their load and links")
	cutClients := slices.Concat(diagnosis.CutClients, diagnosis.RelayedCutClients)
	slices.Sort(cutClients)
	ReportNames(p.AddError, "links from clients to metadata nodes fail", slices.Compact(cutClients),
		"check the links, MTU and firewalls between them")
	ReportNames(p.AddWarning, "links from clients are slow or lose packets", diagnosis.SlowClients,
		"check the load, links, MTU and firewalls of those machines")
	ReportNames(p.AddWarning, "storage nodes cannot be reached from clients", diagnosis.FailedStorageLinks,
		"check the links, MTU and firewalls between them")
}
