package leasecache

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	testGroup ids.GroupID = 1
	testFile  ids.Inode   = 42
)

// fixture is a cache whose responses and clock the test supplies.
type fixture struct {
	*Cache
	now            time.Duration
	extensionCount int
}

// newFixture leases an empty root directory that only its owner may use.
func newFixture() *fixture {
	f := new(fixture)
	f.Cache = NewCache(Options{
		HolderID: 1, GetShard: func(ids.Slot) ids.GroupID { return testGroup },
		ReadClock:        func() time.Duration { return f.now },
		RequestExtension: func(ids.GroupID) { f.extensionCount++ },
		ObserveExtension: func(ids.GroupID, time.Duration, bool) {},
	})
	root := &namespacepb.InodeState{Attributes: &namespacepb.Attributes{Mode: syscall.S_IFDIR | 0o700, Uid: 1}}
	f.applyGrants(
		&namespacepb.LeaseGrant{Key: leasepb.MakeDirectoryKey(ids.RootInode).Encode(), State: root},
		&namespacepb.LeaseGrant{Key: leasepb.MakeStateKey(ids.RootInode).Encode(), State: root},
		&namespacepb.LeaseGrant{Key: leasepb.MakeContentsKey(ids.RootInode).Encode()},
	)
	return f
}

func (f *fixture) applyGrants(grants ...*namespacepb.LeaseGrant) {
	f.FinishCall(f.BeginCall(testGroup), &namespacepb.LeaseUpdate{
		Cursor: &namespacepb.RecallCursor{Term: 1}, DurationNs: int64(time.Second), Grants: grants,
	})
}

func (f *fixture) isLeased(name string) bool {
	return f.Lookup(nil, ids.RootInode, name).Remaining > 0
}

func TestOnlyALeaseInUseIsExtended(t *testing.T) {
	f := newFixture()
	require.True(t, f.isLeased("name"))
	f.now = time.Minute
	require.False(t, f.isLeased("name"))
	require.Zero(t, f.extensionCount)

	f.applyGrants()
	f.now += 900 * time.Millisecond
	require.True(t, f.isLeased("name") && f.isLeased("other"))
	require.Equal(t, 1, f.extensionCount)
}

func TestErrorsOtherThanAbsenceAreLeftToTheShard(t *testing.T) {
	f := newFixture()
	for _, name := range []string{"", "..", "a/b", strings.Repeat("n", namespacepb.MaxNameLength+1)} {
		require.False(t, f.isLeased(name), "name %q", name)
	}
	for uid, isAllowed := range map[uint32]bool{1: true, 2: false} {
		caller := &namespacepb.Caller{Uid: uid, CheckPermissions: true}
		require.Equal(t, isAllowed, f.Lookup(caller, ids.RootInode, "name").Remaining > 0)
		require.Equal(t, isAllowed, f.ListDirectory(caller, ids.RootInode) != nil)
	}
}

func TestN5RecallIsAcknowledgedAfterItsReleaseHook(t *testing.T) {
	f, key := newFixture(), leasepb.MakeContentsKey(ids.RootInode)
	var released []leasepb.Key
	f.SetReleaseHook(func(key leasepb.Key) {
		require.False(t, f.isLeased("name"))
		require.Zero(t, f.BeginCall(testGroup).Request.Acknowledged.Sequence)
		released = append(released, key)
	})
	f.ApplyRecalls(testGroup, &namespacepb.LeaseUpdate{
		Cursor: &namespacepb.RecallCursor{Term: 1, Sequence: 1}, Recalls: []*namespacepb.LeaseKey{key.Encode()},
	})
	require.EqualValues(t, 1, f.ReleaseRecalledKeys()[uint32(testGroup)].Sequence)
	require.Equal(t, []leasepb.Key{key}, released)
}

func TestGrowthGrantExpiresBeforeItsLease(t *testing.T) {
	f := newFixture()
	state := &namespacepb.InodeState{GrowthGrantBytes: 1}
	f.applyGrants(&namespacepb.LeaseGrant{Key: leasepb.MakeStateKey(testFile).Encode(), State: state})
	require.EqualValues(t, 1, f.GetState(testFile).Value.GrowthGrantBytes)
	f.now += growthGrantLifetime
	f.applyGrants()
	require.Zero(t, f.GetState(testFile).Value.GrowthGrantBytes)
}

func TestSizeIsBounded(t *testing.T) {
	f, state := newFixture(), new(namespacepb.InodeState)
	for inode := range ids.Inode(2 * maxValueCount) {
		f.applyGrants(&namespacepb.LeaseGrant{Key: leasepb.MakeStateKey(inode).Encode(), State: state})
	}
	require.LessOrEqual(t, len(f.shards[testGroup].inodes), maxValueCount)
}

// makeStateUpdate returns an update of the given term that grants the state of testFile.
func makeStateUpdate(term uint64) *namespacepb.LeaseUpdate {
	grant := &namespacepb.LeaseGrant{Key: leasepb.MakeStateKey(testFile).Encode(), State: new(namespacepb.InodeState)}
	return &namespacepb.LeaseUpdate{
		Cursor: &namespacepb.RecallCursor{Term: term}, DurationNs: int64(time.Second),
		Grants: []*namespacepb.LeaseGrant{grant},
	}
}

func TestN5GrantThatOverlapsOwnMutationIsIgnored(t *testing.T) {
	f := newFixture()
	before := f.BeginCall(testGroup)
	commit := &namespacepb.MutateRequest_Commit{Commit: &namespacepb.Commit{Inode: uint64(testFile)}}
	mutation := f.BeginMutation(&namespacepb.MutateRequest{Operation: commit})
	during := f.BeginCall(testGroup)
	f.FinishCall(f.BeginCall(testGroup), makeStateUpdate(1))
	require.Nil(t, f.GetState(testFile).Value)
	f.EndMutation(mutation, nil)
	for _, callStart := range []CallStart{before, during} {
		f.FinishCall(callStart, makeStateUpdate(1))
		require.Nil(t, f.GetState(testFile).Value)
	}
	f.FinishCall(f.BeginCall(testGroup), makeStateUpdate(1))
	require.NotNil(t, f.GetState(testFile).Value)
}

func TestN5GrantThatArrivesAfterItsRecallIsIgnored(t *testing.T) {
	f := newFixture()
	callStart := f.BeginCall(testGroup)
	f.ApplyRecalls(testGroup, &namespacepb.LeaseUpdate{
		Cursor:  &namespacepb.RecallCursor{Term: 1, Sequence: 1},
		Recalls: []*namespacepb.LeaseKey{leasepb.MakeStateKey(testFile).Encode()},
	})
	f.FinishCall(callStart, makeStateUpdate(1))
	require.Nil(t, f.GetState(testFile).Value)
}

func TestN5LeasesOfPreviousLeaderAreDropped(t *testing.T) {
	f := newFixture()
	delayed := f.BeginCall(testGroup)
	update := makeStateUpdate(2)
	update.Grants = nil
	f.FinishCall(f.BeginCall(testGroup), update)
	require.False(t, f.isLeased("name"))
	f.FinishCall(delayed, makeStateUpdate(1))
	require.Nil(t, f.GetState(testFile).Value)
}

func TestEarlyExtensionSkipsARecentLease(t *testing.T) {
	f := newFixture()
	f.ExtendEarly(ids.RootInode)
	require.Zero(t, f.extensionCount)
	f.now = 300 * time.Millisecond
	f.ExtendEarly(ids.RootInode)
	f.ExtendEarly(ids.RootInode)
	require.Equal(t, 1, f.extensionCount)
}
