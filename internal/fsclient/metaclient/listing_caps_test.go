package metaclient

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fairqueue"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/limits"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestCappedListingDoesNotBlockOtherUsers(t *testing.T) {
	client, server := newScriptedClient(t)
	directory, cappedUser := ids.MakeInode(1, 1), fairqueue.NewUser(7)
	cappedCalls := make(chan struct{}, 1)
	throttle := limits.NewThrottle(limits.ThrottleOptions{
		Client:    "mount",
		GetLimits: func() []*controlpb.Limit { return []*controlpb.Limit{{Uid: 7, CallsPerSecond: 1}} },
		GetUser: func(ctx context.Context) fairqueue.User {
			select {
			case cappedCalls <- struct{}{}:
			default:
			}
			return fairqueue.GetUser(ctx)
		},
	})
	client.router.SetThrottle(throttle)
	scriptReplies(server, namespacepb.ReadChanges, fserr.FromErrno(syscall.ENOTDIR))
	client.KeepListing(directory, nil)
	cappedCtx, cancel := context.WithTimeout(fairqueue.WithUser(t.Context(), cappedUser), 5*time.Minute)
	defer cancel()
	for range 1000 {
		require.NoError(t, throttle.WaitForCall(limits.WithCredit(cappedCtx), new(namespacepb.LookupRequest)))
	}
	<-cappedCalls

	cappedResult := make(chan error)
	go func() {
		_, _, err := client.ReadListing(cappedCtx, directory)
		cappedResult <- err
	}()
	<-cappedCalls
	_, _, err := client.ReadListing(t.Context(), directory)
	require.ErrorIs(t, err, syscall.ENOTDIR, "the listing of an uncapped user must reach the shard")
	cancel()
	require.ErrorIs(t, <-cappedResult, context.Canceled)
}

func TestPrefetchOfAListingTakesOneRound(t *testing.T) {
	client, server := newScriptedClient(t)
	var callCount atomic.Int32
	namespacepb.ReadChanges.Handle(server,
		func(context.Context, *namespacepb.ReadChangesRequest) (*namespacepb.ReadChangesResponse, error) {
			callCount.Add(1)
			changes := []*namespacepb.DirectoryEntry{{Name: []byte("removed")}}
			return &namespacepb.ReadChangesResponse{Cursor: new(namespacepb.ChangeCursor), Changes: changes}, nil
		})
	client.KeepListing(ids.RootInode, nil)
	require.NoError(t, client.PrefetchListing(t.Context(), ids.RootInode))
	require.EqualValues(t, 1, callCount.Load())

	// A concurrent prefetch starts after the listing does.
	kept, _ := client.listingCopies.findCopy(ids.RootInode)
	kept.updateStart = time.Now().Add(time.Hour)
	_, _, err := client.ReadListing(t.Context(), ids.RootInode)
	require.NoError(t, err)
	require.EqualValues(t, 3, callCount.Load(), "a listing needs two rounds of its own")
}
