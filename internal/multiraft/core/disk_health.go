package core

import (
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

// SetFull tells the node whether its disk has only its reserve left.
func (node *Node) SetFull(isFull bool) { node.isFull = isFull }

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
	isStalled := node.getAppendTicks() >= appendStallTicks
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

// hasMajority reports whether isCounted holds for a majority of the voters.
func (r *replica) hasMajority(isCounted func(replicaID uint64) bool) bool {
	count := 0
	for _, peer := range r.configuration.Replicas {
		if !peer.IsLearner && isCounted(peer.Id) {
			count++
		}
	}
	return count > countVoters(r.configuration)/2
}

func (r *replica) isFull() bool { return r.leadership != nil && r.leadership.isFull }

// updateIsFull decides whether the group can grow. It can while a majority that
// responds has space: a full minority then costs no more than a dead one.
func (r *replica) updateIsFull() {
	l, hasFullVoter := r.leadership, false
	hasSpace := r.hasMajority(func(id uint64) bool {
		peer, isRunning := r.node.peerNodes[getNodeOf(id)]
		if id == r.id {
			peer.isFull, isRunning = r.node.isFull, true
		}
		hasFullVoter = hasFullVoter || peer.isFull
		return isRunning && !peer.isFull
	})
	l.isFull = hasFullVoter && !hasSpace
}

// transferFromStalledNode starts a transfer to the working voter with the longest log.
// Unlike continueTransfer it does not wait for proposals, which may never complete.
func (r *replica) transferFromStalledNode() {
	l := r.leadership
	isWorking := func(id uint64) bool {
		f := l.findFollower(id)
		return f != nil && !f.isLearner && f.isActive(r.node.tickCount) && !r.node.peerNodes[getNodeOf(id)].isStalled
	}
	if r.raft.BasicStatus().LeadTransferee != raft.None || !r.hasMajority(isWorking) {
		return
	}
	var targetID, targetIndex uint64
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if isWorking(id) && progress.Match >= targetIndex {
			targetID, targetIndex = id, progress.Match
		}
	})
	l.transfer = leaderTransfer{targetID: targetID, isStarted: true}
	r.raft.TransferLeader(targetID)
	r.processReady()
}
