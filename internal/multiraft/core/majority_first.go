package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Most of a node's CPU time is per message. A leader that is short of CPU therefore sends entries immediately only to a
// majority, and to its other followers once per tick. The first entry of each tick goes to all followers, and those
// that commit it are the majority for the rest of that tick. The choice thus follows the latency of links and disks,
// and a follower that fails delays commits by at most one tick.

// SetCPUShortage sets whether leaders prefer fewer messages to the fastest majority for each entry.
func (node *Node) SetCPUShortage(isShort bool) { node.isShortOfCPU = isShort }

// majorityChoice is a leader's state within one tick.
type majorityChoice struct {
	// index is that of the entry which all followers get, or 0 before there is one.
	index    uint64
	isChosen bool
}

// holdAppend reports whether a leader's append with entries waits for the next tick, and keeps it if so.
func (r *replica) holdAppend(f *follower, message *raftpb.Message) bool {
	if choice := &r.leadership.majority; choice.index == 0 {
		choice.index = r.log.getLast().index
	}
	if f.isBatched {
		f.heldAppends = append(f.heldAppends, message)
	}
	return f.isBatched
}

// chooseMajority runs when a leader's commit index has advanced.
func (r *replica) chooseMajority() {
	l := r.leadership
	if !r.node.isShortOfCPU || l.majority.isChosen || l.majority.index == 0 || r.hardState.commit < l.majority.index ||
		l.transfer.targetID != 0 || !r.canChangeConfiguration() {
		return
	}
	l.majority.isChosen = true
	var slower []*follower
	needsImpairedReplica := false
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if f := l.findFollower(id); progress.Match >= l.majority.index {
			needsImpairedReplica = needsImpairedReplica || r.node.isReplicaImpaired(id)
		} else if f != nil && f.caughtUpTicks > 0 {
			slower = append(slower, f)
		}
	})
	for _, f := range slower {
		f.isBatched = !needsImpairedReplica
	}
}

// releaseHeldAppends sends f its entries, and further ones immediately until the next choice.
func (r *replica) releaseHeldAppends(f *follower) {
	for _, message := range f.heldAppends {
		r.releaseMessage(message)
	}
	f.heldAppends, f.isBatched = dropFirst(f.heldAppends, len(f.heldAppends)), false
}
