package core

import (
	"maps"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/raftlog"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// NewNode recovers a node from its log and from its database, which
// readAppliedState reads during this call only.
func NewNode(
	options Options, environment Environment, logState *raftlog.State,
	readAppliedState func(ids.GroupID) (statestore.AppliedState, error),
) (*Node, error) {
	if err := validateInitialMembers(options); err != nil {
		return nil, err
	}
	node := &Node{
		options: options, environment: environment, tickCount: 1, groups: map[ids.GroupID]*group{},
		peers: newPeerTable(logState.Peers), latencies: latencyTable{}, peerNodes: map[ids.NodeID]peerNode{},
		senders: senderTable{}, appendLatencies: appendLatencyTable{},
	}
	node.writer.durableSequence = logState.Sequence
	node.startBoot(logState)
	for _, id := range slices.Sorted(maps.Keys(logState.Replicas)) {
		applied, err := readAppliedState(id)
		if err == nil {
			err = node.recoverGroup(logState.Replicas[id], applied)
		}
		if err != nil {
			return nil, err
		}
	}
	// The database is durable as it is now, so the checkpoint needs no flush.
	node.addCheckpoint()
	return node, nil
}

func (node *Node) recoverGroup(logged *multiraftpb.ReplicaUpdate, applied statestore.AppliedState) error {
	if logged.ReplicaId == 0 {
		if logged.IsRemoved && applied.ReplicaID != 0 {
			g := node.getOrCreateGroup(ids.GroupID(logged.Group))
			g.isRemoved = true
			g.scheduleKeyDeletion()
		}
		return nil
	}
	g := node.getOrCreateGroup(ids.GroupID(logged.Group))
	if applied.ReplicaID != logged.ReplicaId {
		applied = statestore.AppliedState{}
		g.scheduleKeyDeletion()
	}
	log, isDiscarded := recoverMemoryLog(logged.Entries, logPosition{applied.Term, applied.Index})
	if log == nil || logged.Commit > log.getLast().index {
		return fserr.New(fserr.Corrupt,
			"the log of group %d lacks entries between the applied index %d and the commit index %d",
			g.id, applied.Index, logged.Commit)
	}
	state := hardState{logged.Term, logged.Vote, max(logged.Commit, applied.Index)}
	if applied.Term > state.term {
		// The term was not durable, so no vote in it was sent.
		state.term, state.vote = applied.Term, 0
	}
	g.replica = newReplica(g, logged.ReplicaId, state, log, applied)
	g.replica.applier.isDue, g.replica.creationID = true, logged.CreationId
	g.replica.suspicion, g.replica.floor = max(decodeSuspicion(logged), node.boot.suspicion), new(logPosition)
	if isDiscarded {
		g.replica.logUpdate(nil, true)
	}
	return nil
}

func decodeSuspicion(logged *multiraftpb.ReplicaUpdate) suspicion {
	switch {
	case logged.MayBeTorn:
		return suspectedTorn
	case logged.IsCopied:
		return suspectedOld
	default:
		return notSuspected
	}
}

// recoverMemoryLog returns the log that is consistent with applied, or nil if
// entries are missing. It discards entries that end before applied or conflict
// with it: a snapshot or a job can become durable before the log does.
func recoverMemoryLog(entries []*multiraftpb.Entry, applied logPosition) (log *memoryLog, isDiscarded bool) {
	log = &memoryLog{base: applied}
	switch {
	case len(entries) == 0:
	case entries[0].Index > applied.index+1:
		return nil, false
	case entries[0].Index == applied.index+1:
		log.appendEntries(entries)
	case entries[len(entries)-1].Index < applied.index || entries[applied.index-entries[0].Index].Term != applied.term:
		return log, true
	case entries[0].Index == 1:
		log.base = logPosition{}
		log.appendEntries(entries)
	default:
		log.base = logPosition{entries[0].Term, entries[0].Index}
		log.appendEntries(entries[1:])
	}
	return log, false
}
