package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// N6: a replica must not help to elect a log that lacks an entry which it once acknowledged.
//
//  1. After every start, a replica sends no Raft message until the other voters have answered a
//     probe, or for verificationTicks. Until it has caught up with a leader, it votes only for a
//     log that is as new as that of each voter that answers: its floor.
//  2. With any evidence of a loss (rollback.go) there is no timeout. The replica waits for
//     witnesses that intersect every majority, and its floor stays if they time out.
//  3. Without such evidence and without witnesses it votes, because a rollback of a whole machine
//     looks like a restart. It keeps asking, and GC waits meanwhile. conflict.go detects the loss.

const (
	verificationTicks = electionTicks
	// maxTermJitter keeps the results of drawDistantTerm apart if a wall clock has gone back.
	maxTermJitter = 1 << 16
)

// suspicion is the evidence that a replica lacks entries or votes of its past.
type suspicion int

const (
	notSuspected suspicion = iota
	// suspectedTorn is an invalid last record. Usually a power loss tore it before it was acknowledged.
	suspectedTorn
	// suspectedOld is a directory that is a copy, or is known to be out of date.
	suspectedOld
)

// verification is what a replica has learned about its own log since its start.
type verification struct {
	// suspicion is logged, and ends when the replica has caught up.
	suspicion suspicion
	// isVerified is true once the replica may send Raft messages.
	isVerified bool
	// isTrusted is true if a later report that the disk was out of date cannot
	// concern this replica: it is new, or was verified as an old one.
	isTrusted bool
	// hasWitnesses is true once no absent or conflicting voter can hold commits that the others lack.
	// hasVotedUnwitnessed is true if the replica was verified before that.
	hasWitnesses, hasVotedUnwitnessed bool
	// floor is nil once the replica has caught up.
	floor *logPosition
	// conflictingLeaderID, unless it is 0, has replaced entries that this replica has committed.
	conflictingLeaderID uint64
	// lostReplicaIDs are the voters that an operator has declared lost.
	lostReplicaIDs []uint64
	// firstProbeTick and probeTick are the first and last tick with probes.
	firstProbeTick, probeTick uint64
}

func (v *verification) admitsCandidate(last logPosition) bool {
	return v.floor == nil || !last.isBefore(*v.floor)
}

func (v *verification) admitsMessage(message *multiraftpb.Message) bool {
	messageType := raftpb.MessageType(message.Type)
	return messageType != raftpb.MsgVote && messageType != raftpb.MsgPreVote ||
		v.admitsCandidate(logPosition{message.LogTerm, message.Index})
}

func (r *replica) tickVerification() {
	if r.isVerified && r.floor != nil && r.leaderID != 0 && r.admitsCandidate(r.log.getLast()) {
		// The log has reached the floor, in a term whose election is over.
		if r.floor = nil; r.suspicion != notSuspected {
			r.suspicion = notSuspected
			r.logUpdate(nil, false)
		}
	}
	if r.hasWitnesses && r.floor == nil && r.leaderID != 0 {
		r.lostReplicaIDs = nil // A later wait needs its own declaration.
	}
	isProbeTick := r.node.tickCount%verificationTicks == 0
	if !r.isVerified && isProbeTick {
		r.announceToPeers()
	}
	if !r.isVerified || isProbeTick && (r.needsReplies() || r.leaderID == 0) {
		r.verify()
	}
}

func (v *verification) needsReplies() bool { return v.floor != nil || !v.hasWitnesses }

// verify probes the other voters, and acts on their replies so far.
func (r *replica) verify() {
	if r.processReady(); r.installation != nil || !r.isVerified && r.applied.index < r.hardState.commit {
		return // The configuration is not current yet.
	}
	if r.suspicion != notSuspected && r.configuration.Membership == nil {
		r.group.deleteReplica(false)
		return
	}
	survey := r.surveyVoters()
	r.probeVoters(survey)
	switch {
	case r.conflictingLeaderID != 0:
		if findReplica(&multiraftpb.Configuration{Replicas: survey.erased}, r.conflictingLeaderID) != nil {
			r.conflictingLeaderID = 0
		}
	case r.suspicion == notSuspected:
		r.verifyUnsuspected(survey)
	case !survey.coversLoss(r.suspicion):
	case !r.isVerified:
		r.isVerified, r.isTrusted, r.floor = true, r.suspicion == suspectedOld, &survey.newestLog
		r.hasWitnesses = len(survey.conflicting) == 0 && !r.hasVotedUnwitnessed
		// A leader counts on the lost acknowledgements until its term ends, and
		// a candidate of the next term may hold a lost vote.
		term := survey.term + 2
		if len(survey.lost) > 0 && !survey.hasIntactWitnesses() {
			term = r.drawTermAfterLoss(survey)
		}
		r.enterTerm(term)
	case survey.newestLog.isBefore(*r.floor):
		r.floor = &survey.newestLog
	}
}

func (r *replica) verifyUnsuspected(survey *voterSurvey) {
	// The floor of a silent voter expires, or an intact majority would wait for its uncommitted entries.
	if r.floor != nil {
		r.floor = &survey.newestLog
	}
	r.hasWitnesses = r.hasWitnesses || survey.rulesOutRollback()
	if r.isVerified || len(survey.silent) > 0 && r.node.tickCount-r.firstProbeTick < verificationTicks {
		return
	}
	r.isVerified, r.hasVotedUnwitnessed = true, !r.hasWitnesses
	if !r.hasWitnesses && !survey.hasLeader {
		// After a rollback, different entries with one term and index would hide the conflict.
		r.enterTerm(r.node.drawDistantTerm(survey.term))
	} else if survey.term > r.hardState.term {
		r.enterTerm(survey.term) // A deposed leader must find no follower here.
	}
}

// drawDistantTerm returns a term above term and, unless the wall clock is wrong, above those of a lost history.
func (node *Node) drawDistantTerm(term uint64) uint64 {
	clockTerm := GetGeneration(term)*generationTermCount + node.options.StartTimeMicroseconds%generationTermCount
	return max(term+2, clockTerm) + node.options.Random.Uint64N(maxTermJitter)
}

func (r *replica) probeVoters(survey *voterSurvey) {
	node := r.node
	if r.probeTick == node.tickCount {
		return
	}
	if r.probeTick = node.tickCount; r.firstProbeTick == 0 {
		r.firstProbeTick = node.tickCount
	}
	probed := survey.silent
	if node.tickCount%verificationTicks == 0 {
		probed = survey.peers
	}
	for _, peer := range probed {
		node.sendProbe(peer.Address)
		// Only voters that this replica has never known may be left to tell it of its removal.
		if !survey.isVoter {
			r.announceTo(peer.Address)
		}
	}
	if !survey.lacksMajority() {
		return
	}
	for _, address := range node.listRunningNodes() {
		if node.tickCount%verificationTicks == 0 || node.getRecentReply(address) == nil {
			node.sendProbe(address)
		}
	}
}

// enterTerm makes the replica a follower without a leader in a later term.
func (r *replica) enterTerm(term uint64) {
	// No replica answers a request for a read index unless it leads or knows the leader.
	r.step(&raftpb.Message{Type: raftpb.MsgReadIndex.Enum(), From: &r.id, To: &r.id, Term: &term})
	r.processReady()
}

// suspend makes the replica ignore Raft messages until it is verified again.
func (r *replica) suspend() {
	if r.processReady(); r.installation == nil && (r.role != raft.StateFollower || r.leaderID != 0) {
		r.enterTerm(r.hardState.term + 1)
	}
	r.isVerified, r.floor = false, new(logPosition)
	r.group.markDirty()
}

// suspectRollback suspends a replica that has lost part of its past. It keeps its
// log, which may be needed for a majority.
func (r *replica) suspectRollback() {
	r.suspend()
	r.suspicion, r.isTrusted, r.hasWitnesses = suspectedOld, false, false
	r.logUpdate(nil, false)
}

// checkAcknowledgedIndex reports false if a heartbeat shows that the replica once
// acknowledged an entry that it lacks.
func (r *replica) checkAcknowledgedIndex(heartbeat *multiraftpb.Message) bool {
	if heartbeat.Commit <= r.log.getLast().index {
		return true
	}
	if r.processReady(); heartbeat.Commit <= r.log.getLast().index || heartbeat.Term < r.hardState.term {
		return true
	}
	r.logger.Warn("the log lacks acknowledged entries; the replica waits until its peers verify it",
		"acknowledged_index", heartbeat.Commit)
	r.suspectRollback()
	return false
}
