// Package txn drives the operations of a shard's leader that may involve other
// shards, and resolves the intents that reads and writes meet (N3, N4).
//
// The leader of the shard that a mutation is sent to is its coordinator and its
// decider. It asks the state machine which steps belong to other shards, places
// intents for them there, and proposes the mutation: that one log entry commits
// the transaction and applies the decider's own part. Most mutations of two shards
// log both parts in parallel instead, and its commit afterwards. The invariants:
//
//   - An intent is committed only if a decision in the decider's log lists it.
//   - An intent is aborted only if its transaction can never commit: its
//     coordinator has finished without a commit, or the decider has logged an abort.
//   - A transaction that has intents waits only for transactions of lower
//     priority, and otherwise restarts with its priority, so none deadlocks or starves.
//   - A directory move walks its destination's ancestors after its own intent is
//     in place, so of the moves that would close a cycle the last sees another.
//     A directory without subdirectories needs no walk (namespace.IsLeafMove).
//
// Safety rests on the logs alone: a coordinator may vanish at any point.
// The package starts no goroutine and reads no clock except through its
// interfaces, so a simulator can run it deterministically.
package txn

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vulcan-fs/vulcan/internal/base/backoff"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// Log is the Raft log of the driver's own shard.
type Log interface {
	// Propose returns the result of applying command. After an error, the
	// command may still be applied.
	Propose(ctx context.Context, command *shardpb.Command) (*namespace.Result, error)
	// ReadIndex returns when the database reflects every command that was
	// committed before the call.
	ReadIndex(ctx context.Context) error
}

// Peers reaches the Driver of any shard's leader, this shard's included. A call
// may be executed more than once, and also after it has failed.
type Peers interface {
	// GetSlotGroup returns the shard of a slot, or 0 if that is not known yet.
	GetSlotGroup(slot ids.Slot) ids.GroupID
	Prepare(ctx context.Context, request *shardpb.PrepareRequest) (*shardpb.PrepareResponse, error)
	Resolve(ctx context.Context, request *shardpb.ResolveRequest) (*shardpb.ResolveResponse, error)
	// ResolveLater sends a decision without waiting, and may drop it. It calls onResolved, which must not block,
	// if a Resolve call with the decision has succeeded.
	ResolveLater(group ids.GroupID, decision *shardpb.Decision, onResolved func())
	GetDecision(ctx context.Context, request *shardpb.GetDecisionRequest) (*shardpb.GetDecisionResponse, error)
	ReadAncestors(ctx context.Context, request *shardpb.ReadAncestorsRequest) (*shardpb.ReadAncestorsResponse, error)
}

// Runtime supplies time, randomness and concurrency.
type Runtime interface {
	// Now returns the hybrid logical clock.
	Now() int64
	// Sleep returns ctx.Err() if ctx ends first.
	Sleep(ctx context.Context, duration time.Duration) error
	// WaitForSignal returns nil when signal is closed or after timeout, and an error if ctx ends first.
	WaitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) error
	GetRandom() uint64
	// RunConcurrently returns when both tasks have.
	RunConcurrently(first, second func())
	// RunInBackground starts a task that only proposes and sends.
	RunInBackground(task func())
}

// Options configures a Driver.
type Options struct {
	Group ids.GroupID
	// Machine is initialized, and applies Log to Database.
	Machine  *namespace.Machine
	Database *pebble.DB
	Log      Log
	Peers    Peers
	Runtime  Runtime
}

// Driver serves one shard for one term of leadership. It is safe for concurrent use.
type Driver struct {
	options Options

	mu struct {
		sync.Mutex
		// attempts has the transactions that this driver is coordinating, and
		// those that it has recently aborted. It lets an inquiry be answered
		// without logging an abort.
		attempts map[shardpb.TransactionID]attemptState
		// stagedChanges is namespace.StagedView.Changes for the active attempts.
		stagedChanges map[shardpb.TransactionID]namespace.StagedChange
		// awaited has those of them for which a call on this shard waits.
		awaited      map[shardpb.TransactionID]bool
		participants map[ids.GroupID]participantState
		renameQueues map[destinationName][]*coordinator
		// stagedCounts has the number of staged mutations in progress, by directory.
		stagedCounts map[ids.Inode]int
		linkQueues   map[ids.Inode][]*coordinator
		// waitingReads has the sequence numbers of each inode's registered reads, in ascending order.
		waitingReads map[ids.Inode]*list.List
		// resolvedGroups has the participants that have acknowledged each logged decision.
		resolvedGroups map[shardpb.TransactionID][]ids.GroupID
	}
	readSequence atomic.Uint64
	// inquiries is the set of shardpb.TransactionID whose deciders a call without intents is asking.
	inquiries sync.Map

	// seenBefore belongs to Recover: the intents and decisions of its last pass.
	seenBefore map[shardpb.TransactionID]bool
}

type attemptState uint8

const (
	attemptUnknown attemptState = iota
	attemptActive
	attemptAborted
	// attemptExpiring is attemptAborted after one recovery pass.
	attemptExpiring
)

// NewDriver returns a driver. Call its Recover method periodically.
func NewDriver(options Options) *Driver {
	driver := &Driver{options: options}
	driver.mu.attempts = make(map[shardpb.TransactionID]attemptState)
	driver.mu.stagedChanges = make(map[shardpb.TransactionID]namespace.StagedChange)
	driver.mu.awaited = make(map[shardpb.TransactionID]bool)
	driver.mu.participants = make(map[ids.GroupID]participantState)
	driver.mu.renameQueues = make(map[destinationName][]*coordinator)
	driver.mu.stagedCounts = make(map[ids.Inode]int)
	driver.mu.linkQueues = make(map[ids.Inode][]*coordinator)
	driver.mu.waitingReads = make(map[ids.Inode]*list.List)
	driver.mu.resolvedGroups = make(map[shardpb.TransactionID][]ids.GroupID)
	return driver
}

// hasFormat2 implies that every server understands the requests of that format.
func (d *Driver) hasFormat2() bool {
	return d.options.Machine.GetFormat() >= version.Format2
}

func (d *Driver) getAttemptState(transaction *shardpb.Transaction) attemptState {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.mu.attempts[transaction.GetID()]
}

func (d *Driver) setAttemptState(transaction *shardpb.Transaction, state attemptState) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.mu.stagedChanges, transaction.GetID())
	if state == attemptUnknown {
		delete(d.mu.attempts, transaction.GetID())
	} else {
		d.mu.attempts[transaction.GetID()] = state
	}
}

// A transaction normally holds its intents for about a millisecond.
const (
	minBackoff = 250 * time.Microsecond
	maxBackoff = 32 * time.Millisecond
)

// retryTimer paces the retries of one call.
type retryTimer struct {
	runtime Runtime
	delays  backoff.Sequence
}

func (d *Driver) newRetryTimer() retryTimer {
	return retryTimer{runtime: d.options.Runtime, delays: backoff.New(minBackoff, maxBackoff)}
}

func (b *retryTimer) wait(ctx context.Context) error {
	half := b.delays.Next() / 2
	return b.runtime.Sleep(ctx, half+time.Duration(b.runtime.GetRandom()%uint64(half)))
}
