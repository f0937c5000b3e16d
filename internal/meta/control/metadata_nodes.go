package control

import (
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
)

func (l *leader) receiveMetadataHeartbeat(ctx context.Context, request *controlpb.MetadataHeartbeatRequest) (*controlpb.GetMapResponse, error) {
	if err := checkNewestFormat(l.getMap(), request.Name, request.NewestFormat); err != nil {
		return nil, err
	}
	node := findMetadataNode(l.getMap().GetMetadata(), request.Address)
	if !isRegisteredAs(node, request) {
		err := l.editMap(ctx, func(editor *mapEditor) (err error) {
			node, err = editor.registerMetadata(request)
			return err
		})
		if err != nil {
			return nil, err
		}
		l.logger.Info("metadata node registered", "node", node.Id, "name", node.Name, "address", node.Address)
	}
	l.nodes.recordMetadata(node.Id, request, l.getElapsed())
	current, err := l.waitForView(ctx, request.WaitNanoseconds, func(current view) bool {
		return current.clusterMap.GetVersion() > request.KnownMapVersion
	})
	if err != nil {
		return nil, err
	}
	return &controlpb.GetMapResponse{Map: current.clusterMap.GetDelta(request.KnownMapVersion)}, nil
}

// findMetadataNode returns the node at address that is not removed, or nil.
func findMetadataNode(layout *controlpb.MetadataLayout, address string) *controlpb.MetadataNode {
	for _, node := range layout.GetNodes() {
		if node.Address == address && node.State != stateRemoved {
			return node
		}
	}
	return nil
}

func isRegisteredAs(node *controlpb.MetadataNode, request *controlpb.MetadataHeartbeatRequest) bool {
	return node != nil && node.Name == request.Name && node.FailureDomain == request.FailureDomain &&
		(request.NodeId == 0 || request.NodeId == node.Id)
}

// registerMetadata adds a metadata node, or updates the one at its address.
func (e *mapEditor) registerMetadata(request *controlpb.MetadataHeartbeatRequest) (*controlpb.MetadataNode, error) {
	if err := checkIdentity(request.Name, request.Address, request.FailureDomain); err != nil {
		return nil, err
	}
	node := findMetadataNode(e.next.Metadata, request.Address)
	if request.NodeId != 0 && request.NodeId != node.GetId() {
		return nil, fserr.New(fserr.Invalid, "metadata node %d was removed or is not at %s; stop it, or empty its data directory to add it as a new node",
			request.NodeId, request.Address)
	}
	for _, other := range e.next.Metadata.Nodes {
		if other != node && other.Name == request.Name && other.State != stateRemoved {
			return nil, fserr.New(fserr.Invalid, "metadata node %q is registered at %s, not at %s", other.Name, other.Address, request.Address)
		}
	}
	layout := e.editMetadata()
	if node == nil {
		node = &controlpb.MetadataNode{Id: uint32(len(layout.Nodes) + 1), Address: request.Address}
		layout.Nodes = append(layout.Nodes, node)
	}
	node = layout.FindNode(node.Id)
	node.Name, node.FailureDomain = request.Name, request.FailureDomain
	return node, nil
}

// isGroupSettled reports whether exactly the planned nodes vote in a group.
func (h health) isGroupSettled(id int) bool {
	return h.groups[id].GetIsSettled() && slices.Equal(h.groups[id].MemberIds, h.clusterMap.Metadata.Groups[id].NodeIds)
}

// isMetadataDrained reports whether no group has or is to have a replica on a
// node. A group without a report may have one.
func (h health) isMetadataDrained(id uint32) bool {
	for groupID, group := range h.clusterMap.Metadata.Groups {
		if report := h.groups[groupID]; report == nil || slices.Contains(group.NodeIds, id) || slices.Contains(report.VoterIds, id) {
			return false
		}
	}
	return true
}

func (e *mapEditor) setMetadataState(node *controlpb.MetadataNode, request *controlpb.SetNodeStateRequest, current health) error {
	otherActiveCount := 0
	for _, other := range e.next.Metadata.Nodes {
		if other != node && other.State == stateActive {
			otherActiveCount++
		}
	}
	if request.State == stateRemoved && otherActiveCount == 0 {
		return fserr.New(fserr.Invalid, "node %q is the last active metadata node", request.Name)
	}
	if err := checkStateChange(request, node.State, current.isMetadataDrained(node.Id), otherActiveCount); err != nil || node.State == request.State {
		return err
	}
	e.editMetadata().FindNode(node.Id).State = request.State
	return nil
}
