package nodehealth

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

// Snapshot is what the heartbeats say about the nodes and groups of one map.
type Snapshot struct {
	ClusterMap *controlpb.ClusterMap
	// The slices parallel StorageNodes, Metadata.Nodes and Metadata.Groups.
	Storage      []StorageNode
	IsMetadataUp []bool
	// An element is nil if no leader of the group has reported recently.
	Groups []*controlpb.GroupReport
	// HasRejoiningMember is true for a group if a running member does not vote in
	// it yet. After a disk replacement, the member knows that before the leader.
	HasRejoiningMember []bool
	// IsSplitTargetUnsettled means that the target of a running split has lost, or is moving, a replica.
	IsSplitTargetUnsettled bool
}

// IsStorageUnreachable reports whether the map has storage nodes, of which none is up.
func (s Snapshot) IsStorageUnreachable() bool {
	return len(s.Storage) > 0 && !slices.ContainsFunc(s.Storage, func(node StorageNode) bool { return node.IsUp })
}

// FindUnswept returns a node that is not down and has not swept the cycle with
// the given epoch or a later one, or nil.
func (s Snapshot) FindUnswept(epoch uint64) *controlpb.StorageNode {
	for _, current := range s.Storage {
		if current.Node.State != stateRemoved && !current.Node.Down && current.Report.GetSweptEpoch() < epoch {
			return current.Node
		}
	}
	return nil
}

// ListUnspreadNodes returns the names of the storage nodes that are up, and have not yet seen the blocks of all
// fallback writes that they had reported in earlier in three failure domains.
func (s Snapshot) ListUnspreadNodes(earlier Snapshot) (names []string) {
	for index, previous := range earlier.Storage[:min(len(earlier.Storage), len(s.Storage))] {
		current := s.Storage[index]
		// A restart resets both counts, and then the repair version covers the node's blocks.
		writeCount := min(previous.Report.GetFallbackWriteCount(), current.Report.GetFallbackWriteCount())
		if current.IsUp && current.Report.GetSpreadWriteCount() < writeCount {
			names = append(names, current.Node.Name)
		}
	}
	return names
}

// IsGroupSettled reports whether exactly the planned nodes vote in a group.
func (s Snapshot) IsGroupSettled(id int) bool {
	return s.Groups[id].GetIsSettled() && slices.Equal(s.Groups[id].MemberIds, s.ClusterMap.Metadata.Groups[id].NodeIds)
}

// IsMetadataDrained reports whether no group has or is to have a replica on a
// node. A group without a report may have one.
func (s Snapshot) IsMetadataDrained(id uint32) bool {
	for groupID, group := range s.ClusterMap.Metadata.Groups {
		if report := s.Groups[groupID]; report == nil || slices.Contains(group.NodeIds, id) ||
			slices.Contains(report.VoterIds, id) {
			return false
		}
	}
	return !slices.Contains(s.ClusterMap.Metadata.Split.GetNodeIds(), id)
}

// IsMetadataReady reports whether every metadata node is up and every group has a leader.
func (s Snapshot) IsMetadataReady() bool {
	for index, node := range s.ClusterMap.GetMetadata().GetNodes() {
		if node.State != stateRemoved && !s.IsMetadataUp[index] {
			return false
		}
	}
	return !slices.Contains(s.Groups, nil)
}

// ListMetadataNodes returns the status of the metadata nodes that are not removed.
func (s Snapshot) ListMetadataNodes() []*controlpb.NodeStatus {
	var nodes []*controlpb.NodeStatus
	for index, node := range s.ClusterMap.GetMetadata().GetNodes() {
		if node.State == stateRemoved {
			continue
		}
		status := &controlpb.NodeStatus{
			Id: node.Id, Name: node.Name, Address: node.Address, FailureDomain: node.FailureDomain, State: node.State,
			IsUp: s.IsMetadataUp[index], IsDrained: s.IsMetadataDrained(node.Id),
		}
		for _, group := range s.Groups {
			if slices.Contains(group.GetVoterIds(), node.Id) {
				status.ReplicaCount++
			}
			if group.GetLeaderId() == node.Id {
				status.LeaderCount++
			}
		}
		nodes = append(nodes, status)
	}
	return nodes
}

// ListStorageNodes returns the status of the storage nodes that are not removed.
func (s Snapshot) ListStorageNodes() []*controlpb.NodeStatus {
	var nodes []*controlpb.NodeStatus
	for _, storage := range s.Storage {
		if node := storage.Node; node.State != stateRemoved {
			nodes = append(nodes, &controlpb.NodeStatus{
				Id: node.Id, Name: node.Name, Address: node.Address,
				FailureDomain: node.FailureDomain, State: node.State,
				IsUp: storage.IsUp, IsDrained: storage.IsDrained(s.ClusterMap.CleanVersion), Report: storage.Report,
			})
		}
	}
	return nodes
}
