package core

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// GroupCreation describes a group that is added to a running cluster. Every caller must have the same one for a group.
type GroupCreation struct {
	Group   ids.GroupID
	Members []Member
	// DiskIDs has the result of GetDiskID on each member, from before any has created its replica.
	DiskIDs []uint64
}

// GetDiskID returns a number that changes when the node's disk is replaced or found to be out of date.
func (node *Node) GetDiskID() uint64 { return node.identity.DiskId }

// CreateGroup creates this node's first replica of a group, if creation names its disk and that has had none. Other
// members get theirs by invitation, so an emptied node cannot vote under the id of a first replica (N6).
func (node *Node) CreateGroup(creation GroupCreation) error {
	membership, err := makeMembership(0, creation.Members)
	if err != nil {
		return err
	}
	for index, member := range membership.Members {
		member.FirstDiskId = creation.DiskIDs[index]
	}
	node.createFirstReplica(creation.Group, membership)
	return nil
}

// makeFirstReplicaID differs between groups, so that the terms of others never confirm a read of group.
func makeFirstReplicaID(group ids.GroupID, member *multiraftpb.Member) uint64 {
	return makeReplicaID(ids.NodeID(member.Node), uint32(group)<<1)
}

// getFirstMembership returns nil unless member may still have to create its first replica. An invitation can precede
// its CreateGroup, and a replica with a new id would leave the group one voter short until its promotion.
func (r *replica) getFirstMembership(member *multiraftpb.Member) *multiraftpb.Membership {
	if member.FirstDiskId == 0 || findReplica(r.configuration, makeFirstReplicaID(r.group.id, member)) == nil {
		return nil
	}
	return r.configuration.Membership
}

func (node *Node) createFirstReplica(group ids.GroupID, membership *multiraftpb.Membership) {
	index := slices.IndexFunc(membership.GetMembers(), func(member *multiraftpb.Member) bool {
		return ids.NodeID(member.Node) == node.GetID() && member.FirstDiskId == node.GetDiskID()
	})
	if index < 0 || node.groups[group] != nil {
		return
	}
	makeID := func(member *multiraftpb.Member) uint64 { return makeFirstReplicaID(group, member) }
	g := node.getOrCreateGroup(group)
	g.createReplica(makeID(membership.Members[index]), 0, makeFirstEntries(membership, makeID))
	// An undetected rollback may have taken an earlier creation, so the replica starts like a recovered one.
	g.replica.verification = verification{floor: new(logPosition)}
	if g.replica.applier.isDue = true; node.boot.suspicion == suspectedTorn {
		g.replica.suspicion = suspectedTorn
		g.replica.logUpdate(nil, false)
	}
}
