package control

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/cluster/placement"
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
func (h health) sumStorableBytes(getBytes func(storageHealth) uint64) uint64 {
	var nodeBytes []uint64
	domainBytes := make(map[string]uint64)
	for _, storage := range h.storage {
		if hasWeight(storage.node) {
			nodeBytes = append(nodeBytes, getBytes(storage))
			domainBytes[cmp.Or(storage.node.FailureDomain, "\x00"+storage.node.Name)] += getBytes(storage)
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

// getAvailableBytes takes a node that has not reported to this leader for empty, so
// that neither an election nor an outage makes the cluster look full.
func (storage storageHealth) getAvailableBytes() uint64 {
	if storage.report == nil {
		return storage.node.CapacityBytes
	}
	return storage.report.AvailableBytes
}

// getFreeSpace returns the bytes that can still be stored, and the write reserve.
// The reserve ignores space that other programs use on the same disks.
func (h health) getFreeSpace() (freeBytes, reserveBytes uint64) {
	totalBytes := h.sumStorableBytes(func(storage storageHealth) uint64 {
		return storage.report.GetUsedBytes() + storage.getAvailableBytes()
	})
	onePercent := totalBytes / 100
	reserveBytes = min(max(onePercent*writeReservePercent, minWriteReserveBytes), onePercent*maxWriteReservePercent)
	return h.sumStorableBytes(storageHealth.getAvailableBytes), reserveBytes
}

// getResumeBytes returns the free bytes that clear the full mark. They exceed reserveBytes, so that it does not flap.
func getResumeBytes(reserveBytes uint64) uint64 { return reserveBytes + reserveBytes/4 }

// updateFullness marks the cluster as full while only the write reserve is free.
func (e *mapEditor) updateFullness(current health, logger *slog.Logger) {
	freeBytes, thresholdBytes := current.getFreeSpace()
	if e.next.IsFull {
		thresholdBytes = getResumeBytes(thresholdBytes)
	}
	isFull := freeBytes < thresholdBytes
	isUncertain := !isFull && slices.ContainsFunc(current.storage, storageHealth.isReportMissing)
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
			switch heartbeat, isRecent := l.nodes.getMetadataReport(node, l.getElapsed()); {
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

// isReportMissing reports whether a node that should be up has not reported to this leader.
func (storage storageHealth) isReportMissing() bool {
	return isExpected(storage.node) && !storage.node.Down && storage.report == nil
}

func (p *problemList) checkFullness(current health) {
	if current.clusterMap.GetIsFull() {
		p.addError("the cluster is full, so writes fail with ENOSPC",
			"delete files, or add storage nodes to the failure domains with the least free space")
	}
}
