package multiraft

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

const maxMissedTickCount = 100

// Group is the handle of one Raft group on one node. Its methods are safe for
// concurrent use. On a node that does not lead the group, Propose, ReadIndex
// and SetMembers have no effect and fail with fserr.NotLeader, whose Redirect
// is the leader's address if that is known.
type Group struct {
	host    *Host
	id      ids.GroupID
	machine StateMachine
	status  atomic.Pointer[Status]
	jobs    chan *statestore.Job

	requestCount atomic.Uint64

	// cancelLead ends the current Lead call. It is accessed in the executor only.
	cancelLead context.CancelFunc
	// leadMutex is held during a Lead call.
	leadMutex sync.Mutex
}

func newGroup(host *Host, id ids.GroupID) *Group {
	group := &Group{host: host, id: id, jobs: make(chan *statestore.Job, 1), cancelLead: func() {}}
	group.status.Store(new(Status))
	group.machine = host.options.NewStateMachine(group)
	host.workers.Go(group.runJobs)
	return group
}

func (group *Group) runJobs() {
	host := group.host
	for {
		select {
		case job := <-group.jobs:
			if err := host.store.RunJob(job, group.machine); err != nil {
				host.fail(err)
				return
			}
			host.executor.submit(func() { host.node.CompleteJob(job) })
			host.metrics.appliedCommands.Add(float64(len(job.Commands)))
		case <-host.ctx.Done():
			return
		}
	}
}

// setStatus runs in the executor.
func (group *Group) setStatus(status Status) {
	previous := group.status.Swap(&status)
	if status.IsLeader == previous.IsLeader && status.Term == previous.Term {
		return
	}
	group.cancelLead()
	if !status.IsLeader {
		return
	}
	group.host.metrics.electionsWon.Inc()
	if leader, ok := group.machine.(Leader); ok {
		var ctx context.Context
		ctx, group.cancelLead = context.WithCancel(group.host.ctx)
		group.host.workers.Go(func() {
			group.leadMutex.Lock()
			defer group.leadMutex.Unlock()
			if ctx.Err() == nil {
				leader.Lead(ctx, status.Term)
			}
		})
	}
}

// GetID returns the id of the group.
func (group *Group) GetID() ids.GroupID { return group.id }

// GetDB returns the database of all groups, for reading only.
func (group *Group) GetDB() *pebble.DB { return group.host.GetDB() }

// GetStatus returns this node's view of the group. It does not block or
// allocate. The caller must not modify the slices.
func (group *Group) GetStatus() Status { return *group.status.Load() }

// IsBlocked reports whether the host has processed no input for several election timeouts.
// Another node then probably leads, although no Lead call has ended.
func (group *Group) IsBlocked() bool {
	return time.Since(*group.host.lastTickTime.Load()) > maxMissedTickCount*group.host.options.TickInterval
}

// GetRequestCount returns the number of calls of Propose and ReadIndex, which is the
// load that moves with the leadership.
func (group *Group) GetRequestCount() uint64 { return group.requestCount.Load() }

// Propose replicates a non-empty command and returns the result of its Apply on
// this node. The caller must not modify command afterwards. After
// fserr.Unavailable or a context error, the command may still be applied.
func (group *Group) Propose(ctx context.Context, command []byte) (any, error) {
	return group.ProposeInTerm(ctx, 0, command)
}

// ProposeInTerm is Propose, but fails with fserr.NotLeader unless the command
// enters the log in the given term. It suits a command that depends on a
// leader's in-memory state.
func (group *Group) ProposeInTerm(ctx context.Context, term uint64, command []byte) (any, error) {
	group.requestCount.Add(1)
	start := time.Now()
	result := group.host.runRequest(ctx, func(w core.Waiter) {
		group.host.batcher.addProposal(group.id, term, command, w)
	})
	group.host.metrics.proposalSeconds.Observe(time.Since(start).Seconds())
	return result.value, result.err
}

// ReadIndex returns when the database and the state machine reflect every
// command that was committed before the call, so that a read which follows is
// linearizable. It returns the term in which a majority confirmed this node's
// leadership. Concurrent calls share a round trip, and none depends on a clock.
// Commands are applied concurrently with the read: use one iterator or a
// pebble.Snapshot to read several keys atomically.
func (group *Group) ReadIndex(ctx context.Context) (term uint64, err error) {
	group.requestCount.Add(1)
	result := group.host.runRequest(ctx, func(w core.Waiter) { group.host.node.ReadIndex(group.id, w) })
	return result.term, result.err
}

// ReadIndexOnVoter is ReadIndex for a node that leads or follows the group. A
// follower needs one round trip to the leader, and the result proves no
// leadership. It fails with fserr.NotLeader on a learner, without a known leader,
// and if the replica has not caught up within a few ticks.
func (group *Group) ReadIndexOnVoter(ctx context.Context) (term uint64, err error) {
	result := group.host.runRequest(ctx, func(w core.Waiter) { group.host.node.ReadIndexOnVoter(group.id, w) })
	return result.term, result.err
}

// GetReadQuorum is ReadIndex without its round trip, for a node that leads in the given term. A read that follows
// is linearizable only if the client confirms the result, which must not be modified.
func (group *Group) GetReadQuorum(ctx context.Context, term uint64) (*multiraftpb.ReadQuorum, error) {
	group.requestCount.Add(1)
	result := group.host.runRequest(ctx, func(w core.Waiter) { group.host.node.GetReadQuorum(group.id, term, w) })
	quorum, _ := result.value.(*multiraftpb.ReadQuorum)
	return quorum, result.err
}

// SetMembers logs the nodes that should host the group; members[0] is the
// preferred leader. It has no effect unless version exceeds MembersVersion.
// Leaders then add, catch up, promote and remove replicas in the background,
// until Status.IsSettled. A node with an empty directory learns its id from
// that. A member that returns with an empty or old disk needs no call.
func (group *Group) SetMembers(ctx context.Context, version uint64, members []Member) error {
	return group.host.runRequest(ctx, func(w core.Waiter) {
		group.host.node.SetMembers(group.id, version, members, w)
	}).err
}
