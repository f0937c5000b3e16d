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
	index := slices.IndexFunc(creation.Members, func(member Member) bool { return member.Node == node.GetID() })
	if err != nil || index < 0 || creation.DiskIDs[index] != node.GetDiskID() || node.groups[creation.Group] != nil {
		return err
	}
	// The id differs from those in other groups, so that their terms never confirm a read of this one.
	makeID := func(member *multiraftpb.Member) uint64 {
		return makeReplicaID(ids.NodeID(member.Node), uint32(creation.Group)<<1)
	}
	g := node.getOrCreateGroup(creation.Group)
	g.createReplica(makeID(membership.Members[index]), 0, makeFirstEntries(membership, makeID))
	// An undetected rollback may have taken an earlier creation, so the replica starts like a recovered one.
	g.replica.verification = verification{floor: new(logPosition)}
	if g.replica.applier.isDue = true; node.boot.suspicion == suspectedTorn {
		g.replica.suspicion = suspectedTorn
		g.replica.logUpdate(nil, false)
	}
	return nil
}
