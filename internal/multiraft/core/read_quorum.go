package core

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// A client can collect the majority of a read round (reads.go) itself, in parallel with its call to the leader.
// Both conditions of a round need only hold from after the start of the client's operation, in any order. The
// leader supplies the second, and names the voters that can supply the first.

// unconfirmedRead waits until the leader has applied index.
type unconfirmedRead struct {
	index  uint64
	waiter Waiter
}

// GetReadQuorum completes waiter with a *multiraftpb.ReadQuorum when this node leads in term, as far as it knows,
// and has applied every command that it has committed so far. It sends nothing.
func (node *Node) GetReadQuorum(group ids.GroupID, term uint64, waiter Waiter) {
	switch r := node.getLeader(group, waiter); {
	case r == nil:
	case !r.isServing() || r.leadership.term != term:
		waiter.Complete(nil, 0, r.newNotLeaderError())
	case r.admitRead(waiter):
		r.reads.unconfirmed = append(r.reads.unconfirmed, unconfirmedRead{r.getReadableIndex(), waiter})
	}
}

func (r *replica) completeUnconfirmedReads() {
	q := &r.reads
	count := 0
	for count < len(q.unconfirmed) && q.unconfirmed[count].index <= r.applied.index {
		count++
	}
	if count == 0 {
		return
	}
	quorum := r.makeReadQuorum()
	for _, read := range q.unconfirmed[:count] {
		read.waiter.Complete(quorum, quorum.Term, nil)
	}
	q.unconfirmed, q.readCount = slices.Delete(q.unconfirmed, 0, count), q.readCount-count
	r.group.deletionTick = r.node.tickCount + readerGraceTicks
}

func (r *replica) makeReadQuorum() *multiraftpb.ReadQuorum {
	quorum := &multiraftpb.ReadQuorum{Term: r.hardState.term, NeededCount: uint32(countVoters(r.configuration)/2 + 1)}
	for _, peer := range r.configuration.Replicas {
		switch bootID := r.node.peerNodes[getNodeOf(peer.Id)].admittedBootID; {
		case peer.IsLearner:
		case peer.Id == r.id:
			quorum.NeededCount--
		case bootID != 0:
			quorum.Voters = append(quorum.Voters, &multiraftpb.Voter{ReplicaId: peer.Id, BootId: bootID})
		}
	}
	return quorum
}

// getParticipatingBootID returns 0 while the replica would not answer a read query.
func (r *replica) getParticipatingBootID() uint64 {
	if !r.isParticipating() {
		return 0
	}
	return r.node.boot.id
}

// DescribeTerm returns the answer to a GetTerm call. A node publishes a new term before it sends a vote or an
// acknowledgement in that term, so the latest published status suffices.
func (s Status) DescribeTerm() *multiraftpb.GetTermResponse {
	return &multiraftpb.GetTermResponse{
		Term: s.Term, Voter: &multiraftpb.Voter{ReplicaId: s.replicaID, BootId: s.bootID},
	}
}
