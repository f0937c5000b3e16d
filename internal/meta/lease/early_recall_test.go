package lease_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestUnlinkAlsoRecallsTheNameOfItsDirectory(t *testing.T) {
	f := newFixture(t, version.NewestFormat)
	job := f.client.Mutate(&namespacepb.Create{Directory: root, Name: []byte("job"), Mode: syscall.S_IFDIR}).Entry.Inode
	f.client.CreateFile(job, "file")
	f.leaseName(1, "job")
	_, err := f.Lookup(f.cluster.Shards[0].NewReader(),
		&namespacepb.LookupRequest{Directory: job, Name: []byte("file"), Lease: &namespacepb.LeaseRequest{Holder: 1}})
	require.NoError(t, err)

	f.measureMutation(&namespacepb.Remove{Directory: job, Name: []byte("file")})
	var recalled []leasepb.Key
	for _, key := range f.PollRecalls(1, nil).GetRecalls() {
		recalled = append(recalled, leasepb.DecodeKey(key))
	}
	require.Subset(t, recalled,
		[]leasepb.Key{leasepb.MakeEntryKey(ids.RootInode, "job"), leasepb.MakeContentsKey(ids.RootInode)})
}
