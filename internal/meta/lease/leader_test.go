package lease_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

const (
	root         = namespacetest.Root
	longDuration = lease.LongDurationFactor * lease.DefaultDuration
)

// fixture is the leader of one shard, whose holders never acknowledge. Waits advance its clock.
type fixture struct {
	*testing.T
	*lease.Leader
	cluster *namespacetest.Cluster
	client  *namespacetest.Client
}

func newFixture(t *testing.T, format version.Format) *fixture {
	f := &fixture{T: t, cluster: namespacetest.NewClusterWithFormat(t, 1, 1, format)}
	f.client = f.cluster.NewClient()
	f.cluster.Shards[0].LeaseDuration = lease.DefaultDuration
	f.startTerm()
	return f
}

func (f *fixture) startTerm() {
	shard := f.cluster.Shards[0]
	shard.StartTerm()
	f.Leader = shard.Leases
	require.NoError(f, f.RunMaintenance(f.Context()))
}

// measureMutation returns how long a mutation by a client without leases waits.
func (f *fixture) measureMutation(operation any) time.Duration {
	start := f.cluster.ReadMonotonicClock()
	mutation := &shardpb.Mutation{Request: f.cluster.NewClient().NewRequest(operation)}
	command := &shardpb.Command{Action: &shardpb.Command_Mutation{Mutation: mutation}}
	result, err := f.Propose(f.Context(), command)
	require.NoError(f, err)
	require.NoError(f, result.Err)
	return f.cluster.ReadMonotonicClock() - start
}

// leaseName returns the grants of a lookup in the root directory.
func (f *fixture) leaseName(holder uint64, name string) map[leasepb.Key]*namespacepb.LeaseGrant {
	request := &namespacepb.LeaseRequest{Holder: holder, IncludesAbsentName: true, MaxContentsEntries: 4}
	response, err := f.Lookup(f.cluster.Shards[0].NewReader(),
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
	require.Equal(t, lease.DefaultDuration, f.measureMutation(newCreate("other")))
	require.Zero(t, f.measureMutation(&namespacepb.Commit{Inode: file}))
}

func TestFormat1ShardGrantsNothing(t *testing.T) {
	require.Empty(t, newFixture(t, version.Format1).leaseName(1, "file"))
}

func TestN5RemovalBlocksTargetThatWasCreatedAfterItsRevocation(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	f.cluster.BeforePropose = func(*namespacetest.Shard, *shardpb.Command) error {
		f.cluster.BeforePropose = nil
		f.measureMutation(newCreate("file"))
		entry, err := f.client.Lookup(root, "file")
		require.NoError(t, err)
		request := &namespacepb.GetInodeRequest{Inode: entry.Inode, Lease: &namespacepb.LeaseRequest{Holder: 1}}
		response, err := f.GetInode(f.cluster.Shards[0].NewReader(), request)
		require.NoError(t, err)
		require.Empty(t, response.Lease.Grants)
		return nil
	}
	f.measureMutation(&namespacepb.Remove{Directory: root, Name: []byte("file")})
}

func TestN5ValueThatWasReadBeforeAMutationIsNotGranted(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	file := f.client.CreateFile(root, "file")
	update := f.GrantState(&namespacepb.LeaseRequest{Holder: 1}, ids.Inode(file), func(valueCount int) {
		require.Equal(t, 1, valueCount)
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
	f.cluster.AdvanceClock(lease.DefaultContentionPeriod)
	require.Contains(t, f.leaseName(1, "file"), contents)
	require.Contains(t, f.leaseName(1, "file"), name)
}

// startLongLeases gives lease.ManyHolders holders a long lease on a file, and returns its inode.
func (f *fixture) startLongLeases() uint64 {
	file := f.client.CreateFile(root, "stable")
	f.cluster.AdvanceClock(2 * lease.DefaultStablePeriod)
	// The first maintenance pass starts long leases, and logs the hash of the popular file.
	for _, isLong := range []bool{false, true, true} {
		for holder := range uint64(lease.ManyHolders) {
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
	for holder := range lease.HolderID(lease.ManyHolders) {
		require.NotNil(t, f.PollRecalls(holder+1, nil))
	}
	f.leaseName(1, "stable")
	require.LessOrEqual(t, f.measureMutation(commit), lease.DefaultDuration)
}

func TestN5SuccessiveLeadersShareOneWaitForLongLeases(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	stable := f.startLongLeases()
	// A create through the leader would wait until the long leases have expired.
	mutation := &shardpb.Mutation{Request: f.client.NewRequest(newCreate("recent"))}
	f.cluster.Shards[0].Apply(&shardpb.Command{Action: &shardpb.Command_Mutation{Mutation: mutation}})
	recent, err := f.client.Lookup(root, "recent")
	require.NoError(t, err)
	failureTime := f.cluster.ReadMonotonicClock()
	for range 3 {
		f.startTerm()
		require.Equal(t, lease.DefaultDuration, f.measureMutation(&namespacepb.Commit{Inode: recent.Inode}))
	}
	f.measureMutation(&namespacepb.Commit{Inode: stable})
	require.Equal(t, longDuration, f.cluster.ReadMonotonicClock()-failureTime)
}

func TestN5EvictedKeyIsStillAwaited(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	for index := range 5 {
		f.client.CreateFile(root, fmt.Sprint("file", index))
	}
	f.leaseName(1, "evicted")
	for index := range lease.MaxLeasedKeys {
		f.leaseName(2, fmt.Sprint(index))
	}
	f.leaseName(2, fmt.Sprint(lease.MaxLeasedKeys-1))
	require.Equal(t, lease.MaxLeasedKeys, f.CountLeasedKeys())
	require.Equal(t, lease.DefaultDuration, f.measureMutation(newCreate("evicted")))
	f.cluster.AdvanceClock(2 * lease.HolderRetention)
	require.NoError(t, f.RunMaintenance(t.Context()))
	require.Equal(t, lease.MaxLeasedKeys, f.CountRecords())
	require.Zero(t, f.CountHolders())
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
	f.cluster.BeforePropose = func(*namespacetest.Shard, *shardpb.Command) error { return context.Canceled }
	mutation := &shardpb.Mutation{Request: f.client.NewRequest(newCreate("file"))}
	_, err := f.Propose(t.Context(), &shardpb.Command{Action: &shardpb.Command_Mutation{Mutation: mutation}})
	require.Error(t, err)
	require.NotContains(t, f.leaseName(1, "file"), leasepb.MakeEntryKey(ids.RootInode, "file"))
	require.Contains(t, f.leaseName(1, "other"), leasepb.MakeEntryKey(ids.RootInode, "other"))
}

func TestN5DelayedMutationWaitsForItsOwnClientsNewerLease(t *testing.T) {
	for grantMutationCount, expected := range []time.Duration{0, lease.DefaultDuration} {
		f := newFixture(t, version.NewestFormat)
		file := ids.Inode(f.client.CreateFile(root, "file"))
		read := &namespacepb.LeaseRequest{Holder: 1, MutationCount: uint64(grantMutationCount)}
		require.Len(t, f.GrantState(read, file, func(int) {}).Grants, 1)
		ctx := lease.WithRequester(t.Context(), &namespacepb.LeaseRequest{
			Holder: 1, SuspendedKeys: []*namespacepb.LeaseKey{leasepb.MakeStateKey(file).Encode()},
		})
		mutation := &shardpb.Mutation{Request: f.client.NewRequest(&namespacepb.Commit{Inode: uint64(file)})}
		start := f.cluster.ReadMonotonicClock()
		_, err := f.Propose(ctx, &shardpb.Command{Action: &shardpb.Command_Mutation{Mutation: mutation}})
		require.NoError(t, err)
		require.Equal(t, expected, f.cluster.ReadMonotonicClock()-start)
	}
}

// After a silent failure, the election takes up to another second.
func TestChangeOfAPopularFileWaitsAtMostFourSecondsForAFailedLeader(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	commit := &namespacepb.Commit{Inode: f.startLongLeases()}
	f.startTerm()
	require.Equal(t, 4*time.Second, f.measureMutation(commit))
}
