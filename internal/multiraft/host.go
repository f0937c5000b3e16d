// Package multiraft runs many Raft groups over one log, database and transport.
package multiraft

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base"
)

// Host runs the replicas of one node. Its methods are safe for concurrent use.
type Host struct{}

// Open recovers the node's replicas, registers its handlers on endpoint.Server
// and returns without waiting for peers.
func Open(endpoint any, options Options) (*Host, error) { return nil, errors.ErrUnsupported }

// Close stops the host, waits for every Lead call and closes the database. The
// caller must first close its iterators and snapshots and stop reading.
func (host *Host) Close() error { return errors.ErrUnsupported }

// Done is closed when the host stops: after Close, or when its disk fails.
func (host *Host) Done() <-chan struct{} { return nil }

// Err returns the reason why Done is closed, or nil.
func (host *Host) Err() error { return nil }

// GetNodeID returns this node's id, or 0 until it has founded or joined a cluster.
func (host *Host) GetNodeID() base.NodeID { return 0 }

// GetDB returns the database of all groups, for reading only.
func (host *Host) GetDB() *pebble.DB { return nil }

// GetGroup returns the handle of a group, or nil if this node has had no
// replica of it since Open. A handle stays valid until Close.
func (host *Host) GetGroup(id base.GroupID) *Group { return nil }

// ListGroups returns every handle, in order of id.
func (host *Host) ListGroups() []*Group { return nil }

// Group is the handle of one Raft group on one node. Its methods are safe for
// concurrent use. On a node that does not lead the group, Propose, ReadIndex
// and SetMembers have no effect and fail with fserr.NotLeader, whose Redirect
// is the leader's address if that is known.
type Group struct{}

// GetID returns the id of the group.
func (group *Group) GetID() base.GroupID { return 0 }

// GetDB returns the database of all groups, for reading only.
func (group *Group) GetDB() *pebble.DB { return nil }

// GetStatus returns this node's view of the group. It does not block or
// allocate. The caller must not modify the slices.
func (group *Group) GetStatus() Status { return Status{} }

// Propose replicates a non-empty command and returns the result of its Apply on
// this node. The caller must not modify command afterwards. After
// fserr.Unavailable or a context error, the command may still be applied.
func (group *Group) Propose(ctx context.Context, command []byte) (any, error) {
	return nil, errors.ErrUnsupported
}

// ProposeInTerm is Propose, but fails with fserr.NotLeader unless the command
// enters the log in the given term. It suits a command that depends on a
// leader's in-memory state.
func (group *Group) ProposeInTerm(ctx context.Context, term uint64, command []byte) (any, error) {
	return nil, errors.ErrUnsupported
}

// ReadIndex returns when the database and the state machine reflect every
// command that was committed before the call, so that a read which follows is
// linearizable. It returns the term in which a majority confirmed this node's
// leadership. Concurrent calls share a round trip, and none depends on a clock.
// Commands are applied concurrently with the read: use one iterator or a
// pebble.Snapshot to read several keys atomically.
func (group *Group) ReadIndex(ctx context.Context) (term uint64, err error) {
	return 0, errors.ErrUnsupported
}

// SetMembers logs the nodes that should host the group; members[0] is the
// preferred leader. It has no effect unless version exceeds MembersVersion.
// Leaders then add, catch up, promote and remove replicas in the background,
// until Status.IsSettled. A node with an empty directory learns its id from
// that. A member that returns with an empty or old disk needs no call.
func (group *Group) SetMembers(ctx context.Context, version uint64, members []Member) error {
	return errors.ErrUnsupported
}
