package core

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Most of a node's CPU time is per message. A leader that is short of CPU therefore sends entries immediately only to
// the majority with the lowest expected latency, and to its other followers once per tick. All groups rank the nodes
// by the same estimates, so their entries share envelopes and log records. While a voter's acknowledgement is
// overdue, the leader's included, the next one gets the entries too. The choice is revised in a round of
// ProcessOutputs, so that takes at most one tick.

const majorityRevisionInterval = 500 * time.Microsecond

// SetCPUShortage sets whether leaders prefer fewer messages to the fastest majority for each entry.
func (node *Node) SetCPUShortage(isShort bool) { node.isShortOfCPU = isShort }

// reviseMajorities runs before the outputs of a round.
func (node *Node) reviseMajorities() {
	if !node.isShortOfCPU {
		return
	}
	now := node.environment.ReadMonotonicClock()
	if now < node.nextRevisionTime {
		return
	}
	node.nextRevisionTime = now + majorityRevisionInterval
	for r := range node.iterateReplicas {
		if r.leadership != nil {
			r.chooseMajority(now)
		}
	}
}

// chooseMajority sets isBatched of each follower. An overdue follower still gets the entries, because it would
// otherwise need a further round trip for them when it resumes.
func (r *replica) chooseMajority(now time.Duration) {
	l := r.leadership
	isUsualMember := r.selectMajority(func(id uint64, _ sentAppends) time.Duration {
		return r.node.getUsualAppendLatency(id)
	})
	isCurrentMember := r.selectMajority(func(id uint64, sent sentAppends) time.Duration {
		return r.node.estimateAppendLatency(id, sent, now)
	})
	canBatch := l.transfer.targetID == 0 && r.canChangeConfiguration()
	for _, f := range l.followers {
		if canBatch && f.caughtUpTicks > 0 && f.readTick != r.node.tickCount &&
			!isUsualMember(f) && !isCurrentMember(f) {
			f.isBatched = true
		} else {
			r.releaseHeldAppends(f)
		}
	}
}

// selectMajority returns a test for the followers that are among the majority with the lowest latency. If that needs
// an impaired or lagging voter, all followers pass it.
func (r *replica) selectMajority(getLatency func(id uint64, sent sentAppends) time.Duration) func(*follower) bool {
	getFollowerLatency := func(f *follower) time.Duration {
		if f.isLearner || f.caughtUpTicks == 0 || r.node.isReplicaImpaired(f.id) {
			return math.MaxInt64
		}
		return getLatency(f.id, f.unacknowledged)
	}
	latencies := append(make([]time.Duration, 0, 8), getLatency(r.id, r.leadership.unacknowledged))
	for _, f := range r.leadership.followers {
		if !f.isLearner {
			latencies = append(latencies, getFollowerLatency(f))
		}
	}
	slices.Sort(latencies)
	maxLatency := latencies[len(latencies)/2]
	return func(f *follower) bool { return getFollowerLatency(f) <= maxLatency }
}

// holdAppend reports whether a leader's append with entries waits for the next tick, and keeps it if so.
func (f *follower) holdAppend(message *raftpb.Message) bool {
	if f.isBatched {
		f.heldAppends = append(f.heldAppends, message)
	}
	return f.isBatched
}

// releaseHeldAppends sends f its entries, and further ones immediately until the next revision.
func (r *replica) releaseHeldAppends(f *follower) {
	for _, message := range f.heldAppends {
		r.releaseMessage(message)
	}
	f.heldAppends, f.isBatched = dropFirst(f.heldAppends, len(f.heldAppends)), false
}

// releaseAppendsForReads keeps a follower that serves reads up to date for the rest of the tick. It accepts nil.
func (r *replica) releaseAppendsForReads(f *follower) {
	if f != nil {
		f.readTick = r.node.tickCount
		r.releaseDeferredAppend(f)
	}
}
