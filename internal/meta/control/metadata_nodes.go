package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/meta/control/membership"
	"github.com/vulcan-fs/vulcan/internal/meta/control/nodehealth"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
)

// newNodePingTimeout is below the timeout of a heartbeat.
const newNodePingTimeout = 2 * time.Second

func (l *leader) receiveMetadataHeartbeat(
	ctx context.Context, request *controlpb.MetadataHeartbeatRequest,
) (*controlpb.GetMapResponse, error) {
	if err := checkNewestFormat(l.getMap(), request.Name, request.NewestFormat); err != nil {
		return nil, err
	}
	node := membership.FindMetadataNode(l.getMap().GetMetadata(), request)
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
		err := l.editMap(ctx, func(editor *membership.Editor) (err error) {
			node, err = editor.RegisterMetadata(request, followsLoss)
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
		OverloadedShardIds: slices.Concat(l.busyShardIDs.Load(), l.largeShardIDs.Load()),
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

func isRegisteredAs(node *controlpb.MetadataNode, request *controlpb.MetadataHeartbeatRequest) bool {
	return node != nil && node.Name == request.Name && node.FailureDomain == request.FailureDomain &&
		node.Address == request.Address
}

func (l *leader) setReplicaCount(
	ctx context.Context, request *controlpb.SetReplicaCountRequest,
) (*controlpb.SetReplicaCountResponse, error) {
	return &controlpb.SetReplicaCountResponse{}, l.editMap(ctx, func(editor *membership.Editor) error {
		return editor.SetReplicaCount(request.ReplicaCount)
	})
}
