package core

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// A majority with an undetected rollback commits other entries than an absent replica has. When that
// replica returns, it takes nothing from the leader, because it is the only copy of the replaced commits.

// maxTermStartCount bounds Configuration.TermStarts.
const maxTermStartCount = 256

// recordTermStart notes a committed entry if it is the first of its term. Such entries
// show a conflict when the logs have been truncated.
func (r *replica) recordTermStart(entry *raftpb.Entry) (isRecorded bool) {
	starts := r.configuration.TermStarts
	if len(entry.Data) > 0 || len(starts) > 0 && starts[len(starts)-1].Term == entry.GetTerm() {
		return false
	}
	r.configuration = r.configuration.CloneVT()
	starts = append(r.configuration.TermStarts, &multiraftpb.Entry{Term: entry.GetTerm(), Index: entry.GetIndex()})
	r.configuration.TermStarts = starts[max(len(starts)-maxTermStartCount, 0):]
	return true
}

// conflictsWithCommitted reports whether the replica has committed an entry of another term at the index of other.
func (r *replica) conflictsWithCommitted(other logPosition) bool {
	if other.term == 0 || other.index > r.hardState.commit {
		return false
	}
	if term, err := (*raftStorage)(r).Term(other.index); err == nil {
		return term != other.term
	}
	for _, start := range r.configuration.TermStarts {
		if start.Index <= other.index && start.Term > other.term {
			return true
		}
	}
	return other.term > r.log.base.term
}

// divergesFrom reports whether p has a higher index but a lower term than other. No log has both entries.
func (p logPosition) divergesFrom(other logPosition) bool {
	return p.term != 0 && p.index > other.index && p.term < other.term
}

// checkLeaderLog reports false if an append or a snapshot must be dropped, because its position or one of
// entries conflicts with a committed entry. The leader has committed its log through commitIndex.
func (r *replica) checkLeaderLog(message *multiraftpb.Message, entries []*multiraftpb.Entry, commitIndex uint64) bool {
	if message.Term < r.hardState.term {
		return true
	}
	position := logPosition{message.LogTerm, message.Index}
	for !r.conflictsWithCommitted(position) {
		if len(entries) == 0 || entries[0].Index > r.hardState.commit {
			return true
		}
		position, entries = logPosition{entries[0].Term, entries[0].Index}, entries[1:]
	}
	if position.index <= commitIndex {
		r.logger.Error("the leader has replaced committed entries; the replica keeps them and stops",
			"index", position.index, "commit_index", r.hardState.commit, "leader", r.getAddress(message.From))
		r.suspend()
		r.conflictingLeaderID = message.From
	}
	return false
}
