package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// An initial member without a cluster probes the others. When all of them have answered
// the first initial member without a cluster, it logs a Bootstrap that names their disks.
// The others read that in its replies. Only a disk that the Bootstrap names gets
// initial replicas, so an emptied initial member cannot vote under its old ids.
//
// Empty directories do not prove that there was no cluster. An initial member that knows of
// one by other means has Options.ForbidsBootstrap, and one such initial member suffices.

func validateInitialMembers(options Options) error {
	for i, address := range options.InitialMembers {
		if slices.Contains(options.InitialMembers[:i], address) {
			return fmt.Errorf("the initial member address %q is repeated", address)
		}
	}
	for _, plan := range options.InitialGroups {
		if _, err := planMembership(options.InitialMembers, plan); err != nil {
			return fmt.Errorf("the initial plan of group %d: %w", plan.Group, err)
		}
	}
	return nil
}

func planMembership(initialMembers []string, plan GroupPlan) (*multiraftpb.Membership, error) {
	var members []Member
	for _, node := range plan.Nodes {
		if node == 0 || int(node) > len(initialMembers) {
			return nil, fmt.Errorf("node %d is not one of the %d initial members", node, len(initialMembers))
		}
		members = append(members, Member{node, initialMembers[node-1]})
	}
	return makeMembership(0, members)
}

// isAwaitingBootstrap reports whether this node is an initial member without a cluster.
func (node *Node) isAwaitingBootstrap() bool {
	return node.identity.ClusterId == 0 && slices.Contains(node.options.InitialMembers, node.options.Address)
}

// AllowBootstrap ends the effect of Options.ForbidsBootstrap.
func (node *Node) AllowBootstrap() { node.options.ForbidsBootstrap = false }

// refusesBootstrapWith reports whether a reply to probe could lead to a forbidden bootstrap.
func (node *Node) refusesBootstrapWith(probe *multiraftpb.Envelope) bool {
	return node.options.ForbidsBootstrap && node.identity.ClusterId == 0 && probe.ClusterId == 0
}

func (node *Node) tickBootstrap() {
	for _, address := range node.options.InitialMembers {
		node.sendProbe(address)
	}
	node.continueBootstrap()
}

// continueBootstrap acts on the probe replies so far.
func (node *Node) continueBootstrap() {
	options := &node.options
	bootstrap := new(multiraftpb.Bootstrap)
	for _, address := range options.InitialMembers {
		reply := node.boot.replies[address]
		switch {
		case address == options.Address:
			bootstrap.DiskIds = append(bootstrap.DiskIds, node.identity.DiskId)
		case reply == nil:
		case reply.ClusterId == 0:
			bootstrap.DiskIds = append(bootstrap.DiskIds, reply.DiskId)
		case slices.Contains(reply.ProbeReply.Bootstrap.GetDiskIds(), node.identity.DiskId):
			node.joinBootstrap(reply.ClusterId, reply.ProbeReply.Bootstrap)
			return
		}
	}
	if options.ForbidsBootstrap || options.Address != options.InitialMembers[0] ||
		len(bootstrap.DiskIds) < len(options.InitialMembers) {
		return
	}
	for _, plan := range options.InitialGroups {
		membership, err := planMembership(options.InitialMembers, plan)
		assertSuccess(err)
		bootstrap.Groups = append(bootstrap.Groups, &multiraftpb.Bootstrap_Group{
			Group: uint32(plan.Group), Membership: membership,
		})
	}
	node.joinBootstrap(node.generateID(), bootstrap)
}

// joinBootstrap creates this disk's initial replicas.
func (node *Node) joinBootstrap(clusterID uint64, bootstrap *multiraftpb.Bootstrap) {
	id := uint32(slices.Index(bootstrap.DiskIds, node.identity.DiskId) + 1)
	node.options.Logger.Info("bootstrapped the cluster", "node", id, "group_count", len(bootstrap.Groups))
	node.updateIdentity(func(identity *multiraftpb.Identity) {
		identity.ClusterId, identity.Node, identity.Bootstrap = clusterID, id, bootstrap
	})
	for _, planned := range bootstrap.Groups {
		members := planned.Membership.GetMembers()
		if !slices.ContainsFunc(members, func(member *multiraftpb.Member) bool { return member.Node == id }) {
			continue
		}
		entries := makeFirstEntries(planned.Membership, func(member *multiraftpb.Member) uint64 {
			return makeReplicaID(ids.NodeID(member.Node), 0)
		})
		node.getOrCreateGroup(ids.GroupID(planned.Group)).createReplica(makeReplicaID(ids.NodeID(id), 0), 0, entries)
	}
}

// makeFirstEntries returns the committed entries that build a group's first configuration.
func makeFirstEntries(
	membership *multiraftpb.Membership, makeID func(*multiraftpb.Member) uint64,
) (entries []*multiraftpb.Entry) {
	addChange := func(data []byte) {
		entries = append(entries, &multiraftpb.Entry{
			Term: 1, Index: uint64(len(entries) + 1), Type: int32(raftpb.EntryConfChange), Data: data,
		})
	}
	for _, member := range membership.Members {
		addChange(encodeChange(raftpb.ConfChangeAddNode, makeID(member), []byte(member.Address)))
	}
	addChange(encodeMembershipChange(membership))
	return entries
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
	// An initial member first learns whether the Bootstrap names its disk. If a later node
	// leads, the cluster may have no other initial member left to ask.
	isFromInitialMember := slices.Contains(node.options.InitialMembers, invitation.Address)
	if clusterID == 0 || node.isAwaitingBootstrap() && isFromInitialMember && !node.hasReplyFromCluster(clusterID) {
		return false
	}
	node.options.Logger.Info("joined the cluster", "node", id)
	node.updateIdentity(func(identity *multiraftpb.Identity) { identity.ClusterId, identity.Node = clusterID, id })
	return true
}

func (node *Node) hasReplyFromCluster(clusterID uint64) bool {
	return slices.ContainsFunc(node.options.InitialMembers, func(address string) bool {
		return node.boot.replies[address].GetClusterId() == clusterID
	})
}
