package shard_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/meta/shard"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// fillableFS reports no available space while isFull is set.
type fillableFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (f fillableFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if f.isFull.Load() {
		return vfs.DiskUsage{}, nil
	}
	return f.FS.GetDiskUsage(path)
}

func TestFullDisksRefuseGrowthButNotDeletionsOrRetries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, shard.PlacementLocal, -1)
	setFull := func(isFull bool) {
		c.isFull.Store(isFull)
		require.Eventually(t, func() bool {
			return (c.WaitForLeader(getGroup(root)).GetStatus().Fullness != multiraft.NotFull) == isFull
		}, time.Minute, 10*time.Millisecond)
	}
	create := &namespacepb.Create{Directory: root, Name: []byte("file"), Mode: syscall.S_IFREG | 0o644}
	request := namespacetest.WrapOperation(create)
	request.Id = &namespacepb.MutationID{Session: c.lastSession.Add(1), Sequence: 1}
	created, err := callShard(c, root, namespacepb.Mutate, request)
	require.NoError(t, err)

	setFull(true)
	retried, err := callShard(c, root, namespacepb.Mutate, request)
	require.NoError(t, err)
	require.Equal(t, created.Entry.Inode, retried.Entry.Inode)
	_, err = c.tryMutate(&namespacepb.SetXattr{Inode: created.Entry.Inode, Name: []byte("user.a")})
	require.ErrorIs(t, err, syscall.ENOSPC)
	_, err = c.tryMutate(&namespacepb.Remove{Directory: root, Name: create.Name})
	require.NoError(t, err)
	_, err = c.tryMutate(create)
	require.ErrorIs(t, err, syscall.ENOSPC)

	setFull(false)
	c.create(root, "file", syscall.S_IFREG)
}
