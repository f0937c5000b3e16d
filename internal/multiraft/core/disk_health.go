package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// A leader whose disk hangs still sends heartbeats, so no follower would replace
// it. It transfers the leadership itself, if the others can commit without it.
// When all disks are slow, the leaders therefore stay.

const (
	// A node is stalled while a log append has run for appendStallTicks, or a job that
	// applies entries for applyStallTicks. Such a job also competes for processors.
	appendStallTicks = 20
	applyStallTicks  = 40
	// appendRefusalTicks is the age of a log append from which a follower ignores the
	// leader's appends, because their acknowledgements would accumulate in memory.
	appendRefusalTicks = 200
)

// ProbeDisk writes a log record unless one is being written, so that an idle node
// notices a failed or hung disk.
func (node *Node) ProbeDisk() {
	if node.writer.running.record == nil {
		node.writer.getPendingRecord()
	}
}

// Fullness says how much of its reserved space a disk has used.
type Fullness uint32

// The levels of Fullness, in ascending order.
const (
	NotFull Fullness = iota
	// Full means that only the space for finishing work and for deleting is left.
	Full
	// CriticallyFull means that only the space for deleting is left.
	CriticallyFull
)

// SetFullness tells the node how full its disk is.
func (node *Node) SetFullness(fullness Fullness) { node.fullness = fullness }

// SetOverdueRead tells the node whether a read of its database is overdue.
func (node *Node) SetOverdueRead(isOverdue bool) { node.hasOverdueRead = isOverdue }

// IsStalled reports whether disk I/O was overdue at the last tick.
func (node *Node) IsStalled() bool { return node.isStalled }

// getAppendTicks returns the age of the running log append, or 0.
func (node *Node) getAppendTicks() uint64 {
	if node.writer.running.record == nil {
		return 0
	}
	return node.tickCount - node.writer.startTick
}

func (node *Node) tickDiskHealth() {
	isStalled := node.hasOverdueRead || node.getAppendTicks() >= appendStallTicks
	for _, g := range node.sortedGroups {
		if g.job != nil && len(g.job.Commands) > 0 && node.tickCount-g.jobTick >= applyStallTicks {
			isStalled = true
		}
	}
	if isStalled && !node.isStalled {
		node.options.Logger.Warn("disk I/O is overdue; transferring the leaderships")
	} else if !isStalled && node.isStalled {
		node.options.Logger.Info("the overdue disk I/O has completed")
	}
	node.isStalled = isStalled
}

func (r *replica) getFullness() Fullness {
	if r.leadership == nil {
		return NotFull
	}
	return r.leadership.fullness
}

// updateFullness takes the fullness of the emptiest majority of the running voters.
// A full minority then costs no more than a dead one.
func (r *replica) updateFullness() {
	levels := append(make([]Fullness, 0, 8), r.node.fullness)
	for _, f := range r.leadership.followers {
		if peer, isRunning := r.node.peerNodes[getNodeOf(f.id)]; isRunning && !f.isLearner {
			levels = append(levels, peer.fullness)
		}
	}
	slices.Sort(levels)
	r.leadership.fullness = levels[min(countVoters(r.configuration)/2, len(levels)-1)]
	// Followers exchange no messages, so a new leader may not have heard from a running voter yet.
	if len(levels) < countVoters(r.configuration) && r.node.tickCount-r.leadership.startTick < discoveryIntervalTicks {
		r.leadership.fullness = min(r.leadership.fullness, r.node.fullness)
	}
}

// transferFromStalledNode starts a transfer to the working voter with the longest log.
func (r *replica) transferFromStalledNode() {
	l := r.leadership
	var targetID, targetIndex uint64
	workingCount := 0
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if !r.isWorkingVoter(l.findFollower(id)) {
			return
		}
		workingCount++
		if progress.Match >= targetIndex && !r.node.isReplicaImpaired(id) {
			targetID, targetIndex = id, progress.Match
		}
	})
	if workingCount > countVoters(r.configuration)/2 && targetID != 0 {
		r.transferAtOnce(targetID)
	}
}

// transferAtOnce, unlike continueTransfer, does not wait for proposals, which may never complete.
func (r *replica) transferAtOnce(targetID uint64) {
	if r.raft.BasicStatus().LeadTransferee == raft.None {
		r.leadership.transfer = leaderTransfer{targetID: targetID, isStarted: true}
		r.raft.TransferLeader(targetID)
		r.processReady()
	}
}

// isWorkingVoter accepts a nil follower.
func (r *replica) isWorkingVoter(f *follower) bool {
	return f != nil && !f.isLearner && f.isActive(r.node.tickCount) && !r.node.peerNodes[getNodeOf(f.id)].isStalled
}
