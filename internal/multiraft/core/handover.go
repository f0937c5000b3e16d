package core

// BeginHandover makes the node transfer its leaderships, because it is about to stop. Its peers transfer none to it.
func (node *Node) BeginHandover() { node.isStopping = true }

// IsHandoverComplete reports whether the node leads no group that could continue without it.
func (node *Node) IsHandoverComplete() bool {
	for r := range node.iterateReplicas {
		if r.leadership != nil && len(r.listRemainingVoters()) > countVoters(r.configuration)/2 {
			return false
		}
	}
	return true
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
