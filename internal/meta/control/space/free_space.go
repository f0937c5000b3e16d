// Package space computes a cluster's free space from the reports of its storage nodes,
// and decides how much history to discard while that space is low.
package space

import (
	"cmp"
	"maps"
	"slices"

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

// SumStorableBytes returns the bytes of blocks whose copies fit on the nodes that
// take new blocks, if each node offers getBytes. The copies of a block need
// different failure domains, or different nodes if there are too few domains.
func SumStorableBytes(health nodehealth.Snapshot, getBytes func(nodehealth.StorageNode) uint64) uint64 {
	var nodeBytes []uint64
	domainBytes := make(map[string]uint64)
	for _, storage := range health.Storage {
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

// GetFreeBytes returns the bytes that can still be stored, and the write reserve.
// The reserve ignores space that other programs use on the same disks.
func GetFreeBytes(health nodehealth.Snapshot) (freeBytes, reserveBytes uint64) {
	totalBytes := SumStorableBytes(health, func(storage nodehealth.StorageNode) uint64 {
		return storage.Report.GetUsedBytes() + storage.GetAvailableBytes()
	})

	onePercent := totalBytes / 100
	reserveBytes = min(max(onePercent*writeReservePercent, minWriteReserveBytes), onePercent*maxWriteReservePercent)
	return SumStorableBytes(health, nodehealth.StorageNode.GetAvailableBytes), reserveBytes
}

// GetResumeBytes returns the free bytes that clear the full mark. They exceed reserveBytes, so that it does not flap.
func GetResumeBytes(reserveBytes uint64) uint64 { return reserveBytes + reserveBytes/4 }
