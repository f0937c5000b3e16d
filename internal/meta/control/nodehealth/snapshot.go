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
}

// IsStorageUnreachable reports whether the map has storage nodes, of which none is up.
func (h Snapshot) IsStorageUnreachable() bool {
	return len(h.Storage) > 0 && !slices.ContainsFunc(h.Storage, func(node StorageNode) bool { return node.IsUp })
}

// FindUnswept returns a node that is not down and has not swept the cycle with
// the given epoch or a later one, or nil.
func (h Snapshot) FindUnswept(epoch uint64) *controlpb.StorageNode {
	for _, current := range h.Storage {
		if current.Node.State != stateRemoved && !current.Node.Down && current.Report.GetSweptEpoch() < epoch {
			return current.Node
		}
	}
	return nil
}

// IsGroupSettled reports whether exactly the planned nodes vote in a group.
func (h Snapshot) IsGroupSettled(id int) bool {
	return h.Groups[id].GetIsSettled() && slices.Equal(h.Groups[id].MemberIds, h.ClusterMap.Metadata.Groups[id].NodeIds)
}

// IsMetadataDrained reports whether no group has or is to have a replica on a
// node. A group without a report may have one.
func (h Snapshot) IsMetadataDrained(id uint32) bool {
	for groupID, group := range h.ClusterMap.Metadata.Groups {
		if report := h.Groups[groupID]; report == nil || slices.Contains(group.NodeIds, id) ||
			slices.Contains(report.VoterIds, id) {
			return false
		}
	}
	return true
}

func (h Snapshot) IsMetadataReady() bool {
	for index, node := range h.ClusterMap.GetMetadata().GetNodes() {
		if node.State != stateRemoved && !h.IsMetadataUp[index] {
			return false
		}
	}
	return !slices.Contains(h.Groups, nil)
}

func (h Snapshot) ListMetadataNodes() []*controlpb.NodeStatus {
	var nodes []*controlpb.NodeStatus
	for index, node := range h.ClusterMap.GetMetadata().GetNodes() {
		if node.State == stateRemoved {
			continue
		}
		status := &controlpb.NodeStatus{
			Id: node.Id, Name: node.Name, Address: node.Address, FailureDomain: node.FailureDomain, State: node.State,
			IsUp: h.IsMetadataUp[index], IsDrained: h.IsMetadataDrained(node.Id),
		}
		for _, group := range h.Groups {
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

func (h Snapshot) ListStorageNodes() []*controlpb.NodeStatus {
	var nodes []*controlpb.NodeStatus
	for _, storage := range h.Storage {
		if node := storage.Node; node.State != stateRemoved {
			nodes = append(nodes, &controlpb.NodeStatus{
				Id: node.Id, Name: node.Name, Address: node.Address,
				FailureDomain: node.FailureDomain, State: node.State,
				IsUp: storage.IsUp, IsDrained: storage.IsDrained(h.ClusterMap.CleanVersion), Report: storage.Report,
			})
		}
	}
	return nodes
}
