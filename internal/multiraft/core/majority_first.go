package core

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Most of a node's CPU time is per message. A leader that is short of CPU therefore sends entries immediately only to
// the majority with the lowest expected latency, and to its other followers once per tick. All groups rank the nodes
// by the same estimates, so their entries share envelopes and log records. A voter with an overdue acknowledgement,
// the leader included, loses its rank, and the next one gets the entries. The choice is revised in a round of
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

// chooseMajority sets isBatched of each follower.
func (r *replica) chooseMajority(now time.Duration) {
	const unranked = time.Duration(math.MaxInt64)
	l := r.leadership
	getLatency := func(f *follower) time.Duration {
		if f.isLearner || f.caughtUpTicks == 0 || r.node.isReplicaImpaired(f.id) {
			return unranked
		}
		return r.node.estimateAppendLatency(f.id, f.unacknowledged, now)
	}
	latencies := append(make([]time.Duration, 0, 8), r.node.estimateAppendLatency(r.id, l.unacknowledged, now))
	for _, f := range l.followers {
		if !f.isLearner {
			latencies = append(latencies, getLatency(f))
		}
	}
	slices.Sort(latencies)
	maxLatency := latencies[len(latencies)/2]
	if l.transfer.targetID != 0 || !r.canChangeConfiguration() {
		maxLatency = unranked
	}
	for _, f := range l.followers {
		if getLatency(f) > maxLatency && f.caughtUpTicks > 0 && f.readTick != r.node.tickCount {
			f.isBatched = true
		} else {
			r.releaseHeldAppends(f)
		}
	}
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
