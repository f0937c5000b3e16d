package metaclient

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	lockShared    = namespacepb.LockType_LOCK_TYPE_SHARED
	lockExclusive = namespacepb.LockType_LOCK_TYPE_EXCLUSIVE
	lockUnlock    = namespacepb.LockType_LOCK_TYPE_UNLOCK
)

func setTestFlock(t *testing.T, client *Client, owner uint64, lockType namespacepb.LockType) error {
	lock := &namespacepb.Lock{Owner: owner, Class: namespacepb.LockClass_LOCK_CLASS_FLOCK, Type: lockType}
	_, err := client.SetLock(t.Context(), 1, lock)
	return err
}

func TestSharedFlockDoesNotJoinALostLock(t *testing.T) {
	client, server := newScriptedClient(t)
	scriptReplies(server, namespacepb.Mutate, &namespacepb.MutateResponse{}, fserr.FromErrno(syscall.EAGAIN))
	scriptReplies(server, namespacepb.TestLock,
		&namespacepb.TestLockResponse{State: newFileState(1, 1)}, &namespacepb.TestLockResponse{})
	require.NoError(t, setTestFlock(t, client, 1, lockShared))
	require.NoError(t, setTestFlock(t, client, 2, lockShared))
	require.ErrorIs(t, setTestFlock(t, client, 3, lockShared), syscall.EAGAIN)
}

func TestFailedUpgradeKeepsTheSharedFlock(t *testing.T) {
	const owner = 7
	client, server := newScriptedClient(t)
	granted := &namespacepb.MutateResponse{}
	listRequests := scriptReplies(server, namespacepb.Mutate,
		granted, granted, granted, fserr.FromErrno(syscall.EAGAIN), granted)
	require.NoError(t, setTestFlock(t, client, owner, lockShared))
	require.ErrorIs(t, setTestFlock(t, client, owner, lockExclusive), syscall.EAGAIN)
	listHolders := func() map[uint64]bool {
		holders := make(map[uint64]bool)
		for _, request := range listRequests() {
			switch lock := request.GetSetLock().Lock; lock.Type {
			case lockShared:
				holders[lock.Owner] = true
			case lockUnlock:
				delete(holders, lock.Owner)
			}
		}
		return holders
	}
	require.Equal(t, map[uint64]bool{owner: true}, listHolders())
	require.NoError(t, setTestFlock(t, client, owner, lockShared))
	require.NoError(t, setTestFlock(t, client, owner, lockUnlock))
	require.Empty(t, listHolders())
}
