package metaclient

import (
	"context"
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
