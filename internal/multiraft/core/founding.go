package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// A founder without a cluster probes the others. When all of them have answered
// the first founder without a cluster, it logs a Founding that names their disks.
// The others read that in its replies. Only a disk that the Founding names gets
// founding replicas, so an emptied founder cannot vote under its old ids.
//
// Empty directories do not prove that there was no cluster. A founder that knows of
// one by other means has Options.ForbidsFounding, and one such founder suffices.

func validateFounders(options Options) error {
	for i, address := range options.Founders {
		if slices.Contains(options.Founders[:i], address) {
			return fmt.Errorf("the founder address %q is repeated", address)
		}
	}
	for _, plan := range options.FoundingGroups {
		if _, err := planMembership(options.Founders, plan); err != nil {
			return fmt.Errorf("the founding plan of group %d: %w", plan.Group, err)
		}
	}
	return nil
}

func planMembership(founders []string, plan GroupPlan) (*multiraftpb.Membership, error) {
	var members []Member
	for _, node := range plan.Nodes {
		if node == 0 || int(node) > len(founders) {
			return nil, fmt.Errorf("node %d is not one of the %d founders", node, len(founders))
		}
		members = append(members, Member{node, founders[node-1]})
	}
	return makeMembership(0, members)
}

// isAwaitingFounding reports whether this node is a founder without a cluster.
func (node *Node) isAwaitingFounding() bool {
	return node.identity.ClusterId == 0 && slices.Contains(node.options.Founders, node.options.Address)
}

// AllowFounding ends the effect of Options.ForbidsFounding.
func (node *Node) AllowFounding() { node.options.ForbidsFounding = false }

// refusesFoundingWith reports whether a reply to probe could lead to a forbidden founding.
func (node *Node) refusesFoundingWith(probe *multiraftpb.Envelope) bool {
	return node.options.ForbidsFounding && node.identity.ClusterId == 0 && probe.ClusterId == 0
}

func (node *Node) tickFounding() {
	for _, address := range node.options.Founders {
		node.sendProbe(address)
	}
	node.continueFounding()
}

// continueFounding acts on the probe replies so far.
func (node *Node) continueFounding() {
	options := &node.options
	founding := new(multiraftpb.Founding)
	for _, address := range options.Founders {
		reply := node.boot.replies[address]
		switch {
		case address == options.Address:
			founding.DiskIds = append(founding.DiskIds, node.identity.DiskId)
		case reply == nil:
		case reply.ClusterId == 0:
			founding.DiskIds = append(founding.DiskIds, reply.DiskId)
		case slices.Contains(reply.ProbeReply.Founding.GetDiskIds(), node.identity.DiskId):
			node.joinFounding(reply.ClusterId, reply.ProbeReply.Founding)
			return
		}
	}
	if options.ForbidsFounding || options.Address != options.Founders[0] ||
		len(founding.DiskIds) < len(options.Founders) {
		return
	}
	for _, plan := range options.FoundingGroups {
		membership, err := planMembership(options.Founders, plan)
		assertSuccess(err)
		founding.Groups = append(founding.Groups, &multiraftpb.Founding_Group{Group: uint32(plan.Group), Membership: membership})
	}
	node.joinFounding(node.generateID(), founding)
}

// joinFounding creates this disk's founding replicas. Their logs begin with the
// committed entries that build the first configuration.
func (node *Node) joinFounding(clusterID uint64, founding *multiraftpb.Founding) {
	id := uint32(slices.Index(founding.DiskIds, node.identity.DiskId) + 1)
	node.options.Logger.Info("founded the cluster", "node", id, "group_count", len(founding.Groups))
	node.updateIdentity(func(identity *multiraftpb.Identity) {
		identity.ClusterId, identity.Node, identity.Founding = clusterID, id, founding
	})
	for _, planned := range founding.Groups {
		members := planned.Membership.GetMembers()
		if !slices.ContainsFunc(members, func(member *multiraftpb.Member) bool { return member.Node == id }) {
			continue
		}
		var entries []*multiraftpb.Entry
		addChange := func(data []byte) {
			entries = append(entries, &multiraftpb.Entry{Term: 1, Index: uint64(len(entries) + 1), Type: int32(raftpb.EntryConfChange), Data: data})
		}
		for _, member := range members {
			addChange(encodeChange(raftpb.ConfChangeAddNode, makeReplicaID(ids.NodeID(member.Node), 0), []byte(member.Address)))
		}
		addChange(encodeMembershipChange(planned.Membership))
		node.getOrCreateGroup(ids.GroupID(planned.Group)).createReplica(makeReplicaID(ids.NodeID(id), 0), 0, entries)
	}
}

// adoptIdentity makes this node the invited member if it can be, and reports
// whether it is.
func (node *Node) adoptIdentity(invitation *multiraftpb.Envelope, id uint32) bool {
	clusterID := invitation.ClusterId
	if node.identity.ClusterId == clusterID && node.identity.Node == id {
		return true
	}
	if node.hasReplicas() {
		return false
	}
	// A founder first learns whether the Founding names its disk. If a later node
	// leads, the cluster may have no other founder left to ask.
	isFromFounder := slices.Contains(node.options.Founders, invitation.Address)
	if clusterID == 0 || node.isAwaitingFounding() && isFromFounder && !node.hasReplyFromCluster(clusterID) {
		return false
	}
	node.options.Logger.Info("joined the cluster", "node", id)
	node.updateIdentity(func(identity *multiraftpb.Identity) { identity.ClusterId, identity.Node = clusterID, id })
	return true
}

func (node *Node) hasReplyFromCluster(clusterID uint64) bool {
	return slices.ContainsFunc(node.options.Founders, func(address string) bool {
		return node.boot.replies[address].GetClusterId() == clusterID
	})
}
