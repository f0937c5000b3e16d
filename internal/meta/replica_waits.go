package meta

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

func (n *Node) needsRecovery(group ids.GroupID, term, recoveryVersion uint64) bool {
	generation, current := multiraft.GetGeneration(term), n.client.GetMap()
	if generation == 0 || current == nil {
		return generation > 0
	}
	return current.Record().NeedsRecovery(uint32(group), generation, recoveryVersion)
}

// publishNodeAddresses passes the metadata nodes of each cluster map to the Raft host, until ctx ends.
func (n *Node) publishNodeAddresses(ctx context.Context) {
	for {
		addresses, changed := n.options.Endpoint.AllMetaAddresses.Watch()
		n.host.SetNodeAddresses(addresses)
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (n *Node) serveReplicaWait(
	context.Context, *multiraftpb.DescribeWaitRequest,
) (*multiraftpb.DescribeWaitResponse, error) {
	known, waits := n.buildMembership(), n.host.GetWaitStatus()
	response := &multiraftpb.DescribeWaitResponse{
		Description: n.describeReplicaWait(waits), RunningAddresses: waits.RunningAddresses,
		HasLostMajority: len(waits.ErasedAddresses) > 0,
		MemberAddresses: slices.Concat(known.MetaAddresses, known.UnmappedAddresses),
		NodeId:          uint32(n.host.GetNodeID()), MemberIds: known.NodeIDs,
	}
	if current := n.client.GetMap(); current != nil {
		response.MappedAddress = current.Record().GetMetadata().FindNode(uint32(n.host.GetNodeID())).GetAddress()
	}
	for _, group := range n.host.ListGroups() {
		if group.GetStatus().IsLeader {
			response.LedGroups = append(response.LedGroups, uint32(group.GetID()))
		}
	}
	return response, nil
}

// describeReplicaWait says for which nodes this node's replicas wait and why, or returns "".
func (n *Node) describeReplicaWait(waits multiraft.WaitStatus) string {
	var cause string
	switch {
	case len(waits.ErasedAddresses) > 0:
		cause = "holds a group that has lost its majority"
	case waits.HasOldDirectory:
		cause = "has an old or copied data directory"
	case len(waits.AwaitedAddresses) > 0:
		cause = "has a torn or damaged last log record"
	default:
		return ""
	}
	addresses := slices.Concat(waits.ErasedAddresses, waits.AwaitedAddresses)
	slices.Sort(addresses)
	return fmt.Sprintf("%s %s, and waits for the disks of %s",
		n.options.Name, cause, strings.Join(slices.Compact(addresses), " and "))
}
