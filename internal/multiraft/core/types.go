package core

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// Member is a node that hosts a replica of a group.
type Member struct {
	Node    ids.NodeID
	Address string
}

// GroupPlan lists the initial members that host a group at first. Nodes[0] is the
// preferred leader.
type GroupPlan struct {
	Group ids.GroupID
	Nodes []ids.NodeID
}

// Status is a node's view of a group.
type Status struct {
	// HasReplica is true if the node has an initialized replica of the group.
	HasReplica bool
	// IsLeader is true if the node believes that it leads the group, and has
	// applied every command of earlier terms.
	IsLeader bool
	Term     uint64
	// Leader is the zero value if no leader is known.
	Leader Member
	// Members and MembersVersion are the last committed arguments of SetMembers,
	// or the initial plan and 0.
	Members        []Member
	MembersVersion uint64
	// Voters are the nodes that vote now. A leader also lists a removed one whose vote may still be needed.
	Voters []ids.NodeID
	// IsSettled is true if exactly the Members vote, this replica among them, and
	// it neither replays its log nor awaits verification.
	IsSettled bool
	// Fullness, on a leader, is that of the disks which the group needs for a majority.
	// The caller decides which commands to refuse.
	Fullness Fullness

	// replicaID and bootID are for DescribeTerm.
	replicaID, bootID uint64
}

// Waiter receives the outcome of a request, once. Complete must not block or
// call the Node.
type Waiter interface {
	// Complete passes the result of a command's Apply, if any, and the term in
	// which the request succeeded.
	Complete(result any, term uint64, err error)
}

// logPosition identifies a log entry.
type logPosition struct {
	term, index uint64
}

// isBefore reports whether a log that ends at p is less up to date than one
// that ends at other.
func (p logPosition) isBefore(other logPosition) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

func makeReplicaID(node ids.NodeID, incarnation uint32) uint64 {
	return uint64(node)<<32 | uint64(incarnation)
}

func getNodeOf(replicaID uint64) ids.NodeID { return ids.NodeID(replicaID >> 32) }

// statusKey has the inputs of a Status, in comparable form.
type statusKey struct {
	isLeader, isSuspected, isVerified bool
	fullness                          Fullness
	term, leaderID                    uint64
	replicaID, bootID                 uint64
	configuration                     *multiraftpb.Configuration
}

func (r *replica) getStatusKey() statusKey {
	if r == nil || !r.group.isLoaded {
		return statusKey{}
	}
	return statusKey{
		r.isServing(), r.suspicion != notSuspected, r.isVerified, r.getFullness(), r.hardState.term, r.leaderID,
		r.id, r.getParticipatingBootID(), r.configuration,
	}
}

func (r *replica) getStatus() Status {
	if r == nil || !r.group.isLoaded {
		return Status{}
	}
	membership := r.configuration.GetMembership()
	status := Status{
		HasReplica: membership != nil, IsLeader: r.isServing(), Term: r.hardState.term,
		MembersVersion: membership.GetVersion(), replicaID: r.id, bootID: r.getParticipatingBootID(),
	}
	status.Fullness = r.getFullness()
	if r.leaderID != 0 {
		status.Leader = Member{getNodeOf(r.leaderID), r.getAddress(r.leaderID)}
	}
	for _, peer := range r.configuration.Replicas {
		if !peer.IsLearner {
			status.Voters = append(status.Voters, getNodeOf(peer.Id))
		}
	}
	status.IsSettled = r.isVerified && r.suspicion == notSuspected &&
		findReplica(r.configuration, r.id) != nil && len(r.configuration.Replicas) == len(membership.GetMembers())
	for _, member := range membership.GetMembers() {
		status.Members = append(status.Members, Member{ids.NodeID(member.Node), member.Address})
		status.IsSettled = status.IsSettled && slices.Contains(status.Voters, ids.NodeID(member.Node))
	}
	if id := r.configuration.LastRemovedId; id != 0 && status.IsLeader {
		status.Voters, status.IsSettled = append(status.Voters, getNodeOf(id)), false
	}
	return status
}
