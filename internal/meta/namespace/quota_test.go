package namespace_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/shardpb"
)

func TestQuotaCountsExtendedAttributesAndHeldUnlinkedFiles(t *testing.T) {
	f := newFile(t)
	project := f.MakeDirectory(root, "project", 0)
	f.Mutate(newChange(project, &namespacepb.AttributeChanges{Project: &project}))
	request := &namespacepb.SetQuotaRequest{
		Quota: &namespacepb.Quota{Project: project, Limit: &namespacepb.Usage{Bytes: 10}},
	}
	f.shard.Apply(&shardpb.Command{Action: &shardpb.Command_SetQuota{SetQuota: request}})
	f.inode = f.CreateFile(project, "file")
	requireUsedBytes := func(expected int64) {
		t.Helper()
		quota, err := f.shard.NewReader().ReadQuota(project)
		require.NoError(t, err)
		require.Equal(t, expected, quota.LocalUsage.Bytes)
	}
	newXattr := func(value string) *namespacepb.SetXattr {
		return &namespacepb.SetXattr{Inode: f.inode, Name: []byte("user.a"), Value: []byte(value), Remove: value == ""}
	}
	f.Mutate(newXattr("1234"))
	requireUsedBytes(10)
	require.ErrorIs(t, f.TryMutate(newXattr("12345")), syscall.EDQUOT)
	f.Mutate(newXattr(""))
	requireUsedBytes(0)
	f.Mutate(newXattr("12"))

	// A commit under a reservation may exceed the limit.
	f.Mutate(&namespacepb.Commit{Inode: f.inode, Size: 5, Extents: f.makeExtents(0, "12345"), ReservationId: 1})
	requireUsedBytes(13)
	f.Mutate(&namespacepb.UpdateHold{Inode: f.inode, HoldId: 1})
	f.Mutate(newUnlink(project, "file"))
	requireUsedBytes(5)
	f.Mutate(&namespacepb.UpdateHold{Inode: f.inode, HoldId: 1, Release: true})
	requireUsedBytes(0)
}
