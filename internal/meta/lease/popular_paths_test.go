package lease_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/lease"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// makePopularDirectories creates directories in the root, which ManyHolders holders then look up.
func (f *fixture) makePopularDirectories(names ...string) {
	for _, name := range names {
		f.client.MakeDirectory(root, name, 0)
	}
	for holder := range uint64(lease.ManyHolders) {
		for _, name := range names {
			f.leaseName(holder+1, name)
		}
	}
	require.NoError(f, f.RunMaintenance(f.Context()))
}

func (f *fixture) isNameLeaseLong(name string) bool {
	return f.leaseName(1, name)[leasepb.MakeEntryKey(ids.RootInode, name)].GetIsLong()
}

func TestN5OnlyAChangeOfAPopularKeyWaitsForItsLongLease(t *testing.T) {
	mode := uint32(0o700)
	for _, change := range []any{
		namespacetest.NewRename(root, "popular", root, "renamed"),
		&namespacepb.SetAttributes{Inode: root, Changes: &namespacepb.AttributeChanges{Mode: &mode}},
	} {
		for termCount := range 3 {
			f := newFixture(t, version.NewestFormat)
			f.cluster.AdvanceClock(2 * lease.DefaultStablePeriod)
			f.makePopularDirectories("popular")
			require.True(t, f.isNameLeaseLong("popular"))
			for range termCount {
				f.startTerm()
			}
			require.Equal(t, lease.DefaultDuration, f.measureMutation(newCreate("file")))
			require.Equal(t, longDuration-lease.DefaultDuration, f.measureMutation(change))
		}
	}
}

func TestExtensionGrantsUsedKeyWithItsPopularSiblings(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	f.cluster.AdvanceClock(2 * lease.DefaultStablePeriod)
	f.client.MakeDirectory(root, "unpopular", 0)
	f.makePopularDirectories("a", "b")
	update, err := f.Extend(&leasepb.ExtendRequest{
		Lease:   &namespacepb.LeaseRequest{Holder: 1, IncludesPopularNames: true},
		UsedKey: leasepb.MakeEntryKey(ids.RootInode, "a").Encode(),
	})
	require.NoError(t, err)
	var names []string
	for _, grant := range update.Grants {
		if require.True(t, grant.IsLong); grant.Entry != nil {
			names = append(names, string(grant.Key.Name))
		}
	}
	require.Equal(t, []string{"a", "b"}, names)
}

func TestFailedRevalidationUpdatesTheDirectoryLease(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	outdated := f.cluster.GetAttributes(root)
	f.startLongLeases()
	revalidate := func(attributes *namespacepb.Attributes) *namespacepb.LeaseUpdate {
		update, err := f.Extend(&leasepb.ExtendRequest{
			Lease:       &namespacepb.LeaseRequest{Holder: 1},
			StaleInodes: []uint64{root}, AttributeHashes: []uint64{leasepb.HashAttributes(attributes)},
		})
		require.NoError(t, err)
		return update
	}
	update := revalidate(outdated)
	require.Empty(t, update.RevalidatedInodes)
	require.Equal(t, []uint64{root}, revalidate(update.Grants[0].State.Attributes).RevalidatedInodes)
}

func TestN5NewLeaderWaitsForAnEvictedPopularKey(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	f.cluster.AdvanceClock(2 * lease.DefaultStablePeriod)
	f.makePopularDirectories("oldest")
	f.cluster.AdvanceClock(lease.DefaultStablePeriod)
	f.SetPopularRequestCount(1)
	for index := range lease.MaxPopularKeys {
		f.client.MakeDirectory(root, fmt.Sprint(index), 0)
	}
	for index := range lease.MaxPopularKeys {
		f.leaseName(uint64(index+1), fmt.Sprint(index))
	}
	require.True(t, f.isNameLeaseLong("oldest"))
	require.NoError(t, f.RunMaintenance(t.Context()))
	require.False(t, f.isNameLeaseLong("oldest"))
	f.startTerm()
	chown := &namespacepb.SetAttributes{Inode: root, Changes: &namespacepb.AttributeChanges{Uid: new(uint32(1))}}
	require.Equal(t, longDuration, f.measureMutation(chown))
}

// A client checks the directory's permissions under the lease of each name, so that lease must not be the longer one.
func TestN5NameLeaseIsShortUntilItsDirectoryKeyIsLogged(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	f.cluster.AdvanceClock(2 * lease.DefaultStablePeriod)
	f.makePopularDirectories("popular")
	chown := &namespacepb.SetAttributes{Inode: root, Changes: &namespacepb.AttributeChanges{Uid: new(uint32(1))}}
	f.measureMutation(chown)
	grant := f.leaseName(1, "popular")[leasepb.MakeEntryKey(ids.RootInode, "popular")]
	require.NotNil(t, grant)
	require.False(t, grant.IsLong)
	require.NoError(t, f.RunMaintenance(t.Context()))
	require.True(t, f.isNameLeaseLong("popular"))
	require.Equal(t, longDuration, f.measureMutation(chown))
}

func TestReadOfADirectoryLeasesTheNextComponent(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	subdirectory := f.client.MakeDirectory(root, "subdirectory", 0)
	f.client.CreateFile(root, "file")
	for name, expectedKey := range map[string]leasepb.Key{
		"subdirectory": leasepb.MakeContentsKey(ids.Inode(subdirectory)),
		"absent":       leasepb.MakeEntryKey(ids.RootInode, "absent"),
		"in/valid":     leasepb.MakeDirectoryKey(ids.RootInode),
	} {
		response, err := f.GetInode(f.cluster.Shards[0].NewReader(), &namespacepb.GetInodeRequest{
			Inode: root, Lease: &namespacepb.LeaseRequest{
				Holder: 1, MaxContentsEntries: 1, IncludesAbsentName: true, FurtherNames: [][]byte{[]byte(name)},
			},
		})
		require.NoError(t, err)
		grants := response.Lease.Grants
		require.Equal(t, expectedKey, leasepb.DecodeKey(grants[len(grants)-1].Key))
	}
}
