// Package namespacetest runs the production replicas and leaders
// of several shards in memory, without Raft or RPC. One seed determines
// every interleaving and fault.
package namespacetest

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/shardleader"
	"github.com/vulcan-fs/vulcan/internal/meta/txn"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

// maxTurns turns a deadlock or livelock into a failure.
const maxTurns = 2_000_000

// Cluster is a set of shards. Slot s belongs to the shard Shards[s % len(Shards)].
// It must be used from one goroutine and the tasks that Go starts.
type Cluster struct {
	T        testing.TB
	Random   *rand.Rand
	Database *pebble.DB
	Shards   []*Shard

	// FaultProbability is the probability that a proposal or a call between shards is
	// lost, delayed past its failure, or loses its response.
	FaultProbability float64
	// BeforePropose, if set, can fail a proposal before it has any effect.
	BeforePropose func(shard *Shard, command *shardpb.Command) error
	// DropsDecisions makes ResolveLater do nothing, which leaves intents in place.
	DropsDecisions bool
	// PrepareCallCount counts the Prepare calls of all modes, and ResolveCallCount the Resolve calls.
	PrepareCallCount, ResolveCallCount int

	scheduler   scheduler
	now         int64
	lastSession ids.SessionID
	// elapsedTime is the sum of the calls of AdvanceClock.
	elapsedTime   time.Duration
	initialFormat version.Format
}

// OpenMemoryDatabase returns an empty in-memory database for shards.
func OpenMemoryDatabase() (*pebble.DB, error) {
	options := &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, Logger: errorOnlyLogger{pebble.DefaultLogger}}
	return pebble.Open("", options)
}

// errorOnlyLogger drops Pebble's informational messages.
type errorOnlyLogger struct{ pebble.Logger }

func (errorOnlyLogger) Infof(string, ...any) {}

// NewCluster returns initialized shards of the newest format.
func NewCluster(t testing.TB, shardCount int, seed uint64) *Cluster {
	return NewClusterWithFormat(t, shardCount, seed, version.NewestFormat)
}

// RaiseFormat makes every shard log the newest format.
func (c *Cluster) RaiseFormat() {
	for _, shard := range c.Shards {
		shard.Apply(&shardpb.Command{Action: &shardpb.Command_RaiseFormat{RaiseFormat: uint32(version.NewestFormat)}})
	}
}

// NewClusterWithFormat returns shards that were initialized with format.
func NewClusterWithFormat(t testing.TB, shardCount int, seed uint64, format version.Format) *Cluster {
	database, err := OpenMemoryDatabase()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	source := rand.NewPCG(seed, 0)
	c := &Cluster{T: t, Random: rand.New(source), Database: database, initialFormat: format}
	c.scheduler.random = c.Random
	for index := range shardCount {
		group := ids.GroupID(index + 1)
		replica := shardleader.NewReplica(group, c.ReadMonotonicClock)
		c.Shards = append(c.Shards, &Shard{Group: group, Machine: replica.Machine, cluster: c, replica: replica})
	}
	for _, shard := range c.Shards {
		shard.ChangeLeader()
	}
	source.Seed(seed, 0) // The interleaving of a seed does not depend on the proposals of the initialization.
	return c
}

// GetShard returns the shard of an inode.
func (c *Cluster) GetShard(inode ids.Inode) *Shard {
	return c.Shards[int(inode.Slot())%len(c.Shards)]
}

// Go adds a task, which runs during Run.
func (c *Cluster) Go(task func()) {
	c.scheduler.spawn(task)
}

// Yield lets other tasks run.
func (c *Cluster) Yield() {
	c.scheduler.yield()
}

// Run returns when all tasks have finished.
func (c *Cluster) Run() {
	require.True(c.T, c.scheduler.run(maxTurns), "tasks made no progress within %d turns", maxTurns)
}

// Now implements txn.Runtime. Every call advances the clock.
func (c *Cluster) Now() int64 {
	c.now++
	return c.now
}

// AdvanceClock moves both clocks forward.
func (c *Cluster) AdvanceClock(duration time.Duration) {
	c.now += int64(duration)
	c.elapsedTime += duration
}

// ReadMonotonicClock implements lease.Runtime.
func (c *Cluster) ReadMonotonicClock() time.Duration {
	return time.Hour + c.elapsedTime
}

// WaitForSignal implements lease.Runtime. It lets other tasks run once, and then skips to the timeout.
func (c *Cluster) WaitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) error {
	c.Yield()
	select {
	case <-signal:
	default:
		c.AdvanceClock(timeout)
	}
	return ctx.Err()
}

// Sleep implements txn.Runtime.
func (c *Cluster) Sleep(ctx context.Context, _ time.Duration) error {
	c.Yield()
	return ctx.Err()
}

// GetRandom implements txn.Runtime.
func (c *Cluster) GetRandom() uint64 {
	return c.Random.Uint64()
}

// RunConcurrently implements txn.Runtime.
func (c *Cluster) RunConcurrently(first, second func()) {
	isDone := false
	c.RunInBackground(func() { first(); isDone = true })
	second()
	for !isDone {
		c.Yield()
	}
}

// RunInBackground implements txn.Runtime. Outside Run, it runs task immediately.
func (c *Cluster) RunInBackground(task func()) {
	if c.scheduler.running == nil {
		task()
	} else {
		c.Go(task)
	}
}

// Recover runs recovery without faults, and checks that no intent or decision remains.
func (c *Cluster) Recover() {
	c.FaultProbability = 0
	c.Run()
	c.recoverTwice()
	// Only the commit of a staged transaction, which lists the decider's own intent,
	// can be so new that it needs further passes.
	for _, shard := range c.Shards {
		for _, decision := range shard.Machine.ListDecisions() {
			isOwn := func(intent *shardpb.IntentID) bool { return ids.GroupID(intent.Group) == shard.Group }
			require.True(c.T, slices.ContainsFunc(decision.Committed, isOwn),
				"decision %v outlasted two passes", decision)
		}
	}
	c.recoverTwice()
	for _, shard := range c.Shards {
		require.Empty(c.T, shard.Machine.ListDecisions())
	}
}

// recoverTwice runs the pass that finds leftovers and the one that resolves them.
func (c *Cluster) recoverTwice() {
	for range 2 {
		for _, shard := range c.Shards {
			require.NoError(c.T, shard.Driver.Recover(context.Background()))
		}
	}
	for _, shard := range c.Shards {
		require.Empty(c.T, shard.Machine.ListIntents())
	}
}

// callUnreliably runs call between two yields, subject to FaultProbability.
func callUnreliably[Response any](c *Cluster, call func() (*Response, error)) (*Response, error) {
	c.Yield()
	defer c.Yield()
	if c.Random.Float64() >= c.FaultProbability {
		return call()
	}
	switch c.Random.IntN(3) {
	case 0:
		_, _ = call()
	case 1:
		c.Go(func() { c.Yield(); _, _ = call() })
	}
	return nil, fserr.New(fserr.Unavailable, "injected fault")
}

// peers implements txn.Peers and shardleader.ClusterMap.
type peers struct {
	*Cluster
}

// callPeer also duplicates calls, as a hedged retry does.
func callPeer[Request, Response any](
	c *Cluster, shard *Shard, serve func(*txn.Driver, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	call := func() (*Response, error) { return serve(shard.Driver, context.Background(), request) }
	if c.Random.Float64() < c.FaultProbability {
		c.Go(func() { c.Yield(); _, _ = call() })
	}
	return callUnreliably(c, call)
}

func (p peers) GetSlotGroup(slot ids.Slot) ids.GroupID {
	return p.GetShard(ids.MakeInode(slot, 1)).Group
}

func (peers) IsCreatedBySplit(ids.GroupID) bool { return false }

func (p peers) GetClusterVersion() version.Format {
	return p.initialFormat
}

func (p peers) Prepare(_ context.Context, request *shardpb.PrepareRequest) (*shardpb.PrepareResponse, error) {
	p.PrepareCallCount++
	return callPeer(p.Cluster, p.Shards[request.Group-1], (*txn.Driver).Prepare, request)
}

func (p peers) Resolve(_ context.Context, request *shardpb.ResolveRequest) (*shardpb.ResolveResponse, error) {
	p.ResolveCallCount++
	return callPeer(p.Cluster, p.Shards[request.Group-1], (*txn.Driver).Resolve, request)
}

func (p peers) ResolveLater(group ids.GroupID, decision *shardpb.Decision, onResolved func()) {
	if !p.DropsDecisions {
		p.Go(func() {
			if _, err := p.Resolve(context.Background(), &shardpb.ResolveRequest{
				Group: uint32(group), Decisions: []*shardpb.Decision{decision},
			}); err == nil {
				onResolved()
			}
		})
	}
}

func (p peers) GetDecision(
	_ context.Context, request *shardpb.GetDecisionRequest,
) (*shardpb.GetDecisionResponse, error) {
	return callPeer(p.Cluster, p.Shards[request.Transaction.Decider-1], (*txn.Driver).GetDecision, request)
}

func (p peers) ReadAncestors(
	_ context.Context, request *shardpb.ReadAncestorsRequest,
) (*shardpb.ReadAncestorsResponse, error) {
	return callPeer(p.Cluster, p.GetShard(ids.Inode(request.Directory)), (*txn.Driver).ReadAncestors, request)
}
