package multiraft

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
)

// StateMachine is the replicated state of one group.
type StateMachine = statestore.StateMachine

// CommitObserver is an optional interface of a StateMachine.
type CommitObserver = statestore.CommitObserver

// WriteObserver is an optional interface of a StateMachine.
type WriteObserver = statestore.WriteObserver

// Leader is an optional interface of a StateMachine.
type Leader interface {
	// Lead runs on its own goroutine once this node leads the group in term and
	// has applied every command of earlier terms. ctx is cancelled when the
	// node learns that it no longer leads, and Lead must then return. Calls for
	// one group never overlap. Another node may already lead while ctx is live:
	// only Propose and ReadIndex prove leadership.
	Lead(ctx context.Context, term uint64)
}

// GetKeyPrefix returns the prefix of every key of the group's state machine.
// The result has no spare capacity, so append copies it.
func GetKeyPrefix(group ids.GroupID) []byte {
	return statestore.GetKeyPrefix(group)
}

// MaxCommandBytes is the size limit of one command.
const MaxCommandBytes = core.MaxCommandBytes

// Member is a node that hosts a replica of a group.
type Member = core.Member

// GroupPlan lists the initial members that host a group at first.
type GroupPlan = core.GroupPlan

// Status is this node's view of a group.
type Status = core.Status

// Options configures a Host. The zero value of a tunable selects its default.
type Options struct {
	// Directory holds the log and the database. It is created if absent.
	Directory string
	// HighWaterMarkFile, unless it is empty, records outside Directory how far the log has come.
	HighWaterMarkFile string
	// Address is the address at which peers reach this node.
	Address string
	// InitialMembers are the addresses of the nodes that bootstrap the cluster, in the
	// same order on each of them; InitialMembers[i] gets the node id i+1. They bootstrap
	// it when all of them run with empty directories. Any other node with an
	// empty directory waits until a group's leader invites it: see SetMembers.
	InitialMembers []string
	// InitialGroups are the groups that the bootstrap creates. The first initial member's
	// value is used.
	InitialGroups []GroupPlan
	// ForbidsBootstrap says that the node has been in a cluster, whatever Directory
	// holds. The initial members then bootstrap no other until AllowBootstrap.
	ForbidsBootstrap bool
	// StickyGroups keep their leader for as long as it works and is a member. Other
	// groups return the leadership to their preferred leader.
	StickyGroups []ids.GroupID
	// PrepareTransfer, if not nil, is called at each tick at which a healthy leader would transfer its
	// leadership. The transfer starts when it returns true. It must not block.
	PrepareTransfer func(ids.GroupID) (isReady bool)
	// ObserveFollowerRead, if not nil, is called on a leader before it lets a follower serve reads. It must not block.
	ObserveFollowerRead func(ids.GroupID)
	// NewStateMachine is called at most once per group, when this node first
	// has a replica of it, possibly before Open returns. It must not block or
	// call Propose or ReadIndex.
	NewStateMachine func(group *Group) StateMachine

	Logger *slog.Logger
	// Registerer receives the metrics, if it is not nil.
	Registerer prometheus.Registerer

	// FS is the file system of Directory. The default is the operating system's.
	FS vfs.FS
	// TickInterval is the heartbeat interval. An election starts after 12 to 20
	// ticks without a leader, or more on a slow link. The default is 50 ms.
	TickInterval time.Duration
	// CacheBytes is the size of the database's block cache. The default is 256 MiB.
	CacheBytes int64
	// LogRetentionBytes is the size of the log that is kept, on disk and in
	// memory, for replicas that lag. The default is 64 MiB.
	LogRetentionBytes int64
}

func (options *Options) setDefaults() {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.FS = cmp.Or(options.FS, vfs.Default)
	options.TickInterval = cmp.Or(options.TickInterval, 50*time.Millisecond)
	options.CacheBytes = cmp.Or(options.CacheBytes, 256<<20)
	options.LogRetentionBytes = cmp.Or(options.LogRetentionBytes, 64<<20)
}
