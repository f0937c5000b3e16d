package lease

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespace"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const (
	root         = namespacetest.Root
	longDuration = LongDurationFactor * DefaultDuration
)

// fixture is the leader of one shard, whose holders never acknowledge. Waits advance its clock.
type fixture struct {
	*testing.T
	*Leader
	cluster    *namespacetest.Cluster
	client     *namespacetest.Client
	suspension SuspensionTimer
	now        time.Duration
	// beforeApply, if not nil, runs once between a revocation and the application of its command.
	beforeApply func()
}

func newFixture(t *testing.T, format version.Format) *fixture {
	f := &fixture{T: t, cluster: namespacetest.NewClusterWithFormat(t, 1, 1, format), now: time.Hour}
	f.client = f.cluster.NewClient()
	f.startTerm()
	setLeases := &shardpb.Command_SetLeases{SetLeases: &shardpb.SetLeases{LeaseDurationNs: int64(DefaultDuration)}}
	f.cluster.GetShard(ids.RootInode).Apply(&shardpb.Command{Action: setLeases})
	return f
}

func (f *fixture) Now() int64                        { return f.cluster.Now() }
func (f *fixture) ReadMonotonicClock() time.Duration { return f.now }

func (f *fixture) WaitForSignal(_ context.Context, _ <-chan struct{}, timeout time.Duration) error {
	f.advanceClock(timeout)
	return nil
}

func (f *fixture) advanceClock(duration time.Duration) {
	f.now += duration
	f.cluster.AdvanceClock(duration)
}

func (f *fixture) startTerm() {
	shard := f.cluster.GetShard(ids.RootInode)
	f.Leader = NewLeader(Options{
		Term: uint64(f.now), Duration: DefaultDuration, Machine: shard.Machine, Database: f.cluster.Database,
		Runtime:      f,
		NotifyHolder: func(HolderID) {}, Suspension: &f.suspension,
		Propose: func(_ context.Context, command *shardpb.Command) (*namespace.Result, error) {
			if hook := f.beforeApply; hook != nil {
				f.beforeApply = nil
				hook()
			}
			result := shard.Apply(command)
			if f.ObserveResult(result); result.HasSetLongLeases {
				f.suspension.ObserveRecord(shard.Machine.GetShardRecord(), f.now)
			}
			return result, nil
		},
	})
	require.NoError(f, f.RunMaintenance(f.Context()))
}

// measureMutation returns how long a mutation by a client without leases waits.
func (f *fixture) measureMutation(operation any) time.Duration {
	start, mutation := f.now, &shardpb.Mutation{Request: f.cluster.NewClient().NewRequest(operation)}
	result, err := f.Propose(f.Context(), &shardpb.Command{Action: &shardpb.Command_Mutation{Mutation: mutation}})
	require.NoError(f, err)
	require.NoError(f, result.Err)
	return f.now - start
}

// leaseName returns the grants of a lookup in the root directory.
func (f *fixture) leaseName(holder uint64, name string) map[leasepb.Key]*namespacepb.LeaseGrant {
	request := &namespacepb.LeaseRequest{Holder: holder, IncludesAbsentName: true, MaxContentsEntries: 4}
	response, err := f.Lookup(f.newReader(),
		&namespacepb.LookupRequest{Directory: root, Name: []byte(name), Lease: request})
	require.NoError(f, err)
	grants := make(map[leasepb.Key]*namespacepb.LeaseGrant)
	for _, grant := range response.Lease.GetGrants() {
		grants[leasepb.DecodeKey(grant.Key)] = grant
	}
	return grants
}

func newCreate(name string) *namespacepb.Create {
	return &namespacepb.Create{Directory: root, Name: []byte(name), Mode: syscall.S_IFREG}
}

func TestN5DeadHolderCostsOneDuration(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	file := f.client.CreateFile(root, "file")
	f.leaseName(1, "file")
	require.Equal(t, DefaultDuration, f.measureMutation(newCreate("other")))
	require.Zero(t, f.measureMutation(&namespacepb.Commit{Inode: file}))
}

func TestFormat1ShardGrantsNothing(t *testing.T) {
	require.Empty(t, newFixture(t, version.Format1).leaseName(1, "file"))
}

func TestN5RemovalBlocksTargetThatWasCreatedAfterItsRevocation(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	f.beforeApply = func() {
		f.measureMutation(newCreate("file"))
		entry, err := f.client.Lookup(root, "file")
		require.NoError(t, err)
		request := &namespacepb.GetInodeRequest{Inode: entry.Inode, Lease: &namespacepb.LeaseRequest{Holder: 1}}
		response, err := f.GetInode(f.newReader(), request)
		require.NoError(t, err)
		require.Empty(t, response.Lease.Grants)
	}
	f.measureMutation(&namespacepb.Remove{Directory: root, Name: []byte("file")})
}

func TestN5ValueThatWasReadBeforeAMutationIsNotGranted(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	file := f.client.CreateFile(root, "file")
	update := f.grantValues(&namespacepb.LeaseRequest{Holder: 1}, func(o *offer) {
		o.addState(ids.Inode(file))
		require.Len(t, o.values, 1)
		f.measureMutation(&namespacepb.Commit{Inode: file})
	})
	require.Empty(t, update.Grants)
}

func TestContendedKeysAreNotLeasedUntilTheyStayUnchanged(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	contents, name := leasepb.MakeContentsKey(ids.RootInode), leasepb.MakeEntryKey(ids.RootInode, "file")
	require.Contains(t, f.leaseName(1, "file"), contents)
	f.measureMutation(newCreate("file"))
	require.NotContains(t, f.leaseName(1, "file"), contents)
	require.Contains(t, f.leaseName(1, "file"), name)
	f.measureMutation(&namespacepb.Remove{Directory: root, Name: []byte("file")})
	require.NotContains(t, f.leaseName(1, "file"), name)
	f.advanceClock(defaultContentionPeriod)
	require.Contains(t, f.leaseName(1, "file"), contents)
	require.Contains(t, f.leaseName(1, "file"), name)
}

// startLongLeases gives ManyHolders holders a long lease on a file, and returns its inode.
func (f *fixture) startLongLeases() uint64 {
	file := f.client.CreateFile(root, "stable")
	f.advanceClock(2 * DefaultStablePeriod)
	for _, isLong := range []bool{false, true} {
		for holder := range uint64(ManyHolders) {
			require.Equal(f, isLong, f.leaseName(holder+1, "stable")[leasepb.MakeStateKey(ids.Inode(file))].IsLong)
		}
		require.NoError(f, f.RunMaintenance(f.Context()))
	}
	return file
}

func TestN5OnlyTheFirstChangeOfAStableInodeWaitsForLongLeases(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	commit := &namespacepb.Commit{Inode: f.startLongLeases()}
	require.Equal(t, longDuration, f.measureMutation(commit))
	for holder := range HolderID(ManyHolders) {
		require.NotNil(t, f.PollRecalls(holder+1, nil))
	}
	f.leaseName(1, "stable")
	require.LessOrEqual(t, f.measureMutation(commit), DefaultDuration)
}

func TestN5SuccessiveLeadersShareOneWaitForLongLeases(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	stable, recent := f.startLongLeases(), f.client.CreateFile(root, "recent")
	failureTime := f.now
	for range 3 {
		f.startTerm()
		require.Equal(t, DefaultDuration, f.measureMutation(&namespacepb.Commit{Inode: recent}))
	}
	f.measureMutation(&namespacepb.Commit{Inode: stable})
	require.Equal(t, longDuration, f.now-failureTime)
}

func TestN5EvictedKeyIsStillAwaited(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	for index := range 5 {
		f.client.CreateFile(root, fmt.Sprint("file", index))
	}
	f.leaseName(1, "evicted")
	for index := range maxLeasedKeys {
		f.leaseName(2, fmt.Sprint(index))
	}
	f.leaseName(2, fmt.Sprint(maxLeasedKeys-1))
	require.Equal(t, maxLeasedKeys, f.leased.Len())
	require.Equal(t, DefaultDuration, f.measureMutation(newCreate("evicted")))
	f.advanceClock(2 * holderRetention)
	require.NoError(t, f.RunMaintenance(t.Context()))
	require.Len(t, f.records, maxLeasedKeys)
	require.Empty(t, f.holders)
}

func TestN5NameWithAnIntentIsNotLeasable(t *testing.T) {
	cluster := namespacetest.NewCluster(t, 2, 1)
	client := cluster.NewClient()
	source := client.MakeDirectory(root, "source", 0)
	require.NotSame(t, cluster.GetShard(ids.RootInode), cluster.GetShard(ids.Inode(source)))
	client.CreateFile(source, "file")
	cluster.DropsDecisions = true
	client.Mutate(namespacetest.NewRename(source, "file", root, "file"))
	reader := cluster.GetShard(ids.Inode(source)).NewReader()
	_, isLeasable := reader.ReadLeasableEntry(ids.Inode(source), []byte("file"))
	require.False(t, isLeasable)
	names, _ := reader.ReadLeasableNames(ids.Inode(source), 1)
	require.Len(t, names, 1)
	require.Nil(t, names[0].Entry)
}

func TestN5KeysOfAProposalInDoubtAreNotGranted(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	f.options.Propose = func(context.Context, *shardpb.Command) (*namespace.Result, error) {
		return nil, context.Canceled
	}
	mutation := &shardpb.Mutation{Request: f.client.NewRequest(newCreate("file"))}
	_, err := f.Propose(t.Context(), &shardpb.Command{Action: &shardpb.Command_Mutation{Mutation: mutation}})
	require.Error(t, err)
	require.NotContains(t, f.leaseName(1, "file"), leasepb.MakeEntryKey(ids.RootInode, "file"))
	require.Contains(t, f.leaseName(1, "other"), leasepb.MakeEntryKey(ids.RootInode, "other"))
}

func TestN5DelayedMutationWaitsForItsOwnClientsNewerLease(t *testing.T) {
	for grantMutationCount, expected := range []time.Duration{0, DefaultDuration} {
		f := newFixture(t, version.NewestFormat)
		file := ids.Inode(f.client.CreateFile(root, "file"))
		read := &namespacepb.LeaseRequest{Holder: 1, MutationCount: uint64(grantMutationCount)}
		require.Len(t, f.grantValues(read, func(o *offer) { o.addState(file) }).Grants, 1)
		ctx := WithRequester(t.Context(), &namespacepb.LeaseRequest{
			Holder: 1, SuspendedKeys: []*namespacepb.LeaseKey{leasepb.MakeStateKey(file).Encode()},
		})
		mutation := &shardpb.Mutation{Request: f.client.NewRequest(&namespacepb.Commit{Inode: uint64(file)})}
		start := f.now
		_, err := f.Propose(ctx, &shardpb.Command{Action: &shardpb.Command_Mutation{Mutation: mutation}})
		require.NoError(t, err)
		require.Equal(t, expected, f.now-start)
	}
}
