package control

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
)

const (
	// The write reserve is kept for bytes that clients accepted before they learned
	// that the cluster is full. It is writeReservePercent of the space, and in a
	// small cluster minWriteReserveBytes, but at most maxWriteReservePercent.
	writeReservePercent    = 1
	maxWriteReservePercent = 5
	minWriteReserveBytes   = 16 << 30
)

// sumStorableBytes returns the bytes of blocks whose copies fit on the nodes that
// take new blocks, if each node offers getBytes. The copies of a block need
// different failure domains, or different nodes if there are too few domains.
func sumStorableBytes(h nodehealth.Snapshot, getBytes func(nodehealth.StorageNode) uint64) uint64 {
	var nodeBytes []uint64
	domainBytes := make(map[string]uint64)
	for _, storage := range h.Storage {
		if storage.Node.HasWeight() {
			nodeBytes = append(nodeBytes, getBytes(storage))
			domainBytes[cmp.Or(storage.Node.FailureDomain, "\x00"+storage.Node.Name)] += getBytes(storage)
		}
	}
	if len(domainBytes) < placement.CopyCount {
		return getReplicatedBytes(nodeBytes)
	}
	return getReplicatedBytes(slices.Collect(maps.Values(domainBytes)))
}

// getReplicatedBytes returns how many bytes fit CopyCount times into bins of the
// given sizes, with at most one copy per bin. Whatever the k largest bins hold,
// the others must hold CopyCount-k copies. It sorts sizes.
func getReplicatedBytes(sizes []uint64) uint64 {
	if len(sizes) < placement.CopyCount {
		return 0
	}
	slices.Sort(sizes)
	var remainingBytes uint64
	for _, size := range sizes {
		remainingBytes += size
	}
	replicatedBytes := remainingBytes
	for excludedCount := range placement.CopyCount {
		replicatedBytes = min(replicatedBytes, remainingBytes/uint64(placement.CopyCount-excludedCount))
		remainingBytes -= sizes[len(sizes)-1-excludedCount]
	}
	return replicatedBytes
}

// getFreeSpace returns the bytes that can still be stored, and the write reserve.
// The reserve ignores space that other programs use on the same disks.
func getFreeSpace(h nodehealth.Snapshot) (freeBytes, reserveBytes uint64) {
	totalBytes := sumStorableBytes(h, func(storage nodehealth.StorageNode) uint64 {
		return storage.Report.GetUsedBytes() + storage.GetAvailableBytes()
	})

	onePercent := totalBytes / 100
	reserveBytes = min(max(onePercent*writeReservePercent, minWriteReserveBytes), onePercent*maxWriteReservePercent)
	return sumStorableBytes(h, nodehealth.StorageNode.GetAvailableBytes), reserveBytes
}

// getResumeBytes returns the free bytes that clear the full mark. They exceed reserveBytes, so that it does not flap.
func getResumeBytes(reserveBytes uint64) uint64 { return reserveBytes + reserveBytes/4 }

// updateFullness marks the cluster as full while only the write reserve is free.
func (e *mapEditor) updateFullness(current nodehealth.Snapshot, logger *slog.Logger) {
	freeBytes, thresholdBytes := getFreeSpace(current)
	if e.next.IsFull {
		thresholdBytes = getResumeBytes(thresholdBytes)
	}
	isFull := freeBytes < thresholdBytes
	isUncertain := !isFull && slices.ContainsFunc(current.Storage, nodehealth.StorageNode.IsReportMissing)
	if isFull == e.next.IsFull || isUncertain || e.next.GetClusterVersion() < version.Format2 {
		return
	}
	e.next.IsFull, e.isChanged = isFull, true
	if isFull {
		logger.Warn("the cluster is full, and writes fail with ENOSPC", "free_bytes", freeBytes)
	} else {
		logger.Info("the cluster accepts writes again", "free_bytes", freeBytes)
	}
}

// updateMetadataFullness marks the metadata as full while a shard refuses creates, which
// precedes the stage at which it refuses commits.
func (l *leader) updateMetadataFullness(editor *mapEditor) {
	isFull := false
	for group, members := range editor.next.GetMetadata().GetGroups() {
		var fullCount, usableCount int
		for _, node := range members.NodeIds {
			switch heartbeat, isRecent := l.nodes.GetMetadataReport(node, l.getElapsed()); {
			case !isRecent:
			case heartbeat == nil:
				return // The leader is new.
			case heartbeat.GetDisk().GetIsFull():
				fullCount++
			default:
				usableCount++
			}
		}
		isShard, majority := ids.GroupID(group) != ids.ControlGroup, len(members.NodeIds)/2+1
		isFull = isFull || isShard && usableCount < majority && usableCount+fullCount >= majority
	}
	if isFull != editor.next.IsMetadataFull && editor.next.GetClusterVersion() >= version.Format2 {
		editor.next.IsMetadataFull, editor.isChanged = isFull, true
	}
}

func (p *problemList) checkFullness(current nodehealth.Snapshot) {
	if current.ClusterMap.GetIsFull() {
		p.addError("the cluster is full, so writes fail with ENOSPC",
			"delete files, or add storage nodes to the failure domains with the least free space")
	}
}
