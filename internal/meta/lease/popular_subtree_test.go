package lease_test

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/fsclient/leasecache"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// createBinaryTree returns the paths, relative to directory, of the ten files in each leaf.
func (f *fixture) createBinaryTree(directory uint64, depth int) (paths [][]string) {
	if depth == 0 {
		for index := range 10 {
			name := fmt.Sprint("module", index)
			f.client.CreateFile(directory, name)
			paths = append(paths, []string{name})
		}
		return paths
	}
	for _, name := range []string{"package0", "package1"} {
		for _, path := range f.createBinaryTree(f.client.MakeDirectory(directory, name, 0), depth-1) {
			paths = append(paths, append([]string{name}, path...))
		}
	}
	return paths
}

// resolveWithEmptyCache returns the size of each lookup response that a new client needs for paths.
func (f *fixture) resolveWithEmptyCache(holder uint64, paths [][]string) (responseSizes []int) {
	cache := leasecache.NewCache(leasecache.Options{
		HolderID: holder, ReadClock: f.cluster.ReadMonotonicClock,
		GetShard:         func(ids.Slot) ids.GroupID { return 1 },
		RequestExtension: func(ids.GroupID) {}, ObserveExtension: func(ids.GroupID, time.Duration, bool) {},
	})
	for _, index := range rand.New(rand.NewPCG(holder, 0)).Perm(len(paths)) {
		inode := ids.RootInode
		for _, name := range paths[index] {
			entry := cache.Lookup(nil, inode, name).Entry
			if entry == nil {
				callStart := cache.BeginLookup(inode, name)
				response, err := f.Lookup(f.cluster.Shards[0].NewReader(),
					&namespacepb.LookupRequest{Directory: uint64(inode), Name: []byte(name), Lease: callStart.Request})
				require.NoError(f, err)
				cache.FinishCall(callStart, response.Lease)
				entry, responseSizes = response.Entry, append(responseSizes, response.SizeVT())
			}
			inode = ids.Inode(entry.Inode)
		}
	}
	return responseSizes
}

func (f *fixture) makePathsPopular(paths [][]string) {
	for holder := range uint64(lease.DefaultPopularRequestCount) {
		f.resolveWithEmptyCache(100+holder, paths)
	}
}

func TestPopularTreeNeedsOneLookup(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	paths := f.createBinaryTree(root, 5)
	firstSizes := f.resolveWithEmptyCache(1, paths)
	require.Len(t, firstSizes, 42)
	f.makePathsPopular(paths)
	popularSizes := f.resolveWithEmptyCache(2, paths)
	require.Len(t, popularSizes, 1)
	t.Logf("response sizes: %v for the first client, %v for a later one", firstSizes, popularSizes)
}

func TestPrefetchIsBounded(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	paths := f.createBinaryTree(root, 8)
	f.SetPopularRequestCount(1)
	f.resolveWithEmptyCache(1, paths)
	responseSizes := f.resolveWithEmptyCache(2, paths)
	require.Greater(t, len(responseSizes), 1)
	require.InEpsilon(t, lease.MaxPrefetchedBytes, responseSizes[0], 0.1)
}

func TestRecallResetsPopularity(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	f.makePathsPopular(f.createBinaryTree(root, 1))
	entry, err := f.client.Lookup(root, "package1")
	require.NoError(t, err)
	key := leasepb.MakeContentsKey(ids.Inode(entry.Inode))
	require.Contains(t, f.leaseName(1, "package0"), key)

	f.measureMutation(&namespacepb.Create{Directory: entry.Inode, Name: []byte("new"), Mode: syscall.S_IFREG})
	f.cluster.AdvanceClock(lease.DefaultContentionPeriod)
	require.True(t, f.CanGrant(2, key))
	require.NotContains(t, f.leaseName(2, "package0"), key)
}

func TestClientsThatStartTogetherGetTheWholeTree(t *testing.T) {
	for _, interval := range []time.Duration{time.Millisecond, time.Second} {
		f := newFixture(t, version.NewestFormat)
		paths := f.createBinaryTree(root, 5)
		for holder := range uint64(lease.DefaultPopularRequestCount) {
			f.resolveWithEmptyCache(100+holder, [][]string{{"package0"}})
			f.cluster.AdvanceClock(interval)
		}
		isBurst := interval == time.Millisecond
		require.Equal(t, isBurst, len(f.resolveWithEmptyCache(1, paths)) == 1, "interval=%v", interval)
	}
}

func TestN5SharedSubtreeGrantsNoChangedValue(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	f.cluster.Shards[0].LeaseDuration = time.Millisecond // The change does not outlast the subtree.
	f.cluster.AdvanceClock(time.Minute)
	f.startTerm()
	f.cluster.AdvanceClock(time.Minute)
	f.makePathsPopular(f.createBinaryTree(root, 1))
	directory, err := f.client.Lookup(root, "package1")
	require.NoError(t, err)
	file, err := f.client.Lookup(directory.Inode, "module0")
	require.NoError(t, err)
	key := leasepb.MakeStateKey(ids.Inode(file.Inode))
	require.Contains(t, f.leaseName(1, "package0"), key)
	require.NotContains(t, f.leaseName(1, "package0"), key, "the same client gets the subtree once")

	f.measureMutation(&namespacepb.Commit{Inode: file.Inode, Size: 7})
	require.NotContains(t, f.leaseName(2, "package0"), key)
	f.cluster.AdvanceClock(100 * time.Millisecond)
	require.EqualValues(t, 7, f.leaseName(3, "package0")[key].GetState().GetAttributes().GetSize())
}

func TestFirstCreateWaitsForNoneOfManyClientsThatEnteredTheDirectory(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	f.startLongLeases()
	directory := f.client.MakeDirectory(f.client.MakeDirectory(root, "work", 0), "00", 0)
	lookUpName := func(maxContentsEntries uint32) {
		_, err := f.Lookup(f.cluster.Shards[0].NewReader(), &namespacepb.LookupRequest{
			Directory: directory, Name: []byte("other"),
			Lease: &namespacepb.LeaseRequest{Holder: 1, MaxContentsEntries: maxContentsEntries},
		})
		require.NoError(t, err)
	}
	lookUpName(namespacepb.SmallContentsEntries)
	create := &namespacepb.Create{Directory: directory, Name: []byte("job"), Mode: syscall.S_IFREG}
	require.Zero(t, f.measureMutation(create))

	f.measureMutation(&namespacepb.Remove{Directory: directory, Name: []byte("job")})
	lookUpName(2 * namespacepb.SmallContentsEntries)
	require.Equal(t, lease.DefaultDuration, f.measureMutation(create), "a second miss leases the contents")
}
