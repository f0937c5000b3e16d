package locallocks

import (
	"context"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	shared    = namespacepb.LockType_LOCK_TYPE_SHARED
	exclusive = namespacepb.LockType_LOCK_TYPE_EXCLUSIVE
)

func newLock(owner uint64, lockType namespacepb.LockType, start, end uint64) *namespacepb.Lock {
	return &namespacepb.Lock{Owner: owner, Type: lockType, Start: start, End: end}
}

func TestConversionAndUnlockSplitALock(t *testing.T) {
	var table Table
	require.NoError(t, table.SetLock("first", newLock(1, exclusive, 0, 9), nil))
	require.NoError(t, table.SetLock("first", newLock(1, shared, 2, 3), nil))
	require.NoError(t, table.SetLock("first", newLock(1, namespacepb.LockType_LOCK_TYPE_UNLOCK, 6, 7), nil))
	for index, expected := range "xxssxx--xx-" {
		offset := uint64(index)
		require.Equal(t, expected == 'x', table.FindConflict(newLock(2, shared, offset, offset)) != nil)
		require.Equal(t, expected != '-', table.FindConflict(newLock(2, exclusive, offset, offset)) != nil)
	}
	require.ErrorIs(t, table.SetLock("second", newLock(2, shared, 3, 4), nil), syscall.EAGAIN)
	table.ReleaseHandle("first")
	require.Nil(t, table.FindConflict(newLock(2, exclusive, 0, 9)))
}

func TestWaitEndsWithTheConflictOrTheContext(t *testing.T) {
	var table Table
	require.NoError(t, table.SetLock("first", newLock(1, exclusive, 0, 0), nil))
	require.ErrorIs(t, table.SetLock("second", newLock(2, shared, 0, 0), func() (context.Context, context.CancelFunc) {
		return context.WithTimeout(t.Context(), 0)
	}), syscall.EINTR)
	require.NoError(t, table.SetLock("second", newLock(2, shared, 0, 0), func() (context.Context, context.CancelFunc) {
		table.ReleaseOwner(1)
		return context.WithCancel(t.Context())
	}))
	require.NotNil(t, table.FindConflict(newLock(1, exclusive, 0, 0)))
}
