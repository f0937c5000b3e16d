package core

import (
	"go.etcd.io/raft/v3"

	"github.com/vulcan-fs/vulcan/internal/base"
)

const (
	// A replica campaigns after electionTicks to electionTicks+electionJitterTicks
	// without a leader.
	electionTicks       = 12
	electionJitterTicks = 8
	// forgetLeaderTicks is the silence after which a replica grants votes. It is
	// below electionTicks because the ticks of two nodes are not in phase.
	forgetLeaderTicks = electionTicks - 2
	// maxBackoffShift limits how often lost elections double the timeout.
	maxBackoffShift = 3
)

// electionTimer replaces the raft library's timer, whose randomness cannot be
// seeded. Only leaders receive the library's Tick.
type electionTimer struct {
	elapsedTicks, timeoutTicks int
	// failureCount is the number of consecutive candidacies that timed out. The
	// backoff lets an election end when fdatasync outlasts the timeout.
	failureCount   int
	hasKnownLeader bool
}

func (r *replica) resetElectionTimer() {
	timeoutTicks := electionTicks + r.node.options.Random.IntN(electionJitterTicks+1)
	r.election.elapsedTicks = 0
	r.election.timeoutTicks = timeoutTicks << min(max(r.election.failureCount-1, 0), maxBackoffShift)
}

func (r *replica) tickElectionTimer() {
	r.election.elapsedTicks++
	if r.election.elapsedTicks >= forgetLeaderTicks && r.leaderID != 0 {
		assertSuccess(r.raft.ForgetLeader())
	}
	switch {
	case r.election.elapsedTicks >= r.election.timeoutTicks:
		if r.role == raft.StateCandidate {
			r.election.failureCount++
		}
		r.resetElectionTimer()
		r.campaign()
		r.announceToPeers()
	case r.isFirstCandidate():
		r.campaign()
	}
}

// isFirstCandidate reports whether the replica campaigns without a timeout: the
// preferred leader does, after a start, until it learns of an election. Its
// pre-votes do not disturb an existing leader.
func (r *replica) isFirstCandidate() bool {
	members := r.configuration.GetMembership().GetMembers()
	return !r.election.hasKnownLeader && r.role != raft.StateCandidate && r.election.failureCount == 0 &&
		r.election.elapsedTicks%2 == 1 && len(members) > 0 && base.NodeID(members[0].Node) == getNodeOf(r.id)
}

func (r *replica) campaign() {
	if r.floor.admitsCandidate(r.log.getLast()) {
		assertSuccess(r.raft.Campaign())
	}
}
