package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
)

// maxJobEntryCount bounds the time for which the first result of a job waits
// for the last.
const maxJobEntryCount = 512

// applier holds a replica's committed entries until their job completes.
type applier struct {
	// entries follow replica.applied. The first runningCount are in the job.
	entries      []*raftpb.Entry
	runningCount int
	// proposals wait for some of entries, in order of index.
	proposals []*proposal
	// configurations has the outcome of each configuration change in entries.
	configurations []indexedConfiguration
	// isDue is true if a follower should apply now. Unless a read waits for
	// it, a follower saves CPU time by applying once per tick.
	isDue bool
}

func (r *replica) enqueueCommitted(entries []*raftpb.Entry) {
	a := &r.applier
	a.entries = append(a.entries, entries...)
	if r.leadership != nil {
		a.proposals = append(a.proposals, r.leadership.takeCommitted(entries[len(entries)-1].GetIndex())...)
	}
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChange {
			r.applyConfigurationChange(entry)
			a.configurations = append(a.configurations, indexedConfiguration{entry.GetIndex(), r.configuration})
			a.isDue = true
			// A replica that forgot this commit could need the vote of a lost disk.
			r.logUpdate(nil, false)
		} else if r.recordTermStart(entry) {
			a.configurations = append(a.configurations, indexedConfiguration{entry.GetIndex(), r.configuration})
		}
	}
}

// createApplyJob returns the job for the next entries, or nil.
func (r *replica) createApplyJob() *statestore.Job {
	a := &r.applier
	if len(a.entries) == 0 ||
		r.leadership == nil && !a.isDue && len(r.reads.rounds) == 0 && len(a.entries) < maxJobEntryCount {
		return nil
	}
	a.runningCount = min(len(a.entries), maxJobEntryCount)
	last := a.entries[a.runningCount-1]
	a.isDue = a.isDue && last.GetIndex() < r.hardState.commit
	job := &statestore.Job{
		Kind: statestore.JobApply, Group: r.group.id,
		Commands: make([]statestore.Command, 0, a.runningCount),
		State:    statestore.AppliedState{ReplicaID: r.id, Index: last.GetIndex(), Term: last.GetTerm()},
	}
	for _, entry := range a.entries[:a.runningCount] {
		if entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 {
			job.Commands = append(job.Commands, statestore.Command{Index: entry.GetIndex(), Data: entry.Data})
		}
	}
	for len(a.configurations) > 0 && a.configurations[0].index <= last.GetIndex() {
		job.State.Configuration, a.configurations = a.configurations[0].configuration, a.configurations[1:]
	}
	return job
}

func (r *replica) completeApply(job *statestore.Job) {
	a := &r.applier
	r.applied = logPosition{job.State.Term, job.State.Index}
	r.reportApplied(a.entries[:a.runningCount])
	a.entries, a.runningCount = dropFirst(a.entries, a.runningCount), 0

	commands, completedCount := job.Commands, 0
	for _, p := range a.proposals {
		if p.index > r.applied.index {
			break
		}
		for len(commands) > 0 && commands[0].Index < p.index {
			commands = commands[1:]
		}
		var result any
		if len(commands) > 0 && commands[0].Index == p.index {
			result = commands[0].Result
		}
		p.waiter.Complete(result, p.term, nil)
		completedCount++
	}
	a.proposals = dropFirst(a.proposals, completedCount)
}

func (r *replica) reportApplied(entries []*raftpb.Entry) {
	r.step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries})
}

// dropFirst removes count elements from a queue without retaining them.
func dropFirst[T any](queue []T, count int) []T {
	clear(queue[:count])
	if count == len(queue) {
		return queue[:0]
	}
	return queue[count:]
}
