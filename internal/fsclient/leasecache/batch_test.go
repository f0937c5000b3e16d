package leasecache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func makeLongUpdate(grants ...*namespacepb.LeaseGrant) *namespacepb.LeaseUpdate {
	return &namespacepb.LeaseUpdate{
		Cursor: &namespacepb.RecallCursor{Term: 1}, Grants: grants,
		DurationNs: int64(time.Second), LongDurationNs: int64(7 * time.Second), StableCtimeNs: 1,
	}
}

func TestExtensionCallsDoNotGrowWithShards(t *testing.T) {
	const shardCount, readTime = 100, 54 * time.Second
	f, batchCount := newFixture(), 0
	f.options.GetShard = func(slot ids.Slot) ids.GroupID { return ids.GroupID(slot) }
	f.options.RequestBatch = func() { batchCount++ }
	for ; f.now < readTime; f.now += 50 * time.Millisecond {
		// The leases start at different times.
		for slot := range ids.Slot(min(1+f.now/(50*time.Millisecond), shardCount)) {
			if inode := ids.MakeInode(slot, 2); f.GetState(inode).Value == nil {
				require.Less(t, f.now, 5*time.Second, "the lease of slot %d has expired", slot)
				f.FinishCall(f.BeginCall(ids.GroupID(slot)), makeLongUpdate(&namespacepb.LeaseGrant{
					Key: leasepb.MakeStateKey(inode).Encode(), State: new(namespacepb.InodeState), IsLong: true,
				}))
			}
		}
		if f.isBatchRequested.Load() {
			callStarts, _ := f.BeginBatch()
			response := new(leasepb.ExtendBatchResponse)
			for range callStarts {
				response.Updates = append(response.Updates, makeLongUpdate())
			}
			f.FinishBatch(callStarts, response)
		}
	}
	require.LessOrEqual(t, batchCount, 10)
	require.Zero(t, f.extensionCount)

	f.now = f.shards[0].long.extensionTime
	const usedShardCount = 10
	for slot := range ids.Slot(usedShardCount) {
		require.NotNil(t, f.GetState(ids.MakeInode(slot, 2)).Value)
	}
	callStarts, _ := f.BeginBatch()
	f.FinishBatch(callStarts, nil)
	require.Len(t, callStarts, shardCount)
	require.Equal(t, usedShardCount, f.extensionCount, "a failed batch takes one call per shard in use")
}

func TestSlowReplyAnswersOnlyTheCallersThatPrecededItsExpiry(t *testing.T) {
	f := newFixture()
	f.now = time.Minute
	require.True(t, f.Lookup(nil, ids.RootInode, "name").IsExpired)
	sentAt, callStart := f.now, f.BeginCall(testGroup)
	f.now += 3 * time.Second
	f.FinishCall(callStart, makeStateUpdate(1))
	for start, expected := range map[time.Duration]time.Duration{sentAt: time.Nanosecond, sentAt + time.Second: 0} {
		require.Equal(t, expected, f.LookupSince(nil, ids.RootInode, "name", start).Remaining)
		require.Equal(t, expected, f.GetStateSince(testFile, start).Remaining)
	}
}

func TestAllClientsShareFewRotatingRelays(t *testing.T) {
	slots, start := make(map[ids.Slot]bool), time.Unix(1e9, 0)
	for periodIndex := range 10 {
		for holderID := range uint64(100) {
			slots[chooseRelaySlot(holderID|1, start.Add(time.Duration(periodIndex)*relayRotationPeriod))] = true
		}
		require.Len(t, slots, (periodIndex+1)*relayCount)
	}
}

func TestReadAfterAnExpiryRevalidatesAStableInodeOnce(t *testing.T) {
	f := newFixture()
	state := &namespacepb.InodeState{Attributes: &namespacepb.Attributes{CtimeNs: 2}}
	f.applyGrants(&namespacepb.LeaseGrant{Key: leasepb.MakeStateKey(testFile).Encode(), State: state})
	readAfterExpiry := func(stableCtimeNs int64) {
		f.now += time.Minute
		require.True(t, f.GetState(testFile).IsExpired)
		update := makeLongUpdate()
		update.StableCtimeNs = stableCtimeNs
		f.FinishCall(f.BeginCall(testGroup), update)
	}
	readAfterExpiry(1)
	require.Zero(t, f.extensionCount)
	readAfterExpiry(2)
	require.Equal(t, 1, f.extensionCount)
	_, request := f.BeginExtension(testGroup)
	require.Contains(t, request.StaleInodes, uint64(testFile))
	readAfterExpiry(2)
	require.Equal(t, 1, f.extensionCount, "the leader has refused the revalidation")
}

func TestLongLeaseThatIsNotRenewedCausesFewExtensions(t *testing.T) {
	f := newFixture()
	f.FinishCall(f.BeginCall(testGroup), makeLongUpdate(&namespacepb.LeaseGrant{
		Key: leasepb.MakeStateKey(testFile).Encode(), State: new(namespacepb.InodeState), IsLong: true,
	}))
	f.applyGrants() // The leader has suspended its long leases.
	for ; f.now < 7*time.Second; f.now += 5 * time.Millisecond {
		previousCount := f.extensionCount
		if require.NotNil(t, f.GetState(testFile).Value); f.extensionCount > previousCount {
			f.applyGrants()
		}
	}
	require.LessOrEqual(t, f.extensionCount, 2)
}
