package core

import (
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// An impaired node runs and votes, but serves its callers badly. The driver says which
// nodes are impaired. Such a node transfers its leaderships, campaigns late, and serves
// no follower read. It still leads a group that no other node can, so that a wrong or
// outdated list costs neither safety nor availability.

const (
	// A leader may be unable to learn that it is impaired, or to complete a transfer. The
	// first unimpaired voter then campaigns after takeoverTicks, the second after twice that.
	takeoverTicks = 10
	// impairedElectionFactor multiplies the election timeout of an impaired node, and a slow node's takeover delay.
	impairedElectionFactor = 3
)

// SetImpairedNodes replaces the list of impaired nodes, which the node retains.
func (node *Node) SetImpairedNodes(nodeIDs []ids.NodeID) { node.impairedNodes = nodeIDs }

// SetSlowNodes replaces the list of nodes that keep their leaderships but should get no more. The node retains it.
func (node *Node) SetSlowNodes(nodeIDs []ids.NodeID) { node.slowNodes = nodeIDs }

func (node *Node) isReplicaSlow(replicaID uint64) bool {
	return slices.Contains(node.slowNodes, getNodeOf(replicaID))
}

func (node *Node) isReplicaImpaired(replicaID uint64) bool {
	return slices.Contains(node.impairedNodes, getNodeOf(replicaID))
}

// transferFromImpairedNode chooses at random among the voters that keep up, so that
// the node's groups spread. A slow voter is the last choice.
func (r *replica) transferFromImpairedNode() {
	var targetIDs []uint64
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		l := r.leadership
		if r.isWorkingVoter(l.findFollower(id)) && !r.node.isReplicaImpaired(id) && progress.Match >= l.previousCommit {
			targetIDs = append(targetIDs, id)
		}
	})
	if fastIDs := slices.DeleteFunc(slices.Clone(targetIDs), r.node.isReplicaSlow); len(fastIDs) > 0 {
		targetIDs = fastIDs
	}
	if len(targetIDs) > 0 {
		r.transferAtOnce(targetIDs[r.node.options.Random.IntN(len(targetIDs))])
	}
}

// getTakeoverRank orders the voters alike on all nodes, and differently in each group.
func (r *replica) getTakeoverRank(replicaID uint64) uint64 {
	return rand.NewPCG(uint64(r.group.id), replicaID).Uint64()
}

// tickTakeover replaces an impaired leader, at most once in its term.
func (r *replica) tickTakeover() {
	node := r.node
	if !node.isReplicaImpaired(r.leaderID) || node.isReplicaImpaired(r.id) || !r.isVoter(r.id) || !r.canCampaign() {
		r.election.impairedLeaderTicks = 0
		return
	}
	if node.isReplicaSlow(r.id) && node.tickCount%impairedElectionFactor != 0 {
		return
	}
	delayTicks := takeoverTicks
	for _, peer := range r.configuration.Replicas {
		if r.getTakeoverRank(peer.Id) < r.getTakeoverRank(r.id) && !peer.IsLearner && !node.isReplicaImpaired(peer.Id) {
			delayTicks += takeoverTicks
		}
	}
	if r.election.impairedLeaderTicks++; r.election.impairedLeaderTicks == delayTicks && r.canReachMajority() {
		r.logger.Warn("replacing an impaired leader", "leader", getNodeOf(r.leaderID))
		// As in a transfer, the voters grant this campaign although they hear a leader.
		// No read depends on their refusal (N2).
		r.step(&raftpb.Message{
			Type: raftpb.MsgTimeoutNow.Enum(), From: new(r.leaderID), To: new(r.id), Term: new(r.hardState.term),
		})
	}
	// Followers do not talk to each other, so canReachMajority needs answers to probes.
	if r.election.impairedLeaderTicks == delayTicks-takeoverTicks+1 {
		for _, peer := range r.configuration.Replicas {
			if peer.Id != r.id {
				node.sendProbe(r.getAddress(peer.Id))
			}
		}
	}
}

// canReachMajority replaces the pre-vote that a takeover skips: a replica that cannot win must not end the
// term of a leader that works.
func (r *replica) canReachMajority() bool {
	heardCount := 0
	for _, peer := range r.configuration.Replicas {
		if _, isKnownPeer := r.node.peerNodes[getNodeOf(peer.Id)]; !peer.IsLearner && (isKnownPeer || peer.Id == r.id) {
			heardCount++
		}
	}
	return heardCount > countVoters(r.configuration)/2
}
