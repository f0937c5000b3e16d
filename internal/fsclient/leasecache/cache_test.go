package leasecache

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

const (
	testGroup     ids.GroupID   = 1
	clientSession ids.SessionID = 7
	otherSession  ids.SessionID = 8
	leaseDuration               = 400 * time.Millisecond
	waitTimeout                 = 20 * time.Second
)

var (
	testKey   = leasepb.Key{Directory: ids.RootInode, Name: "work"}
	testValue = leasepb.Value{Subdirectory: 42}
)

// fixture connects a cache to a real lease table.
type fixture struct {
	*testing.T
	cache *Cache
	table *lease.Table
	term  atomic.Uint64
	// isPartitioned makes the leader drop renewals.
	isPartitioned atomic.Bool
	suspendedTime atomic.Int64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, table: lease.NewTable(leaseDuration)}
	f.term.Store(1)
	network := rpctest.NewNetwork(t)
	leader, address := network.NewEndpoint(pki.RoleMeta)
	leasepb.Renew.Handle(leader.Server, func(ctx context.Context, request *leasepb.RenewRequest) (*leasepb.RenewResponse, error) {
		response, err := f.table.Renew(ctx, request, func(context.Context) (uint64, error) { return f.term.Load(), nil })
		if f.isPartitioned.Load() {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return response, err
	})
	leasepb.Release.Handle(leader.Server, func(_ context.Context, request *leasepb.ReleaseRequest) (*leasepb.ReleaseResponse, error) {
		f.table.Release(request)
		return &leasepb.ReleaseResponse{}, nil
	})
	f.cache = New(leaderclient.New(leaderclient.Options{
		Pool:        network.NewIdleEndpoint(pki.Principal{Name: "client", Role: pki.RoleClient}).Pool,
		GetReplicas: func(ids.GroupID) []string { return []string{address} },
	}), func() ids.SessionID { return clientSession })
	f.cache.readClock = func() time.Duration { return ReadBootClock() + time.Duration(f.suspendedTime.Load()) }
	t.Cleanup(f.cache.Close)
	f.waitUntilCached()
	return f
}

// sendRead runs a lookup up to the leader's reply, and returns its delivery.
func (f *fixture) sendRead() (deliverReply func()) {
	ticket := f.cache.BeginRead(testGroup)
	isGranted := f.table.Grant(f.table.BeginRead(f.term.Load(), 0, ticket.Holder), testKey, testValue).IsLeased
	return func() { f.cache.Put(ticket, testKey, testValue, isGranted) }
}

func (f *fixture) isCached() bool {
	view := f.cache.NewView()
	value, remaining := view.Get(testGroup, testKey)
	return remaining > 0 && value == testValue
}

func (f *fixture) waitUntilCached() {
	require.Eventually(f, func() bool {
		f.sendRead()()
		return f.isCached()
	}, waitTimeout, time.Millisecond)
}

func (f *fixture) revokeKey(requester ids.SessionID) {
	release, err := f.table.Revoke(f.Context(), f.term.Load(), requester, testKey)
	require.NoError(f, err)
	release()
}

func TestN5RecallDropsKeyBeforeMutationProceeds(t *testing.T) {
	f := newFixture(t)
	for range 20 {
		f.revokeKey(otherSession)
		require.False(t, f.isCached())
		f.waitUntilCached()
	}
}

func TestN5GrantThatArrivesAfterItsRecallIsIgnored(t *testing.T) {
	f := newFixture(t)
	deliverReply := f.sendRead()
	f.revokeKey(otherSession)
	deliverReply()
	require.False(t, f.isCached())
}

func TestN5PartitionedClientExpiresBeforeMutationProceeds(t *testing.T) {
	f := newFixture(t)
	f.isPartitioned.Store(true)
	f.revokeKey(otherSession)
	require.False(t, f.isCached())
}

func TestN5SuspendCountsAgainstLease(t *testing.T) {
	f := newFixture(t)
	f.isPartitioned.Store(true)
	f.suspendedTime.Store(int64(leaseDuration))
	require.False(t, f.isCached())
}

func TestN5LeasesOfPreviousLeaderAreDropped(t *testing.T) {
	f := newFixture(t)
	deliverReply := f.sendRead()
	f.term.Add(1)
	f.revokeKey(otherSession)
	deliverReply()
	require.False(t, f.isCached())
	f.waitUntilCached()
}

func TestN5OwnMutationKeepsKeyOutOfCache(t *testing.T) {
	f := newFixture(t)
	f.cache.BeginMutation(testGroup, testKey)
	require.False(t, f.isCached())
	deliverDuring, deliverAfter := f.sendRead(), f.sendRead()
	deliverDuring()
	require.False(t, f.isCached())

	f.revokeKey(clientSession)
	f.cache.EndMutation(testKey)
	deliverAfter()
	require.False(t, f.isCached())
}

func TestN5AbandonedMutationWaitsForItsOwnClient(t *testing.T) {
	f := newFixture(t)
	f.revokeKey(otherSession) // Outwaits the predecessor, which would hide the recall.
	f.cache.BeginMutation(testGroup, testKey)
	f.cache.AbandonMutation(clientSession)
	f.cache.EndMutation(testKey)
	f.waitUntilCached()

	f.revokeKey(clientSession)
	require.False(t, f.isCached())
}

func TestIdleClientReleasesItsHolder(t *testing.T) {
	f := newFixture(t)
	holder := f.cache.BeginRead(testGroup).Holder
	require.Eventually(t, func() bool {
		return !f.table.Grant(f.table.BeginRead(1, 0, holder), testKey, testValue).IsLeased
	}, waitTimeout, 10*time.Millisecond)
	require.Zero(t, f.cache.BeginRead(testGroup).Holder)
}

func TestRemovedDirectoryLowersTheCredits(t *testing.T) {
	cache := New(nil, func() ids.SessionID { return clientSession })
	shard := &shardLeases{kind: shortLeases, values: map[leasepb.Key]leasepb.Value{testKey: testValue}}
	shard.credits.Store(maxCredits)
	cache.mu.shards[registrationID{testGroup, shortLeases}] = shard
	cache.BeginMutation(testGroup, leasepb.Key{Directory: ids.RootInode, Name: "file"})
	require.EqualValues(t, maxCredits, shard.credits.Load())
	cache.BeginMutation(testGroup, testKey)
	require.EqualValues(t, creditsAfterDrop, shard.credits.Load())
}

func TestInfrequentReadsStartNoRenewals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := New(nil, func() ids.SessionID { return clientSession })
		for range 4 * startReadCount {
			cache.Put(cache.BeginRead(testGroup), testKey, testValue, false)
			time.Sleep(demandWindow / 2)
		}
		require.Empty(t, cache.mu.shards)
	})
}
