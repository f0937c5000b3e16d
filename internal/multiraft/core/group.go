package core

import (
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// readerGraceTicks is how long the keys of a group outlive this node's
// leadership and its last read, for callers that are still reading.
const readerGraceTicks = 100

// group owns the keys of one group on this node, across successive replicas.
type group struct {
	node *Node
	id   ids.GroupID
	// replica is nil if this node has none.
	replica *replica
	isDirty bool
	// isRemoved is true if the last replica was deleted as no longer needed.
	isRemoved bool

	// job is the running job or nil, and jobOwner the replica that started it.
	job      *statestore.Job
	jobOwner *replica
	// jobTick is the time at which job started.
	jobTick uint64
	// isLoaded is true if the state machine reflects the keys of replica.
	isLoaded bool
	// hasStaleKeys is true if the keys must be deleted, which may start at
	// deletionTick once the log record deletionSequence is durable.
	hasStaleKeys     bool
	deletionTick     uint64
	deletionSequence uint64

	isPublished  bool
	publishedKey statusKey
}

func (g *group) markDirty() {
	if !g.isDirty {
		g.isDirty = true
		g.node.dirtyGroups = append(g.node.dirtyGroups, g)
	}
}

func (g *group) processOutputs() {
	if g.replica != nil {
		g.replica.processOutputs()
	}
	g.publishStatus()
	if g.job == nil {
		if g.job = g.createJob(); g.job != nil {
			g.jobOwner, g.jobTick = g.replica, g.node.tickCount
			g.node.environment.RunJob(g.job)
		}
	}
}

func (g *group) publishStatus() {
	key := g.replica.getStatusKey()
	if !g.isPublished || key != g.publishedKey {
		g.isPublished, g.publishedKey = true, key
		g.node.environment.PublishStatus(g.id, g.replica.getStatus())
	}
}

// createJob returns the next job, or nil.
func (g *group) createJob() *statestore.Job {
	switch {
	case g.hasStaleKeys:
		if g.node.tickCount < g.deletionTick || g.node.writer.durableSequence < g.deletionSequence {
			return nil
		}
		g.hasStaleKeys = false
		return &statestore.Job{Kind: statestore.JobDelete, Group: g.id}
	case g.replica == nil:
		return nil
	case !g.isLoaded:
		return &statestore.Job{Kind: statestore.JobLoad, Group: g.id}
	case g.replica.installation != nil:
		return &statestore.Job{Kind: statestore.JobInstall, Group: g.id, Snapshot: g.replica.installation.snapshot}
	default:
		return g.replica.createApplyJob()
	}
}

// CompleteJob reports that job has succeeded.
func (node *Node) CompleteJob(job *statestore.Job) {
	g := node.groups[job.Group]
	owner := g.jobOwner
	g.job, g.jobOwner = nil, nil
	g.markDirty()
	if owner == nil || owner != g.replica {
		return
	}
	switch job.Kind {
	case statestore.JobLoad, statestore.JobDelete:
		g.isLoaded = true
	case statestore.JobInstall:
		owner.completeInstallation()
	case statestore.JobApply:
		owner.completeApply(job)
	}
}

// scheduleKeyDeletion deletes the keys once the log no longer refers to them.
func (g *group) scheduleKeyDeletion() {
	g.hasStaleKeys, g.deletionSequence = true, g.node.writer.getPendingSequence()
	g.node.runWhenDurable(g.markDirty)
}

// createReplica starts a replica with the given log, which is committed.
func (g *group) createReplica(id, creationID uint64, entries []*multiraftpb.Entry) {
	log := new(memoryLog)
	log.appendEntries(entries)
	last := log.getLast()
	g.replica = newReplica(g, id, hardState{term: last.term, commit: last.index}, log, statestore.AppliedState{})
	g.replica.verification = verification{isVerified: true, isTrusted: true, hasWitnesses: true}
	g.replica.creationID, g.isRemoved = creationID, false
	g.replica.logUpdate(entries, true)
	g.scheduleKeyDeletion()
}

// deleteReplica forgets the replica permanently. If it is not removed from the
// group, its keys stay until a leader proves that the group has a majority.
func (g *group) deleteReplica(isRemoved bool) {
	g.replica.close()
	g.replica, g.isLoaded, g.isRemoved = nil, false, isRemoved
	g.node.writer.addUpdate(&multiraftpb.ReplicaUpdate{Group: uint32(g.id), IsRemoved: isRemoved})
	if isRemoved {
		g.scheduleKeyDeletion()
	}
	g.markDirty()
}
