package membership

import (
	"cmp"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

const minMetadataNodeCount = 3

// FindMetadataNode returns the sender of a heartbeat, or nil if it is new or removed. The
// address identifies only a node with an empty disk, which has no id.
func FindMetadataNode(
	layout *controlpb.MetadataLayout, request *controlpb.MetadataHeartbeatRequest,
) *controlpb.MetadataNode {
	for _, node := range layout.GetNodes() {
		isSender := node.Id == request.NodeId || request.NodeId == 0 && node.Address == request.Address
		if isSender && node.State != stateRemoved {
			return node
		}
	}
	return nil
}

// RegisterMetadata adds a metadata node, or updates its name, address and failure domain.
// followsLoss means that the control group has continued without lost disks.
func (e *Editor) RegisterMetadata(
	request *controlpb.MetadataHeartbeatRequest, followsLoss bool,
) (*controlpb.MetadataNode, error) {
	if err := CheckIdentity(request.Name, request.Address, request.FailureDomain); err != nil {
		return nil, err
	}
	node := FindMetadataNode(e.Next.Metadata, request)
	// The commit that added the node may have been lost. An id is an index, so such nodes return in order.
	isForgotten := followsLoss && int(request.NodeId) == len(e.Next.Metadata.Nodes)+1
	registered := e.Next.Metadata.FindNode(request.RegisteredNodeId)
	isRemoved := registered.GetState() == stateRemoved &&
		(registered.GetAddress() == request.Address || registered.GetName() == request.Name)
	if (request.NodeId != 0 || isRemoved) && node == nil && !isForgotten {
		return nil, fserr.New(fserr.Invalid,
			"metadata node %d was removed; once 'vulcan status' is healthy, stop it, or give it a new data directory",
			cmp.Or(request.NodeId, request.RegisteredNodeId))
	}
	for _, other := range e.Next.Metadata.Nodes {
		if other != node && other.Name == request.Name && other.State != stateRemoved {
			return nil, fserr.New(fserr.Invalid,
				"metadata node %q is registered at %s; the node at %s needs that node's disk, or another name",
				other.Name, other.Address, request.Address)
		}
	}
	layout := e.EditMetadata()
	if node == nil {
		node = &controlpb.MetadataNode{Id: uint32(len(layout.Nodes) + 1)}
		layout.Nodes = append(layout.Nodes, node)
	}
	node = layout.FindNode(node.Id)
	node.Name, node.Address, node.FailureDomain = request.Name, request.Address, request.FailureDomain
	return node, nil
}

// SetMetadataState drains, resumes or removes node, unless that would endanger a group.
func (e *Editor) SetMetadataState(
	node *controlpb.MetadataNode, request *controlpb.SetNodeStateRequest, current nodehealth.Snapshot,
) error {
	otherActiveCount := 0
	for _, other := range e.Next.Metadata.Nodes {
		if other != node && other.State == stateActive {
			otherActiveCount++
		}
	}
	if request.State == stateRemoved && otherActiveCount == 0 {
		return fserr.New(fserr.Invalid, "node %q is the last active metadata node", request.Name)
	}
	for id, group := range e.Next.Metadata.Groups {
		if request.State == stateRemoved && current.Groups[id] == nil && slices.Contains(group.NodeIds, node.Id) {
			return fserr.New(fserr.Conflict,
				"group %d has no leader, and node %q may hold its last copy; restart the group's nodes",
				id, request.Name)
		}
	}
	if request.State == stateRemoved && node.State != stateRemoved && otherActiveCount < minMetadataNodeCount &&
		int(node.Id) <= len(current.IsMetadataUp) && current.IsMetadataUp[node.Id-1] {
		return fserr.New(fserr.Invalid,
			"removing the running node %q would leave %d metadata nodes, expected at least %d; add a node first",
			request.Name, otherActiveCount, minMetadataNodeCount)
	}
	if err := checkStateChange(request, node.State, current.IsMetadataDrained(node.Id), otherActiveCount); err != nil ||
		node.State == request.State {
		return err
	}
	e.EditMetadata().FindNode(node.Id).State = request.State
	return nil
}
