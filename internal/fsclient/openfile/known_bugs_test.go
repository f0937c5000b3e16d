package openfile

import (
	"context"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/knownbug"
)

// Two calls of one owner are granted the same lock, and are then killed in that order.
func TestTwoFailedLockCallsLeaveNoLock(t *testing.T) {
	var isHeld atomic.Bool
	var grantCount atomic.Int32
	h := openHandleOfShard(t,
		func(_ context.Context, request *namespacepb.MutateRequest) (*namespacepb.MutateResponse, error) {
			isHeld.Store(request.GetSetLock().GetLock().GetType() != namespacepb.LockType_LOCK_TYPE_UNLOCK)
			if isHeld.Load() {
				grantCount.Add(1)
			}
			return &namespacepb.MutateResponse{}, nil
		})
	lock := lockOwner{namespacepb.LockClass_LOCK_CLASS_FCNTL, 7}.newLock(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE)
	// startGrantedCall suspends a call after its grant.
	startGrantedCall := func() (killCall func() error) {
		ctx, cancel := context.WithCancel(t.Context())
		earlierCount, granted, result := grantCount.Load(), make(chan struct{}), make(chan error)
		waitForKill := func() bool {
			if grantCount.Load() > earlierCount && ctx.Err() == nil {
				close(granted)
				<-ctx.Done()
			}
			return true
		}
		go func() {
			result <- h.SetLock(ctx,
				LockRequest{Lock: lock, Thread: procfs.ThreadID(os.Getpid()), IsDescriptionLock: waitForKill})
		}()
		<-granted
		return func() error {
			cancel()
			return <-result
		}
	}
	killFirst, killSecond := startGrantedCall(), startGrantedCall()
	require.Error(t, killFirst())
	require.Error(t, killSecond())
	knownbug.ExpectFailure(t, "undone-sibling-lock", isHeld.Load(), "two failed calls leave their lock")
}
