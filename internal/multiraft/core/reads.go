package core

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// N2: a linearizable read on any voter takes one round trip and no clock.
//
// A replica in term T starts a round for the reads that have arrived. The round
// needs, all from after its start:
//
//  1. A majority of the voters, this replica among them, whose terms are at most
//     T. No later leader had been elected when the reads arrived.
//  2. The commit index of the leader of T, once it has committed in T. That covers
//     every entry that was committed when the reads arrived.
//
// The majority is counted when that index is applied, so its configuration is at
// least the leader's. With three voters, a follower and the leader are a majority.
// The raft library's ReadIndex would cost a follower a second round trip.

const (
	// maxReadCount is the number of waiting reads at which a replica refuses
	// further ones as Overloaded.
	maxReadCount = 1 << 16
	// maxReadRoundCount is the number of unconfirmed rounds per replica. Further
	// reads share the next round.
	maxReadRoundCount = 2
	// followerReadTimeoutTicks is the age at which a follower fails a round, so
	// that its callers turn to the leader.
	followerReadTimeoutTicks = 4
)

// readQueue has the reads of one replica. They fail when its role, term or leader
// changes.
type readQueue struct {
	// A read moves from queued to rounds, or waits in unconfirmed. readCount counts all three.
	unconfirmed []unconfirmedRead
	queued      []Waiter
	rounds      []readRound
	readCount   int
	// lastRoundID starts at random, so that no confirmation from before a restart
	// matches a round.
	lastRoundID uint64
}

type readRound struct {
	id, startTick uint64
	waiters       []Waiter
	// index is the leader's commit index, or 0 until it is known.
	index uint64
	// confirmerIDs are the other replicas that have confirmed the term.
	confirmerIDs []uint64
}

// ReadIndex completes waiter when this node has applied every command that is
// committed now, and a majority has confirmed that it leads.
func (node *Node) ReadIndex(group ids.GroupID, waiter Waiter) {
	if r := node.getLeader(group, waiter); r != nil {
		r.queueRead(waiter)
	}
}

// ReadIndexOnVoter is ReadIndex for a leader or a follower.
func (node *Node) ReadIndexOnVoter(group ids.GroupID, waiter Waiter) {
	if r := node.getReplica(group); r != nil && r.isParticipating() && r.suspicion == notSuspected &&
		r.leaderID != 0 && r.isVoter(r.id) && !node.isStalled && !node.isReplicaImpaired(r.id) {
		r.queueRead(waiter)
	} else {
		node.ReadIndex(group, waiter)
	}
}

func (r *replica) isVoter(id uint64) bool {
	found := findReplica(r.configuration, id)
	return found != nil && !found.IsLearner
}

func (r *replica) queueRead(waiter Waiter) {
	if r.admitRead(waiter) {
		r.reads.queued = append(r.reads.queued, waiter)
	}
}

// admitRead counts a read, or fails waiter and reports false.
func (r *replica) admitRead(waiter Waiter) bool {
	q := &r.reads
	if q.readCount >= maxReadCount {
		waiter.Complete(nil, 0, fserr.New(fserr.Overloaded, "group %d has %d waiting reads", r.group.id, q.readCount))
		return false
	}
	q.readCount++
	r.group.markDirty()
	return true
}

// startReadRound requires that raft has no output, so that hardState is current.
func (r *replica) startReadRound() {
	q := &r.reads
	if len(q.queued) == 0 || r.installation != nil || r.leadership != nil && !r.isServing() {
		return
	}
	if oldest := len(q.rounds) - maxReadRoundCount; oldest >= 0 && !r.isConfirmed(&q.rounds[oldest]) {
		return
	}
	q.lastRoundID++
	q.rounds = append(q.rounds, readRound{
		id: q.lastRoundID, startTick: r.node.tickCount, waiters: q.queued, index: r.getReadableIndex(),
	})
	q.queued = nil
	r.sendReadQueries(r.isNeededForRead)
}

// getReadableIndex returns the commit index of a serving leader, and otherwise 0.
func (r *replica) getReadableIndex() uint64 {
	if !r.isServing() {
		return 0
	}
	return r.hardState.commit
}

// isNeededForRead selects a majority: for a leader, the voters that answered
// first in this tick. The next tick makes up for a wrong choice.
func (r *replica) isNeededForRead(id uint64) bool {
	neededCount := countVoters(r.configuration) / 2
	l := r.leadership
	if l == nil {
		return id == r.leaderID || neededCount > 1
	}
	f := l.findFollower(id)
	return l.responseCount < neededCount || f.responseTick == r.node.tickCount && f.responseRank < neededCount
}

// sendReadQueries asks the selected voters to confirm the last round.
func (r *replica) sendReadQueries(isSelected func(id uint64) bool) {
	for _, peer := range r.configuration.Replicas {
		if peer.Id != r.id && !peer.IsLearner && isSelected(peer.Id) {
			envelope := r.node.outbox.getItem(r.getAddress(peer.Id)).envelope
			envelope.ReadQueries = append(envelope.ReadQueries, &multiraftpb.ReadRound{
				Group: uint32(r.group.id), To: peer.Id, From: r.id, Term: r.hardState.term,
				RoundId: r.reads.lastRoundID,
			})
		}
	}
}

func (r *replica) answerReadQuery(address string, query *multiraftpb.ReadRound) {
	if r.group.isDirty {
		r.processReady()
	}
	if r.hardState.term > query.Term {
		return
	}
	confirmation := &multiraftpb.ReadRound{
		Group: query.Group, To: query.From, From: r.id, Term: query.Term, RoundId: query.RoundId,
	}
	if r.leadership != nil && r.hardState.term == query.Term {
		if observe := r.node.options.ObserveFollowerRead; observe != nil {
			observe(r.group.id)
		}
		confirmation.Commit = r.getReadableIndex()
		r.releaseAppendsForReads(r.leadership.findFollower(query.From))
	}
	envelope := r.node.outbox.getItem(address).envelope
	envelope.ReadConfirmations = append(envelope.ReadConfirmations, confirmation)
}

// receiveReadConfirmation counts a confirmation for its round and all earlier ones.
func (r *replica) receiveReadConfirmation(confirmation *multiraftpb.ReadRound) {
	rounds := r.reads.rounds
	for i := range slices.IndexFunc(rounds, func(round readRound) bool {
		return round.id == confirmation.RoundId
	}) + 1 {
		round := &rounds[i]
		if round.index == 0 {
			round.index = confirmation.Commit
		}
		if !slices.Contains(round.confirmerIDs, confirmation.From) {
			round.confirmerIDs = append(round.confirmerIDs, confirmation.From)
		}
		r.group.markDirty()
	}
}

func (r *replica) isConfirmed(round *readRound) bool {
	confirmedCount := 0
	for _, peer := range r.configuration.Replicas {
		if !peer.IsLearner && (peer.Id == r.id || slices.Contains(round.confirmerIDs, peer.Id)) {
			confirmedCount++
		}
	}
	return round.index != 0 && confirmedCount > countVoters(r.configuration)/2
}

func (r *replica) completeReads() {
	r.completeUnconfirmedReads()
	q := &r.reads
	for len(q.rounds) > 0 && q.rounds[0].index <= r.applied.index && r.isConfirmed(&q.rounds[0]) {
		for _, waiter := range q.rounds[0].waiters {
			waiter.Complete(nil, r.hardState.term, nil)
		}
		q.readCount -= len(q.rounds[0].waiters)
		q.rounds = slices.Delete(q.rounds, 0, 1)
		r.group.deletionTick = r.node.tickCount + readerGraceTicks
	}
}

// tickReads repeats the queries of an unconfirmed round, to all voters. A leader
// needs no timeout, because it steps down when it has no majority.
func (r *replica) tickReads() {
	switch rounds := r.reads.rounds; {
	case r.installation != nil, len(rounds) > 0 && r.leadership == nil &&
		r.node.tickCount-rounds[0].startTick >= followerReadTimeoutTicks:
		r.failReads()
	case len(rounds) > 0 && !r.isConfirmed(&rounds[len(rounds)-1]):
		r.sendReadQueries(func(uint64) bool { return true })
	}
}

func (r *replica) failReads() {
	q := &r.reads
	if q.readCount == 0 {
		return
	}
	notLeader := r.newNotLeaderError()
	for _, round := range append(q.rounds, readRound{waiters: q.queued}) {
		for _, waiter := range round.waiters {
			waiter.Complete(nil, 0, notLeader)
		}
	}
	for _, read := range q.unconfirmed {
		read.waiter.Complete(nil, 0, notLeader)
	}
	*q = readQueue{lastRoundID: q.lastRoundID}
}
