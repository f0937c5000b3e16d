package openfile

import (
	"context"
	"log/slog"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

// constantSession never expires.
type constantSession struct{ metaclient.Session }

func (constantSession) ID() ids.SessionID   { return 1 }
func (constantSession) GetEpoch() ids.Epoch { return 1 }

// The shard refuses the first attempt, and grants the waiter's without answering.
func TestCloseEndsLockOfWaitThatTimedOut(t *testing.T) {
	var hasRefused, isHeld atomic.Bool
	h := openHandleOfShard(t,
		func(_ context.Context, request *namespacepb.MutateRequest) (*namespacepb.MutateResponse, error) {
			switch lock := request.GetSetLock().GetLock(); {
			case lock == nil:
			case lock.Type == namespacepb.LockType_LOCK_TYPE_UNLOCK:
				isHeld.Store(false)
			case !hasRefused.Swap(true):
				return nil, fserr.FromErrno(syscall.EAGAIN)
			default:
				isHeld.Store(true)
				return nil, fserr.New(fserr.Unavailable, "the response was lost")
			}
			return &namespacepb.MutateResponse{}, nil
		})
	const owner = 7

	err := h.SetLock(t.Context(), LockRequest{
		Lock:      lockOwner{id: owner}.newLock(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE),
		BeginWait: func() (context.Context, context.CancelFunc) { return context.WithCancel(t.Context()) },
	})
	require.True(t, fserr.Is(err, fserr.Unavailable), err)
	require.True(t, isHeld.Load())
	require.NoError(t, h.Flush(t.Context(), Actor{LockOwner: owner}))
	require.False(t, isHeld.Load())
}

// openHandleOfShard returns a handle whose shard answers with mutate.
func openHandleOfShard(
	t *testing.T, mutate func(context.Context, *namespacepb.MutateRequest) (*namespacepb.MutateResponse, error),
) *Handle {
	network := rpctest.NewNetwork(t)
	shard, address := network.NewEndpoint(pki.RoleMeta)
	namespacepb.Mutate.Handle(shard.Server, mutate)
	meta := metaclient.New(metaclient.Options{
		Router: leaderclient.New(leaderclient.Options{
			Pool:        network.NewIdleEndpoint(pki.Principal{Name: "client", Role: pki.RoleClient}).Pool,
			GetReplicas: func(ids.GroupID) []string { return []string{address} },
			Timeout:     2 * time.Second,
		}),
		GetShard: func(ids.Slot) ids.GroupID { return 1 },
		Session:  constantSession{},
	})
	t.Cleanup(meta.Close)
	client := &fsclient.Client{
		Meta: meta, Session: new(controlclient.Session), Clock: new(hlc.Clock), Logger: slog.New(slog.DiscardHandler),
	}
	table := NewTable(client, nil, nil)
	attributes := &namespacepb.Attributes{Inode: 2, Mode: syscall.S_IFDIR}
	state := metaclient.State{InodeState: &namespacepb.InodeState{Attributes: attributes}}
	h, err := table.OpenState(t.Context(), state, OpenRequest{})
	require.NoError(t, err)
	return h
}

// Two processes share a description. One is killed after its grant, while the call of the other succeeds.
func TestFailedLockCallKeepsTheLockOfASiblingCall(t *testing.T) {
	var isHeld, hasSiblingRun atomic.Bool
	h := openHandleOfShard(t,
		func(_ context.Context, request *namespacepb.MutateRequest) (*namespacepb.MutateResponse, error) {
			isHeld.Store(request.GetSetLock().GetLock().GetType() != namespacepb.LockType_LOCK_TYPE_UNLOCK)
			return &namespacepb.MutateResponse{}, nil
		})
	lock := lockOwner{namespacepb.LockClass_LOCK_CLASS_FCNTL, 7}.newLock(namespacepb.LockType_LOCK_TYPE_EXCLUSIVE)
	ctx, kill := context.WithCancel(t.Context())
	defer kill()
	runSiblingAfterGrant := func() bool {
		if isHeld.Load() && !hasSiblingRun.Swap(true) {
			assert.NoError(t, h.SetLock(t.Context(), LockRequest{Lock: lock}))
			kill()
		}
		return true
	}
	request := LockRequest{Lock: lock, Thread: procfs.ThreadID(os.Getpid()), IsDescriptionLock: runSiblingAfterGrant}
	require.Error(t, h.SetLock(ctx, request))
	require.True(t, hasSiblingRun.Load())
	require.True(t, isHeld.Load())
}
