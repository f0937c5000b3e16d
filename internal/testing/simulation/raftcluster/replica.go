package raftcluster

import (
	"bytes"
	"context"
	"hash/fnv"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

// Replica is the counterpart of multiraft.Group. Its blocking methods must be
// called by a task of the node's process.
type Replica struct {
	Node    *Node
	Group   ids.GroupID
	Machine statestore.StateMachine

	host       *host
	status     core.Status
	cancelLead context.CancelFunc
}

// GetDB returns the node's database.
func (r *Replica) GetDB() *pebble.DB { return r.host.store.GetDB() }

// GetStatus returns the node's view of the group.
func (r *Replica) GetStatus() core.Status { return r.status }

// Propose is multiraft.Group.Propose.
func (r *Replica) Propose(ctx context.Context, command []byte) (any, error) {
	return r.ProposeInTerm(ctx, 0, command)
}

// ProposeInTerm is multiraft.Group.ProposeInTerm.
func (r *Replica) ProposeInTerm(_ context.Context, term uint64, command []byte) (any, error) {
	result := r.runRequest(func(w waiter) { r.host.core.Propose(r.Group, term, command, w) })
	return result.value, result.err
}

// ReadIndex is multiraft.Group.ReadIndex.
func (r *Replica) ReadIndex(context.Context) (uint64, error) {
	result := r.runRequest(func(w waiter) { r.host.core.ReadIndex(r.Group, w) })
	return result.term, result.err
}

// ReadIndexOnVoter is multiraft.Group.ReadIndexOnVoter.
func (r *Replica) ReadIndexOnVoter(context.Context) (uint64, error) {
	result := r.runRequest(func(w waiter) { r.host.core.ReadIndexOnVoter(r.Group, w) })
	return result.term, result.err
}

// ConfirmTerm is ReadIndex, but fails unless this node leads in the given term.
func (r *Replica) ConfirmTerm(ctx context.Context, term uint64) error {
	confirmedTerm, err := r.ReadIndex(ctx)
	if err == nil && confirmedTerm != term {
		return r.NewNotLeaderError()
	}
	return err
}

// NewNotLeaderError returns an error that redirects to the leader, if it is known.
func (r *Replica) NewNotLeaderError() error {
	return &fserr.Error{Kind: fserr.NotLeader, Redirect: r.status.Leader.Address}
}

type outcome struct {
	value any
	term  uint64
	err   error
}

type waiter func(outcome)

func (w waiter) Complete(value any, term uint64, err error) { w(outcome{value, term, err}) }

func (r *Replica) runRequest(submit func(waiter)) outcome {
	return world.Await(r.host.world, func(complete func(outcome)) {
		r.host.submitInput(func() { submit(complete) })
	})
}

type groupTerm struct {
	group ids.GroupID
	term  uint64
}

func (r *Replica) setStatus(status core.Status) {
	previous := r.status
	r.status = status
	if status.IsLeader == previous.IsLeader && status.Term == previous.Term {
		return
	}
	if r.cancelLead != nil {
		r.cancelLead()
	}
	if !status.IsLeader {
		return
	}
	c, key := r.Node.cluster, groupTerm{r.Group, status.Term}
	c.world.Requiref(c.leaders[key] == "", "%s and %s both led group %d in term %d",
		c.leaders[key], r.Node.address, r.Group, status.Term)
	c.leaders[key] = r.Node.address
	if leader, ok := r.Machine.(multiraft.Leader); ok {
		var ctx context.Context
		ctx, r.cancelLead = context.WithCancel(context.Background())
		r.host.process.Go(func() { leader.Lead(ctx, status.Term) })
	}
}

type groupIndex struct {
	group ids.GroupID
	index uint64
}

// runJob checks that all replicas apply the same command at each index.
func (r *Replica) runJob(job *statestore.Job) error {
	c := r.Node.cluster
	for _, command := range job.Commands {
		key := groupIndex{r.Group, command.Index}
		if c.commands[key] == nil {
			c.commands[key] = command.Data
		}
		c.world.Requiref(bytes.Equal(c.commands[key], command.Data),
			"%s applied another command at index %d of group %d than an earlier replica",
			r.Node.address, command.Index, r.Group)
	}
	return r.host.store.RunJob(job, r.Machine)
}

func (r *Replica) getAppliedIndex() uint64 {
	state, err := r.host.store.ReadAppliedState(r.Group)
	world.Check(err)
	return state.Index
}

// hashKeys returns a hash of the state machine's keys and values.
func (r *Replica) hashKeys() uint64 {
	reader, err := r.host.store.OpenSnapshot(r.Group)
	world.Check(err)
	defer reader.Close()
	page, _, err := reader.ReadPage(nil, 1<<30)
	world.Check(err)
	digest := fnv.New64a()
	digest.Write(page)
	return digest.Sum64()
}
