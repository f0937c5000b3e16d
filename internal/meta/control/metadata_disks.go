package control

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/meta/control/problem"
)

func (l *leader) checkMetadataDisks(p *problem.List, current nodehealth.Snapshot) {
	l.checkReplicaWaits(p, current)
	var stalled, full, low, damaged, unrecorded []string
	for _, node := range current.ClusterMap.GetMetadata().GetNodes() {
		heartbeat, isRecent := l.nodes.GetMetadataReport(node.Id, l.getElapsed())
		disk := heartbeat.GetDisk()
		if disk == nil || !isRecent || node.IsRemoved() {
			continue
		}
		switch space := fmt.Sprintf("%s (%s available)", node.Name, humanize.IBytes(disk.AvailableBytes)); {
		case disk.IsFull:
			full = append(full, space)
		case disk.IsStalled:
			stalled = append(stalled, node.Name)
		case disk.IsLow:
			low = append(low, space)
		}
		if len(disk.DamagedDirectories) > 0 {
			damaged = append(damaged, node.Name+" ("+strings.Join(disk.DamagedDirectories, ", ")+")")
		}
		if disk.MembershipFileError != "" {
			unrecorded = append(unrecorded, node.Name+" ("+disk.MembershipFileError+")")
		}
	}
	const spaceAction = "enlarge their disks, or delete files in Vulcan and run 'vulcan gc run'"
	problem.ReportNames(p.AddError, "the disks of metadata nodes do not complete writes", stalled,
		"read their logs, and check their disks")
	problem.ReportNames(p.AddError,
		"metadata disks are full, and shards without a majority of other disks give ENOSPC", full, spaceAction)
	problem.ReportNames(p.AddWarning, "metadata disks are almost full", low, spaceAction)
	damageAction := "keep these directories, which may hold the last copy, until all metadata groups are rebuilt"
	if current.IsMetadataReady() && !slices.Contains(current.HasRejoiningMember, true) {
		damageAction = "check their disks; the nodes are rebuilt and no longer need these directories"
	}
	problem.ReportNames(p.AddWarning,
		"metadata nodes found damaged files and renamed their directories", damaged, damageAction)
	problem.ReportNames(p.AddWarning,
		"metadata nodes cannot write the files that reveal a lost or old disk", unrecorded,
		"make the directory of their credentials_file writable")
}
