package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

const (
	minMetadataNodeCount = 3
	// newNodePingTimeout is below the timeout of a heartbeat.
	newNodePingTimeout = 2 * time.Second
)

func (l *leader) receiveMetadataHeartbeat(
	ctx context.Context, request *controlpb.MetadataHeartbeatRequest,
) (*controlpb.GetMapResponse, error) {
	if err := checkNewestFormat(l.getMap(), request.Name, request.NewestFormat); err != nil {
		return nil, err
	}
	node := findMetadataNode(l.getMap().GetMetadata(), request)
	if !isRegisteredAs(node, request) {
		if _, mayRun := l.nodes.GetMetadataReport(node.GetId(), l.getElapsed()); mayRun &&
			node != nil && node.Address != request.Address {
			return nil, fserr.New(fserr.Invalid, "metadata node %q moves to %s only once it has stopped at %s",
				node.Name, request.Address, node.Address)
		}
		followsLoss := multiraft.GetGeneration(l.term) > 0
		if node == nil && request.NodeId == 0 {
			if followsLoss && (l.checkRecovered() != nil || l.getElapsed() < nodehealth.MaxHeartbeatTimeout) {
				return nil, fserr.New(fserr.Unavailable,
					"metadata node %q gets an id once the nodes of lost commits have registered again", request.Name)
			}
			if err := l.checkNodeAnswers(ctx, request); err != nil {
				return nil, err
			}
		}
		err := l.editMap(ctx, func(editor *mapEditor) (err error) {
			node, err = editor.registerMetadata(request, followsLoss)
			return err
		})
		if err != nil {
			return nil, err
		}
		l.logger.Info("metadata node registered", "node", node.Id, "name", node.Name, "address", node.Address)
	}
	l.confirmation.RecordTimeNs(request.ConfirmedNs)
	l.nodes.RecordMetadata(node.Id, request, l.getElapsed())
	if err := l.revokeNames(ctx, request.RevokedNames); err != nil {
		return nil, err
	}
	current, err := l.waitForView(ctx, request.WaitNanoseconds, func(current view) bool {
		return current.clusterMap.GetVersion() > request.KnownMapVersion
	})
	if err != nil {
		return nil, err
	}
	return &controlpb.GetMapResponse{
		Map: current.clusterMap.GetDelta(request.KnownMapVersion), ConfirmedNs: l.confirmation.GetTimeNs(),
	}, nil
}

// checkNodeAnswers refuses a new node that could never receive the replicas which would be planned for it.
func (l *leader) checkNodeAnswers(ctx context.Context, request *controlpb.MetadataHeartbeatRequest) error {
	ctx, cancel := context.WithTimeout(ctx, newNodePingTimeout)
	defer cancel()
	response, err := nodepb.Ping.Call(ctx, l.shards.client.Endpoint().Pool, request.Address, &nodepb.PingRequest{})
	if err == nil && response.Name != request.Name {
		err = fmt.Errorf("%q answers there", response.Name)
	}
	if err != nil {
		err = fserr.New(fserr.Conflict, "metadata node %q does not answer at %s, so it cannot join; "+
			"check its address and the firewalls: %v", request.Name, request.Address, err)
		l.logFailure("register a metadata node", err)
	}
	return err
}

// findMetadataNode returns the sender of a heartbeat, or nil if it is new or removed. The
// address identifies only a node with an empty disk, which has no id.
func findMetadataNode(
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

func isRegisteredAs(node *controlpb.MetadataNode, request *controlpb.MetadataHeartbeatRequest) bool {
	return node != nil && node.Name == request.Name && node.FailureDomain == request.FailureDomain &&
		node.Address == request.Address
}

// registerMetadata adds a metadata node, or updates its name, address and failure domain.
// followsLoss means that the control group has continued without lost disks.
func (e *mapEditor) registerMetadata(
	request *controlpb.MetadataHeartbeatRequest, followsLoss bool,
) (*controlpb.MetadataNode, error) {
	if err := checkIdentity(request.Name, request.Address, request.FailureDomain); err != nil {
		return nil, err
	}
	node := findMetadataNode(e.next.Metadata, request)
	// The commit that added the node may have been lost. An id is an index, so such nodes return in order.
	isForgotten := followsLoss && int(request.NodeId) == len(e.next.Metadata.Nodes)+1
	registered := e.next.Metadata.FindNode(request.RegisteredNodeId)
	isRemoved := registered.GetState() == stateRemoved &&
		(registered.GetAddress() == request.Address || registered.GetName() == request.Name)
	if (request.NodeId != 0 || isRemoved) && node == nil && !isForgotten {
		return nil, fserr.New(fserr.Invalid,
			"metadata node %d was removed; once 'vulcan status' is healthy, stop it, or give it a new data directory",
			cmp.Or(request.NodeId, request.RegisteredNodeId))
	}
	for _, other := range e.next.Metadata.Nodes {
		if other != node && other.Name == request.Name && other.State != stateRemoved {
			return nil, fserr.New(fserr.Invalid,
				"metadata node %q is registered at %s; the node at %s needs that node's disk, or another name",
				other.Name, other.Address, request.Address)
		}
	}
	layout := e.editMetadata()
	if node == nil {
		node = &controlpb.MetadataNode{Id: uint32(len(layout.Nodes) + 1)}
		layout.Nodes = append(layout.Nodes, node)
	}
	node = layout.FindNode(node.Id)
	node.Name, node.Address, node.FailureDomain = request.Name, request.Address, request.FailureDomain
	return node, nil
}

func (e *mapEditor) setMetadataState(
	node *controlpb.MetadataNode, request *controlpb.SetNodeStateRequest, current nodehealth.Snapshot,
) error {
	otherActiveCount := 0
	for _, other := range e.next.Metadata.Nodes {
		if other != node && other.State == stateActive {
			otherActiveCount++
		}
	}
	if request.State == stateRemoved && otherActiveCount == 0 {
		return fserr.New(fserr.Invalid, "node %q is the last active metadata node", request.Name)
	}
	for id, group := range e.next.Metadata.Groups {
		if request.State == stateRemoved && current.Groups[id] == nil && slices.Contains(group.NodeIds, node.Id) {
			return fserr.New(fserr.Conflict,
				"group %d has no leader, and node %q may hold its last copy; restart the group's nodes",
				id, request.Name)
		}
	}
	if request.State == stateRemoved && node.State == stateActive && otherActiveCount < minMetadataNodeCount &&
		int(node.Id) <= len(current.IsMetadataUp) && current.IsMetadataUp[node.Id-1] {
		return fserr.New(fserr.Invalid,
			"removing the running node %q would leave %d metadata nodes, expected at least %d; add a node first",
			request.Name, otherActiveCount, minMetadataNodeCount)
	}
	if err := checkStateChange(request, node.State, current.IsMetadataDrained(node.Id), otherActiveCount); err != nil ||
		node.State == request.State {
		return err
	}
	e.editMetadata().FindNode(node.Id).State = request.State
	return nil
}
