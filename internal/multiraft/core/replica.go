package core

import (
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

const (
	maxMessageBytes     = 1 << 20
	maxInflightMessages = 1024
	maxInflightBytes    = 16 << 20
	// maxApplyingBytes bounds the committed entries that wait for or are in a job.
	maxApplyingBytes = 4 << 20
	// maxUnappliedEntryCount is the backlog at which a follower takes no more
	// entries.
	maxUnappliedEntryCount = 1 << 18
	maxContactCount        = 8
)

type contact struct {
	id      uint64
	address string
}

type hardState struct {
	term, vote, commit uint64
}

// replica is this node's participant in one group.
//
// The raft library runs with asynchronous storage writes, and is told immediately
// that appended entries are stable, which for it only means readable from
// raftStorage. Durability is enforced by holding back the other responses.
type replica struct {
	node   *Node
	group  *group
	id     uint64
	raft   *raft.RawNode
	logger *slog.Logger

	// log.base.index <= applied.index <= hardState.commit <= log.getLast().index
	log       *memoryLog
	hardState hardState
	applied   logPosition
	// checkpointIndex is applied.index as of the last segment switch.
	checkpointIndex uint64
	// configuration includes every change that raft has reported as committed.
	// It is replaced, never modified.
	configuration *multiraftpb.Configuration
	// configurationTick is the time of its last change.
	configurationTick uint64

	role     raft.StateType
	leaderID uint64
	// leaderLossTick is the time at which leaderID last became 0.
	leaderLossTick uint64
	// contacts are the last leaders and candidates that this replica heard from,
	// the latest last. They may be newer than its configuration.
	contacts []contact
	// leadership is nil unless role is raft.StateLeader.
	leadership *leadership
	election   electionTimer
	applier    applier
	reads      readQueue
	// installation is the snapshot that is replacing the state, or nil.
	installation *pendingSnapshot

	verification
	// creationID lets peers show that the replica is newer than a rollback. It is 0 for an initial replica.
	creationID uint64
}

func newReplica(g *group, id uint64, state hardState, log *memoryLog, applied statestore.AppliedState) *replica {
	r := &replica{
		node: g.node, group: g, id: id, log: log, hardState: state,
		logger:        g.node.options.Logger.With("group", g.id, "replica", fmt.Sprintf("%x", id)),
		applied:       logPosition{applied.Term, applied.Index},
		configuration: applied.Configuration,
		reads:         readQueue{lastRoundID: g.node.generateID()},
	}
	if r.configuration == nil {
		r.configuration = new(multiraftpb.Configuration)
	}
	var err error
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        id,
		ElectionTick:              electionTicks,
		HeartbeatTick:             1,
		Storage:                   (*raftStorage)(r),
		Applied:                   applied.Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{r.logger},
	})
	assertSuccess(err)
	r.resetElectionTimer()
	g.markDirty()
	return r
}

// close fails the requests of a replica that takes no further input.
func (r *replica) close() {
	if r.leadership != nil {
		r.endLeadership()
	}
	r.failReads()
	failProposals(r.applier.proposals, r.newUnknownOutcomeError())
	if job := r.group.job; r.installation != nil && (job == nil || job.Snapshot != r.installation.snapshot) {
		r.installation.snapshot.Discard()
	}
}

// isParticipating reports whether the replica processes messages and time.
func (r *replica) isParticipating() bool { return r.isVerified && r.installation == nil }

func (r *replica) tick() {
	r.applier.isDue = true
	// Inputs since the last output may have changed the role.
	r.processReady()
	r.tickVerification()
	r.tickReads()
	if !r.isParticipating() {
		return
	}
	if r.leadership != nil {
		r.tickLeader()
		return
	}
	if r.isTimeoutTick() {
		r.tickElectionTimer()
	}
	r.tickTakeover()
}

// step passes a message to raft, which refuses only responses from replicas
// that are no longer in the group.
func (r *replica) step(message *raftpb.Message) {
	r.recordAcknowledgement(message)
	_ = r.raft.Step(message)
	r.group.markDirty()
}

func (r *replica) receiveMessage(address string, message *multiraftpb.Message) {
	if !isWellFormed(message) || !r.admitsMessage(message) {
		return
	}
	switch messageType := raftpb.MessageType(message.Type); messageType {
	case raftpb.MsgHeartbeat, raftpb.MsgApp:
		r.recordContact(message.From, address)
		if message.Term >= r.hardState.term {
			r.election.elapsedTicks = 0
		}
		if messageType == raftpb.MsgHeartbeat && !r.checkAcknowledgedIndex(message) {
			return
		}
		if messageType == raftpb.MsgApp && (r.node.getAppendTicks() >= appendRefusalTicks ||
			!r.checkLeaderLog(message, message.Entries, message.Commit)) {
			return
		}
		if len(message.Entries) > 0 &&
			(r.node.writer.isBacklogged() || r.hardState.commit-r.applied.index > maxUnappliedEntryCount) {
			return
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		r.recordContact(message.From, address)
		if messageType == raftpb.MsgPreVote && r.outranksPreCandidate(message) {
			return
		}
	case raftpb.MsgHeartbeatResp, raftpb.MsgAppResp:
		if r.leadership != nil {
			r.leadership.recordResponse(message.From, r.node.tickCount, r.node.isReplicaImpaired(message.From))
		}
	}
	r.step(decodeMessage(message))
}

func (r *replica) processOutputs() {
	r.processReady()
	if r.isServing() {
		r.submitProposals()
		r.processReady()
	}
	r.startReadRound()
	r.completeReads()
}

func (r *replica) processReady() {
	for r.installation == nil && r.raft.HasReady() {
		ready := r.raft.Ready()
		if ready.Snapshot != nil {
			r.installation = &pendingSnapshot{ready: ready}
			return
		}
		r.handleReady(&ready, false)
	}
}

func (r *replica) handleReady(ready *raft.Ready, discardsLog bool) {
	previous := r.hardState
	if ready.HardState != nil {
		r.hardState = hardState{ready.GetTerm(), ready.GetVote(), ready.GetCommit()}
	}
	if ready.SoftState != nil || r.hardState.term != previous.term {
		r.updateRole(ready.SoftState)
	}
	if r.hardState.vote != 0 && (r.hardState.vote != previous.vote || r.hardState.term != previous.term) {
		r.resetElectionTimer()
	}
	// A change of only the commit index is written with the next entries.
	if ready.MustSync || discardsLog {
		entries := encodeEntries(ready.Entries)
		r.log.appendEntries(entries)
		r.logUpdate(entries, discardsLog)
	}
	for _, message := range ready.Messages {
		r.routeMessage(message)
	}
}

func (r *replica) updateRole(state *raft.SoftState) {
	if state != nil {
		if r.leaderID != 0 && state.Lead == 0 {
			r.leaderLossTick = r.node.tickCount
		}
		r.role, r.leaderID = state.RaftState, state.Lead
	}
	if r.leadership != nil && (r.role != raft.StateLeader || r.leadership.term != r.hardState.term) {
		r.endLeadership()
	}
	r.failReads()
	if r.leadership == nil && r.role == raft.StateLeader {
		r.beginLeadership()
	}
	if r.leaderID != 0 {
		r.election = electionTimer{hasKnownLeader: true}
		r.resetElectionTimer()
	}
}

// logUpdate adds the hard state and entries to the next log record.
func (r *replica) logUpdate(entries []*multiraftpb.Entry, discardsLog bool) {
	r.node.writer.addUpdate(&multiraftpb.ReplicaUpdate{
		Group: uint32(r.group.id), ReplicaId: r.id, Entries: entries, DiscardsLog: discardsLog,
		IsCopied: r.suspicion != notSuspected, MayBeTorn: r.suspicion == suspectedTorn,
		Term: r.hardState.term, Vote: r.hardState.vote, Commit: r.hardState.commit, CreationId: r.creationID,
	})
}

func (r *replica) routeMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageAppend:
		for _, response := range message.Responses {
			if response.GetType() == raftpb.MsgStorageAppendResp {
				_ = r.raft.Step(response)
			} else {
				r.node.writer.addContinuation(continuation{replica: r, message: response})
			}
		}
	case raftpb.MsgStorageApply:
		r.enqueueCommitted(message.Entries)
	case raftpb.MsgVote:
		// A candidate could otherwise win, crash, and lead the same term again.
		r.node.writer.addContinuation(continuation{replica: r, message: message})
	case raftpb.MsgSnap:
		r.startSnapshotTransfer(message)
	default:
		if r.leadership == nil || !r.deferAppend(message) {
			r.releaseMessage(message)
		}
	}
}

func (r *replica) releaseMessage(message *raftpb.Message) {
	if message.GetTo() == r.id {
		r.step(message)
		return
	}
	if r.leadership != nil {
		r.recordSentMessage(message)
	}
	r.node.outbox.addMessage(r.getAddress(message.GetTo()), encodeMessage(r.group.id, message))
}

// getAddress returns the address of a replica, or "" if it is unknown.
func (r *replica) getAddress(id uint64) string {
	if peer, isKnown := r.node.peerNodes[getNodeOf(id)]; isKnown {
		return peer.address
	}
	if id == r.id {
		return r.node.options.Address
	}
	for _, known := range r.contacts {
		if known.id == id {
			return known.address
		}
	}
	return findReplica(r.configuration, id).GetAddress()
}

func (r *replica) recordContact(id uint64, address string) {
	r.contacts = slices.DeleteFunc(r.contacts, func(known contact) bool { return known.id == id })
	if len(r.contacts) == maxContactCount {
		r.contacts = slices.Delete(r.contacts, 0, 1)
	}
	r.contacts = append(r.contacts, contact{id, address})
}
