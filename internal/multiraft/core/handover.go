package core

// peerStartTicks is how long a stopping leader waits for an unresponsive voter that its group would need.
// In a rolling restart, that voter's process has just started.
const peerStartTicks = 60

// BeginHandover makes the node transfer its leaderships, because it is about to stop. Its peers transfer none to it.
func (node *Node) BeginHandover() { node.isStopping, node.handoverTick = true, node.tickCount }

// IsHandoverComplete reports whether the node leads no group that could continue without it.
func (node *Node) IsHandoverComplete() bool {
	for r := range node.iterateReplicas {
		if r.leadership != nil && r.mayHaveRemainingMajority() {
			return false
		}
	}
	// The envelopes of the next ticks tell the peers not to wait for this node.
	return node.isStopping && node.tickCount > node.handoverTick+1
}

func (r *replica) mayHaveRemainingMajority() bool {
	voterCount, waitsForStart := 0, r.node.tickCount < r.node.handoverTick+peerStartTicks
	for _, f := range r.leadership.followers {
		if !f.isLearner && !r.node.peerNodes[getNodeOf(f.id)].isStopping && (waitsForStart || r.isWorkingVoter(f)) {
			voterCount++
		}
	}
	return voterCount > countVoters(r.configuration)/2
}

// listRemainingVoters returns the followers that vote, respond and are not stopping.
func (r *replica) listRemainingVoters() (voters []*follower) {
	for _, f := range r.leadership.followers {
		if r.isWorkingVoter(f) && !r.node.peerNodes[getNodeOf(f.id)].isStopping {
			voters = append(voters, f)
		}
	}
	return voters
}

// chooseHandoverTarget returns a remaining voter that has caught up, or 0. The rank spreads the node's groups.
func (r *replica) chooseHandoverTarget() (targetID uint64) {
	for _, f := range r.listRemainingVoters() {
		if f.caughtUpTicks > 0 && !r.node.isReplicaImpaired(f.id) &&
			(targetID == 0 || r.getTakeoverRank(f.id) < r.getTakeoverRank(targetID)) {
			targetID = f.id
		}
	}
	return targetID
}
