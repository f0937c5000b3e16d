package core

import (
	"go.etcd.io/raft/v3"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

const (
	// A replica campaigns after electionTicks to electionTicks+electionJitterTicks
	// without a leader.
	electionTicks       = 12
	electionJitterTicks = 8
	// forgetLeaderTicks is the time without a message after which a replica grants votes. It is
	// below electionTicks because the ticks of two nodes are not in phase.
	forgetLeaderTicks = electionTicks - 2
	// A replica that has missed suspicionTicks heartbeats writes to the leader,
	// to learn whether its process has ended.
	suspicionTicks = 3
	// Once it has, the next earlyElectionCount elections start after 1 to
	// earlyElectionTicks ticks.
	earlyElectionCount = 4
	earlyElectionTicks = 3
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
	// earlyCount is the number of early elections that remain.
	earlyCount int
	// impairedLeaderTicks is how long the replica has followed a leader that it knows to be impaired.
	impairedLeaderTicks int
}

func (r *replica) resetElectionTimer() {
	timeoutTicks := electionTicks + r.node.options.Random.IntN(electionJitterTicks+1)
	r.election.elapsedTicks = 0
	r.election.timeoutTicks = timeoutTicks << min(max(r.election.failureCount-1, 0), maxBackoffShift)
}

// ReportConnectionRefused tells the node that no process listens at address, so
// that the groups which were led there need not wait for a timeout. A wrong
// report is harmless: replicas that still hear the leader refuse pre-votes.
func (node *Node) ReportConnectionRefused(address string) {
	for r := range node.iterateReplicas {
		if r.processReady(); r.isParticipating() && r.leadership == nil && r.leaderID != 0 &&
			r.getAddress(r.leaderID) == address {
			assertSuccess(r.raft.ForgetLeader())
			r.processReady()
			r.election.earlyCount = earlyElectionCount
			r.scheduleEarlyElection()
			r.group.markDirty()
		}
	}
}

func (r *replica) scheduleEarlyElection() {
	r.election.earlyCount--
	r.election.elapsedTicks, r.election.timeoutTicks = 0, 1+r.node.options.Random.IntN(earlyElectionTicks)
}

func (r *replica) tickElectionTimer() {
	r.election.elapsedTicks++
	if r.election.elapsedTicks >= suspicionTicks && r.leaderID != 0 {
		r.announceTo(r.getAddress(r.leaderID))
	}
	if r.election.elapsedTicks >= forgetLeaderTicks && r.leaderID != 0 {
		assertSuccess(r.raft.ForgetLeader())
	}
	timeoutTicks := r.election.timeoutTicks
	if r.node.isReplicaImpaired(r.id) || r.node.isStopping {
		timeoutTicks *= impairedElectionFactor
	}
	switch {
	case r.election.elapsedTicks >= timeoutTicks:
		if r.role == raft.StateCandidate {
			r.election.failureCount++
		}
		// A vote, also for itself, gives the replica a full timeout again.
		if r.resetElectionTimer(); r.election.earlyCount > 0 {
			r.scheduleEarlyElection()
		}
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
		r.election.elapsedTicks%2 == 1 && len(members) > 0 && ids.NodeID(members[0].Node) == getNodeOf(r.id)
}

// outranksPreCandidate breaks the tie of two pre-votes that crossed, which would
// otherwise split the vote. It holds for half a timeout only, because this replica
// may be unable to reach a majority.
func (r *replica) outranksPreCandidate(preVote *multiraftpb.Message) bool {
	return r.role == raft.StatePreCandidate && 2*r.election.elapsedTicks < r.election.timeoutTicks &&
		r.id < preVote.From &&
		preVote.Term == r.hardState.term+1 && r.log.getLast() == logPosition{preVote.LogTerm, preVote.Index}
}

func (r *replica) canCampaign() bool {
	return !r.node.isStalled && r.admitsCandidate(r.log.getLast())
}

func (r *replica) campaign() {
	if r.canCampaign() {
		assertSuccess(r.raft.Campaign())
	}
}
