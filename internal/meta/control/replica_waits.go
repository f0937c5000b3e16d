package control

import (
	"fmt"
	"strings"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/meta/control/problem"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func (l *leader) checkReplicaWaits(p *problem.List, current nodehealth.Snapshot) {
	if groups := l.listUnrecoveredGroups(current); len(groups) > 0 {
		p.AddError(fmt.Sprintf("groups %v have not recovered from the declared loss of a disk", groups),
			"wait; the recovery needs a leader in every group")
	}
	var conflicting []string
	for _, node := range current.ClusterMap.GetMetadata().GetNodes() {
		heartbeat, isRecent := l.nodes.GetMetadataReport(node.Id, l.getElapsed())
		if !isRecent || node.IsRemoved() {
			continue
		}
		if wait := heartbeat.GetDisk().GetReplicaWait(); wait != "" {
			p.AddError(wait, controlclient.ReplicaWaitAction)
		}
		if groups := heartbeat.GetDisk().GetConflictingGroupIds(); len(groups) > 0 {
			conflicting = append(conflicting, fmt.Sprintf("%s (groups %v)", node.Name, groups))
		}
	}
	problem.ReportNames(p.AddError,
		"a metadata disk was rolled back, and only these nodes hold the commits that it lost",
		conflicting, "stop them, move their raft directories aside and start them, to continue without those "+
			"commits; or do that to the groups' other nodes and run 'vulcan node declare-lost', to return to them")
	if reason, isLasting := l.findMissingWitnesses(current.ClusterMap); isLasting {
		p.AddWarning("GC waits for "+reason,
			"start the awaited nodes; their removal from the cluster also ends the wait")
	}
}

// findMissingWitnesses returns "" unless an absent replica might hold commits that the others lack.
// GC would delete their blocks. isLasting is false during the first moments of a node or a term.
func (l *leader) findMissingWitnesses(clusterMap *controlpb.ClusterMap) (reason string, isLasting bool) {
	for _, node := range clusterMap.GetMetadata().GetNodes() {
		heartbeat, mayRun := l.nodes.GetMetadataReport(node.Id, l.getElapsed())
		switch disk := heartbeat.GetDisk(); {
		case !mayRun || node.IsRemoved():
		case len(disk.GetConflictingGroupIds()) > 0:
			return "the resolution of the conflicting commits on " + node.Name, false
		case len(disk.GetWitnessAddresses()) > 0:
			reason, isLasting = fmt.Sprintf("the metadata nodes at %s to confirm that %s lost nothing in its restart",
				strings.Join(disk.WitnessAddresses, " and "), node.Name), true
		case !isLasting && (heartbeat == nil || disk.GetLacksWitnesses()):
			reason = "the report of the metadata node at " + node.Address
		}
	}
	return reason, isLasting
}

// waitForWitnesses reports false if the term ends first.
func (l *leader) waitForWitnesses() bool {
	for l.ctx.Err() == nil {
		if reason, _ := l.findMissingWitnesses(l.getMap()); reason == "" {
			return true
		}
		ctxtime.Sleep(l.ctx, tickInterval)
	}
	return false
}
