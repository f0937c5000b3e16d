package controlpb

import (
	"cmp"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc"
)

// MapFormatVersion is the format_version of the maps that this release reads
// and writes. It covers the placement function.
const MapFormatVersion = 1

// NewMetadataLayout returns the layout of a new cluster whose initial nodes
// have the given addresses. Slots, replicas and preferred leaders are assigned
// round-robin, and node ids are 1-based indexes into addresses.
func NewMetadataLayout(addresses []string, shardCount, replicaCount int) *MetadataLayout {
	layout := &MetadataLayout{
		ChangedVersion: 1, ReplicaCount: uint32(replicaCount), SlotShards: make([]uint32, ids.SlotCount),
	}
	for index, address := range addresses {
		layout.Nodes = append(layout.Nodes, &MetadataNode{Id: uint32(index + 1), Address: address})
	}
	for groupID := range shardCount + 1 {
		group := &RaftGroup{}
		for replica := range min(replicaCount, len(addresses)) {
			group.NodeIds = append(group.NodeIds, uint32((groupID+replica)%len(addresses)+1))
		}
		layout.Groups = append(layout.Groups, group)
	}
	for slot := range layout.SlotShards {
		layout.SlotShards[slot] = uint32(slot%shardCount + 1)
	}
	return layout
}

// FindNode returns the metadata node with the given id, or nil.
func (x *MetadataLayout) FindNode(id uint32) *MetadataNode {
	if id == 0 || int(id) > len(x.GetNodes()) {
		return nil
	}
	return x.Nodes[id-1]
}

// GetWeightAt returns the change that is in effect at a map version, or nil.
func (x *StorageNode) GetWeightAt(mapVersion uint64) *WeightChange {
	for _, change := range slices.Backward(x.Weights) {
		if change.Version <= mapVersion {
			return change
		}
	}
	return nil
}

// GetDelta returns what changed in the complete map x after knownVersion, or
// nil if x is not newer. The result shares memory with x.
func (x *ClusterMap) GetDelta(knownVersion uint64) *ClusterMap {
	if x.GetVersion() <= knownVersion {
		return nil
	}
	delta := x.CopyHeader()
	delta.BaseVersion = knownVersion
	if x.Metadata.ChangedVersion > knownVersion {
		delta.Metadata = x.Metadata
	}
	for _, node := range x.StorageNodes {
		if node.ChangedVersion > knownVersion {
			delta.StorageNodes = append(delta.StorageNodes, node)
		}
	}
	return delta
}

// GetClusterVersion returns the format that all servers and all shards use.
func (x *ClusterMap) GetClusterVersion() version.Format {
	return version.DecodeFormat(x.GetClusterFormat())
}

// CopyHeader returns a complete map that equals x but has no nodes.
func (x *ClusterMap) CopyHeader() *ClusterMap {
	return &ClusterMap{
		FormatVersion:     x.FormatVersion,
		ClusterId:         x.ClusterId,
		Version:           x.Version,
		CleanVersion:      x.CleanVersion,
		RepairVersion:     x.RepairVersion,
		ReplacedClusterId: x.ReplacedClusterId,
		ClusterFormat:     x.ClusterFormat,
		IsFull:            x.IsFull,
		IsMetadataFull:    x.IsMetadataFull,
		IsFreeingSpace:    x.IsFreeingSpace,
		RevokedNames:      x.RevokedNames,
		RecoveryVersion:   x.RecoveryVersion,
		RestoreAttempt:    x.RestoreAttempt,
		RestoredNs:        x.RestoredNs,
		Coding:            x.Coding,
		ErasureId:         x.ErasureId,
		Limits:            x.Limits,
		IsSweepSuspended:  x.IsSweepSuspended,
	}
}

// NeedsRecovery reports whether a group whose Raft term has the given generation has
// continued without a lost disk since the last recovery. recoveryVersion is that of the last
// recovery in the group's own log. x may be nil.
func (x *ClusterMap) NeedsRecovery(groupID uint32, generation, recoveryVersion uint64) bool {
	// A shard that continues from a replica which missed the last recovery repeats that recovery's generation.
	// Before storage nodes have registered, it is the import of a backup that lowers recoveryVersion.
	if generation > 0 && recoveryVersion < x.GetRecoveryVersion() && len(x.StorageNodes) > 0 {
		return true
	}
	if recovered := x.GetMetadata().GetRecoveredGenerations(); int(groupID) < len(recovered) {
		return generation > recovered[groupID]
	}
	return generation > 0
}

// RefusesWrites reports whether clients must fail writes with ENOSPC.
func (x *ClusterMap) RefusesWrites() bool { return x.GetIsFull() || x.GetIsMetadataFull() }

// ApplyDelta returns the complete map that results from applying delta to the
// complete map x, which may be nil. The result shares memory with both.
func (x *ClusterMap) ApplyDelta(delta *ClusterMap) (*ClusterMap, error) {
	switch {
	case delta.GetFormatVersion() != MapFormatVersion:
		return nil, fserr.New(fserr.Invalid, "cluster map has format version %d, expected %d",
			delta.GetFormatVersion(), MapFormatVersion)
	case x != nil && delta.ClusterId != x.ClusterId && delta.ReplacedClusterId != x.ClusterId:
		return nil, fserr.New(fserr.Invalid, "cluster map has cluster id %q, expected %q", delta.ClusterId, x.ClusterId)
	case delta.BaseVersion > x.GetVersion():
		return nil, fserr.New(fserr.Invalid, "cluster map delta has base version %d, expected at most %d",
			delta.BaseVersion, x.GetVersion())
	}
	result := delta.CopyHeader()
	if result.Metadata = delta.Metadata; result.Metadata == nil {
		result.Metadata = x.GetMetadata()
	}
	// A recovery changes every storage node, and x may have nodes that only lost commits added.
	if delta.RecoveryVersion == x.GetRecoveryVersion() {
		result.StorageNodes = slices.Clone(x.GetStorageNodes())
	}
	for _, node := range delta.StorageNodes {
		switch count := len(result.StorageNodes); {
		case int(node.Id) == count+1:
			result.StorageNodes = append(result.StorageNodes, node)
		case node.Id != 0 && int(node.Id) <= count:
			result.StorageNodes[node.Id-1] = node
		default:
			return nil, fserr.New(fserr.Invalid, "cluster map has storage node id %d, expected 1 to %d",
				node.Id, count+1)
		}
	}
	return result, nil
}

// CheckUnused returns an error unless the cluster has never had a storage node,
// and so has no saved data that a restore could destroy.
func (x *ClusterMap) CheckUnused() error {
	if count := len(x.GetStorageNodes()); count > 0 {
		return fserr.New(fserr.Conflict,
			"the cluster has %d storage nodes, so its metadata is in use; a restore is only for lost metadata", count)
	}
	return nil
}

// GetBootstrapID returns the id that the metadata nodes chose at their bootstrap. Unlike
// the cluster id, it tells a restored cluster from the one that wrote the backup.
func (x *ClusterMap) GetBootstrapID() string {
	return cmp.Or(x.GetReplacedClusterId(), x.GetClusterId())
}

// GetIncarnation identifies one life of the metadata. It changes when the
// metadata nodes found a new cluster, and when they restore a backup.
func (x *ClusterMap) GetIncarnation() string {
	return x.GetClusterId() + x.GetReplacedClusterId()
}

// DescribeIncarnation returns the value that orders the lives of the metadata.
func (x *ClusterMap) DescribeIncarnation() rpc.Incarnation {
	return rpc.Incarnation{ClusterID: x.GetClusterId(), RestoredNs: x.GetRestoredNs()}
}
