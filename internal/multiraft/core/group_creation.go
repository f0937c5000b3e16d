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
func makeFirstReplicaID(group ids.GroupID, node ids.NodeID) uint64 {
	return makeReplicaID(node, uint32(group)<<1)
}

// getFirstMembership returns nil unless peer may still have to create its first replica, because it has missed
// CreateGroup so far. With a new replica id it could not vote until a leader has promoted it.
func (r *replica) getFirstMembership(peer ids.NodeID) *multiraftpb.Membership {
	if findReplica(r.configuration, makeFirstReplicaID(r.group.id, peer)) == nil {
		return nil
	}
	return r.configuration.FirstMembership
}

// createFirstReplica does nothing if membership is nil.
func (node *Node) createFirstReplica(group ids.GroupID, membership *multiraftpb.Membership) {
	isNamed := slices.ContainsFunc(membership.GetMembers(), func(member *multiraftpb.Member) bool {
		return ids.NodeID(member.Node) == node.GetID() && member.FirstDiskId == node.GetDiskID()
	})
	if !isNamed || node.groups[group] != nil || slices.Contains(node.identity.CreatedGroups, uint32(group)) {
		return
	}
	// A deleted replica leaves no record, and an outdated peer must not bring it back.
	node.updateIdentity(func(identity *multiraftpb.Identity) {
		identity.CreatedGroups = append(identity.CreatedGroups, uint32(group))
	})
	makeID := func(member *multiraftpb.Member) uint64 { return makeFirstReplicaID(group, ids.NodeID(member.Node)) }
	g := node.getOrCreateGroup(group)
	g.createReplica(makeFirstReplicaID(group, node.GetID()), 0, makeFirstEntries(membership, makeID))
	// An undetected rollback may have taken an earlier creation, so the replica starts like a recovered one.
	g.replica.verification = verification{floor: new(logPosition)}
	if g.replica.applier.isDue = true; node.boot.suspicion == suspectedTorn {
		g.replica.suspicion = suspectedTorn
		g.replica.logUpdate(nil, false)
	}
}
