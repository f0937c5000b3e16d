package lease_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func (f *fixture) isStateLeaseLong(inode uint64) bool {
	return f.GrantState(&namespacepb.LeaseRequest{Holder: 1}, ids.Inode(inode), func(int) {}).Grants[0].IsLong
}

// createNestedFile returns a file that no lookup in the root directory leases.
// Its directory is too large for a prefetch.
func (f *fixture) createNestedFile() uint64 {
	directory := f.client.MakeDirectory(root, "directory", 0)
	for index := range namespacepb.SmallContentsEntries {
		f.client.CreateFile(directory, strconv.Itoa(index))
	}
	return f.client.CreateFile(directory, "file")
}

func TestNewLeaderDoesNotWaitForAStableInodeWithoutALongLease(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	unleased := f.createNestedFile()
	leased := f.startLongLeases()
	require.False(t, f.isStateLeaseLong(unleased))
	for range 2 {
		f.startTerm()
	}
	require.Equal(t, lease.DefaultDuration, f.measureMutation(&namespacepb.Commit{Inode: unleased}))
	require.Equal(t, longDuration-lease.DefaultDuration, f.measureMutation(&namespacepb.Commit{Inode: leased}))
}

func TestN5Format5ShardLogsNoFilter(t *testing.T) {
	f := newFixture(t, version.Format5)
	file := f.createNestedFile()
	f.cluster.AdvanceClock(2 * lease.DefaultStablePeriod)
	f.makePopularDirectories("popular")
	require.True(t, f.isStateLeaseLong(file))
	f.startTerm()
	require.Equal(t, longDuration, f.measureMutation(&namespacepb.Commit{Inode: file}))
}

func TestN5InodeIsRevalidatedOnlyAfterItsHashIsLogged(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	file := f.createNestedFile()
	f.startLongLeases()
	request := &leasepb.ExtendRequest{
		Lease:       &namespacepb.LeaseRequest{Holder: 1},
		StaleInodes: []uint64{file}, AttributeHashes: []uint64{leasepb.HashAttributes(f.cluster.GetAttributes(file))},
	}
	var revalidatedCounts []int
	revalidateFile := func(*namespacetest.Shard, *shardpb.Command) error {
		update, err := f.Extend(request)
		revalidatedCounts = append(revalidatedCounts, len(update.GetRevalidatedInodes()))
		return err
	}
	require.NoError(t, revalidateFile(nil, nil))
	f.cluster.BeforePropose = revalidateFile
	require.NoError(t, f.RunMaintenance(t.Context()))
	require.NoError(t, revalidateFile(nil, nil))
	require.Equal(t, []int{0, 0, 1}, revalidatedCounts, "before, during and after the proposal")
}

func TestN5RevalidationRefusesAMovedFrozenDirectory(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	parent, request := f.client.MakeDirectory(root, "parent", 0), new(leasepb.ExtendRequest)
	for _, name := range []string{"unmoved", "moved"} {
		directory := f.client.MakeDirectory(root, name, 0)
		f.client.Mutate(&namespacepb.ChangeSeal{
			Inode: directory, Action: namespacepb.ChangeSeal_ACTION_FREEZE,
			Mark: &namespacepb.SealMark{Root: directory, Id: 1},
		})
		request.StaleInodes = append(request.StaleInodes, directory)
		hash := leasepb.HashAttributes(f.cluster.GetAttributes(directory))
		request.AttributeHashes = append(request.AttributeHashes, hash)
	}
	f.client.Mutate(namespacetest.NewRename(root, "moved", parent, "moved"))
	f.startLongLeases()
	request.Lease = &namespacepb.LeaseRequest{Holder: 1}
	// The first call requests the stable keys, which the maintenance logs.
	_, err := f.Extend(request)
	require.NoError(t, err)
	require.NoError(t, f.RunMaintenance(t.Context()))
	update, err := f.Extend(request)
	require.NoError(t, err)
	require.Equal(t, request.StaleInodes[:1], update.RevalidatedInodes)
}

func TestRevalidationRefusesAnOldAtime(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	file := f.startLongLeases()
	oldHash := leasepb.HashAttributes(f.cluster.GetAttributes(file))
	revalidateFile := func(holder uint64) []uint64 {
		update, err := f.Extend(&leasepb.ExtendRequest{
			Lease:       &namespacepb.LeaseRequest{Holder: holder},
			StaleInodes: []uint64{file}, AttributeHashes: []uint64{oldHash},
		})
		require.NoError(t, err)
		return update.GetRevalidatedInodes()
	}
	require.Equal(t, []uint64{file}, revalidateFile(1))
	_, err := f.Propose(t.Context(), &shardpb.Command{Action: &shardpb.Command_RecordAccesses{
		RecordAccesses: &namespacepb.ReportAccessesRequest{
			Accesses: []*namespacepb.InodeAccess{{Inode: file, TimeNs: f.cluster.Now()}},
		},
	}})
	require.NoError(t, err)
	require.NotEqual(t, oldHash, leasepb.HashAttributes(f.cluster.GetAttributes(file)))
	require.Empty(t, revalidateFile(2))
}

func TestN5PopularNewFileGetsALongLease(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	f.startLongLeases()
	directory := f.client.MakeDirectory(root, "directory", 0)
	unpopular, popular := f.client.CreateFile(directory, "unpopular"), f.client.CreateFile(directory, "popular")
	leaseFiles := func() {
		for holder := range uint64(lease.DefaultPopularRequestCount) {
			f.GrantState(&namespacepb.LeaseRequest{Holder: holder + 1}, ids.Inode(popular), func(int) {})
		}
		require.False(t, f.isStateLeaseLong(unpopular))
		require.NoError(t, f.RunMaintenance(t.Context()))
	}
	leaseFiles()
	require.False(t, f.isStateLeaseLong(popular), "the file has just changed")
	f.cluster.AdvanceClock(lease.DefaultStablePeriod / 10)
	for range 3 {
		leaseFiles()
		require.True(t, f.isStateLeaseLong(popular))
	}
	f.startTerm()
	require.Equal(t, lease.DefaultDuration, f.measureMutation(&namespacepb.Commit{Inode: unpopular}))
	require.Equal(t, longDuration-lease.DefaultDuration, f.measureMutation(&namespacepb.Commit{Inode: popular}))
}

func TestPopularInodeStaysInTheFilterUntilItsHoldersRevalidateIt(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	file := f.createNestedFile()
	for holder := range uint64(lease.ManyHolders) {
		f.GrantState(&namespacepb.LeaseRequest{Holder: holder + 1}, ids.Inode(file), func(int) {})
	}
	for range 10 {
		f.cluster.AdvanceClock(lease.DefaultDuration)
		require.NoError(t, f.RunMaintenance(t.Context()))
	}
	update, err := f.Extend(&leasepb.ExtendRequest{
		Lease:       &namespacepb.LeaseRequest{Holder: 1},
		StaleInodes: []uint64{file}, AttributeHashes: []uint64{leasepb.HashAttributes(f.cluster.GetAttributes(file))},
	})
	require.NoError(t, err)
	require.Equal(t, []uint64{file}, update.RevalidatedInodes)
}
