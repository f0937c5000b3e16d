package metaclient

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestConcurrentCallersShareTheFirstReadOfADirectory(t *testing.T) {
	const callerCount = 8
	for _, isGranted := range []bool{true, false} {
		client, server := newScriptedClient(t)
		state := &namespacepb.InodeState{
			Attributes: &namespacepb.Attributes{Inode: uint64(ids.RootInode), Mode: syscall.S_IFDIR, LinkCount: 2},
		}
		response := &namespacepb.GetInodeResponse{State: state}
		expectedCount, key := callerCount, leasepb.MakeDirectoryKey(ids.RootInode)
		if isGranted {
			expectedCount, response.Lease = 1, &namespacepb.LeaseUpdate{
				Cursor: &namespacepb.RecallCursor{Term: 1, Registration: 1}, DurationNs: int64(time.Hour),
				Grants: []*namespacepb.LeaseGrant{{Key: key.Encode(), State: state}},
			}
		}
		var readCount atomic.Int32
		namespacepb.GetInode.Handle(server,
			func(context.Context, *namespacepb.GetInodeRequest) (*namespacepb.GetInodeResponse, error) {
				readCount.Add(1)
				time.Sleep(50 * time.Millisecond) // The latency of the shard.
				return response, nil
			})
		var callers errgroup.Group
		for range callerCount {
			callers.Go(func() error {
				_, err := client.GetDirectoryPermissions(t.Context(), ids.RootInode)
				return err
			})
		}
		require.NoError(t, callers.Wait())
		require.EqualValues(t, expectedCount, readCount.Load())
	}
}
