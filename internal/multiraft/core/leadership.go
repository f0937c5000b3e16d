package core

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

const (
	// responseTimeoutTicks is the time without a response after which a follower is inactive.
	responseTimeoutTicks = 6
	// stableTicks is how long the preferred leader must keep up before it gets
	// the leadership, so that a node that keeps failing does not.
	stableTicks = 40
	// minTermTicks is how long a member leads before it yields to the preferred
	// leader. A term first waits for the expiry of the leases of its predecessor, for up to 8 s, so with
	// shorter terms one unstable node would delay every change that waits for that.
	minTermTicks = 240
)

// leadership is the state of a leader during one term.
type leadership struct {
	term, startTick uint64

	// A proposal moves from queued or queuedChanges to uncommitted, and then to
	// the applier. uncommittedBytes counts the data of these three.
	queued, queuedChanges, uncommitted []*proposal
	uncommittedBytes                   int
	// changeIndex is the index of the last proposed configuration change.
	changeIndex uint64

	// followers has the other replicas of the configuration.
	followers []*follower
	// responseCount is the number of voters that have responded in this tick.
	responseCount int
	// previousCommit is the commit index at the previous tick.
	previousCommit uint64
	// announcements has the last announced replica id of each member.
	announcements map[ids.NodeID]uint64
	transfer      leaderTransfer
	fullness      Fullness
	// unacknowledged has the proposals that this node's own log is writing.
	unacknowledged sentAppends
}

type follower struct {
	id        uint64
	isLearner bool
	// responseTick is the tick of the last response, or 0. responseRank is the
	// number of voters that responded earlier in that tick.
	responseTick uint64
	responseRank int
	// caughtUpTicks counts the consecutive ticks at which the follower was
	// active and had everything that was committed a tick earlier.
	caughtUpTicks int
	// deferredAppend is an empty append that waits for the next tick or read.
	deferredAppend *raftpb.Message
	// While isBatched is set, appends with entries wait in heldAppends.
	isBatched   bool
	heldAppends []*raftpb.Message
	// readTick is the tick of the last read query.
	readTick       uint64
	unacknowledged sentAppends
}

type leaderTransfer struct {
	// targetID is 0 if no transfer runs.
	targetID     uint64
	isStarted    bool
	elapsedTicks int
}

// isServing reports whether the replica leads and has applied an entry of its
// own term, and therefore every committed entry of earlier terms.
func (r *replica) isServing() bool {
	return r.leadership != nil && r.applied.term == r.leadership.term
}

func (r *replica) beginLeadership() {
	r.logger.Info("became the leader", "term", r.hardState.term)
	r.leadership = &leadership{
		term: r.hardState.term, startTick: r.node.tickCount, announcements: map[ids.NodeID]uint64{},
	}
	r.updateFollowers()
	r.updateFullness()
}

func (r *replica) endLeadership() {
	l := r.leadership
	r.logger.Info("is no longer the leader", "term", l.term)
	r.leadership = nil
	r.group.deletionTick = r.node.tickCount + readerGraceTicks
	r.resetElectionTimer()
	failProposals(l.uncommitted, r.newUnknownOutcomeError())
	failProposals(slices.Concat(l.queued, l.queuedChanges), r.newNotLeaderError())
	r.failReads()
}

// updateFollowers makes followers match the configuration.
func (r *replica) updateFollowers() {
	l := r.leadership
	var followers []*follower
	for _, peer := range r.configuration.Replicas {
		if peer.Id == r.id {
			continue
		}
		f := l.findFollower(peer.Id)
		if f == nil {
			f = &follower{id: peer.Id}
		}
		f.isLearner = peer.IsLearner
		followers = append(followers, f)
	}
	l.followers = followers
}

func (l *leadership) findFollower(id uint64) *follower {
	for _, f := range l.followers {
		if f.id == id {
			return f
		}
	}
	return nil
}

// recordResponse records that the follower id responded at tickCount. It does not count an impaired voter, so
// that no read round depends on it alone.
func (l *leadership) recordResponse(id, tickCount uint64, isImpaired bool) {
	if f := l.findFollower(id); f != nil && f.responseTick != tickCount {
		f.responseTick, f.responseRank = tickCount, l.responseCount
		if !f.isLearner && !isImpaired {
			l.responseCount++
		}
	}
}

func (f *follower) isActive(tickCount uint64) bool {
	return f.responseTick != 0 && tickCount-f.responseTick <= responseTimeoutTicks
}

// deferAppend reports whether a leader's message is an append that can wait, and keeps it.
// An empty one carries only the commit index, as the next append will.
func (r *replica) deferAppend(message *raftpb.Message) bool {
	f := r.leadership.findFollower(message.GetTo())
	if f == nil || message.GetType() != raftpb.MsgApp {
		return false
	}
	f.deferredAppend = nil
	if len(message.Entries) == 0 {
		f.deferredAppend = message
	}
	return f.deferredAppend != nil || f.holdAppend(message)
}

func (r *replica) releaseDeferredAppend(f *follower) {
	r.releaseHeldAppends(f)
	if f.deferredAppend != nil {
		r.releaseMessage(f.deferredAppend)
		f.deferredAppend = nil
	}
}

func (r *replica) tickLeader() {
	l := r.leadership
	for _, f := range l.followers {
		r.releaseDeferredAppend(f)
	}
	l.responseCount = 0
	isTimeoutTick := r.isTimeoutTick()
	if isTimeoutTick {
		r.raft.Tick()
	} else {
		// The library accepts a local message only from one of its storage threads.
		r.step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
	}
	r.processReady()
	if r.leadership != nil && r.node.isStalled {
		r.transferFromStalledNode()
	} else if r.leadership != nil && r.node.isReplicaImpaired(r.id) {
		r.transferFromImpairedNode()
	}
	if !r.isServing() {
		return
	}
	r.updateFullness()
	r.updateCaughtUpTicks()
	if l.transfer.targetID != 0 {
		if isTimeoutTick {
			r.tickTransfer()
		}
		return
	}
	r.inviteMembers()
	if r.canChangeConfiguration() && len(l.queuedChanges) == 0 && !r.reconcileConfiguration() {
		successor, prepareTransfer := r.chooseSuccessor(), r.node.options.PrepareTransfer
		if successor != 0 && (prepareTransfer == nil || prepareTransfer(r.group.id)) {
			l.transfer.targetID = successor
		}
	}
}

func (r *replica) updateCaughtUpTicks() {
	l := r.leadership
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if f := l.findFollower(id); f != nil {
			f.caughtUpTicks++
			if !f.isActive(r.node.tickCount) || progress.Match == 0 || progress.Match < l.previousCommit {
				f.caughtUpTicks = 0
			}
		}
	})
	l.previousCommit = r.hardState.commit
}

// getCatchUpIndex returns the highest index that no active follower needs.
func (r *replica) getCatchUpIndex() uint64 {
	index := uint64(math.MaxUint64)
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if f := r.leadership.findFollower(id); f != nil && f.isActive(r.node.tickCount) {
			index = min(index, max(progress.Match, progress.PendingSnapshot))
		}
	})
	return index
}

// chooseSuccessor returns the replica that should lead instead of this one, or
// 0: the preferred leader, or any member if this node is not one. A leader needs space for
// the marks of GC, so a member leaves the group to one with an emptier disk, and to none with a fuller one.
func (r *replica) chooseSuccessor() uint64 {
	if r.node.isStopping {
		return r.chooseHandoverTarget()
	}
	isMember := findMember(r.configuration, getNodeOf(r.id)) != nil
	isTermTooShort := r.node.tickCount-r.leadership.startTick < minTermTicks && !r.node.isReplicaSlow(r.id)
	if isMember && (isTermTooShort || slices.Contains(r.node.options.StickyGroups, r.group.id)) {
		return 0
	}
	for index, member := range r.configuration.Membership.Members {
		fullness := r.node.peerNodes[ids.NodeID(member.Node)].fullness
		if isMember && (fullness > r.node.fullness || fullness == r.node.fullness && index > 0) {
			continue
		}
		for _, f := range r.listRemainingVoters() {
			if getNodeOf(f.id) == ids.NodeID(member.Node) && f.caughtUpTicks >= stableTicks &&
				!r.node.isReplicaImpaired(f.id) && (!isMember || !r.node.isReplicaSlow(f.id)) {
				return f.id
			}
		}
	}
	return 0
}

// continueTransfer starts the transfer once no proposal would be left with an
// unknown outcome. New proposals wait until the transfer ends.
func (r *replica) continueTransfer() {
	if l := r.leadership; !l.transfer.isStarted && len(l.uncommitted) == 0 {
		l.transfer.isStarted, l.transfer.elapsedTicks = true, 0
		r.raft.TransferLeader(l.transfer.targetID)
	}
}

// tickTransfer aborts a transfer at the time when the raft library does.
func (r *replica) tickTransfer() {
	l := r.leadership
	if l.transfer.elapsedTicks++; l.transfer.elapsedTicks >= electionTicks {
		if f := l.findFollower(l.transfer.targetID); f != nil {
			f.caughtUpTicks = 0
		}
		l.transfer = leaderTransfer{}
	}
}
