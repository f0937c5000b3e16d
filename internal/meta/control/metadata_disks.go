package control

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
)

func (l *leader) checkMetadataDisks(p *problemList, current nodehealth.Snapshot) {
	l.checkReplicaWaits(p, current)
	var stalled, full, low, damaged, unrecorded []string
	for _, node := range current.ClusterMap.GetMetadata().GetNodes() {
		heartbeat, isRecent := l.nodes.GetMetadataReport(node.Id, l.getElapsed())
		disk := heartbeat.GetDisk()
		if disk == nil || !isRecent || node.State == stateRemoved {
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
	reportNames(p.addError, "the disks of metadata nodes do not complete writes", stalled,
		"read their logs, and check their disks")
	reportNames(p.addError, "metadata disks are full, and shards without a majority of other disks give ENOSPC", full,
		spaceAction)
	reportNames(p.addWarning, "metadata disks are almost full", low, spaceAction)
	damageAction := "keep these directories, which may hold the last copy, until all metadata groups are rebuilt"
	if current.IsMetadataReady() && !slices.Contains(current.HasRejoiningMember, true) {
		damageAction = "check their disks; the nodes are rebuilt and no longer need these directories"
	}
	reportNames(p.addWarning, "metadata nodes found damaged files and renamed their directories", damaged, damageAction)
	reportNames(p.addWarning, "metadata nodes cannot write the files that reveal a lost or old disk", unrecorded,
		"make the directory of their credentials_file writable")
}
