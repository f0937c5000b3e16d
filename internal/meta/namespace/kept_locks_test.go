package namespace_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/version"
	"github.com/vulcan-fs/vulcan/internal/meta/namespacetest"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// endLockHolder ends the session of a lock's holder in two rounds, between which all older sessions end.
// It returns another client, and the call that takes the lock.
func endLockHolder(t *testing.T, format version.Format) (*namespacetest.Client, *namespacepb.SetLock) {
	older := namespacetest.NewClusterWithFormat(t, 1, 1, format).NewClient()
	holder, waiter := older.NewClient(), older.NewClient()
	lock := &namespacepb.SetLock{Inode: older.CreateFile(root, "file"), Lock: &namespacepb.Lock{
		Class: namespacepb.LockClass_LOCK_CLASS_FLOCK, Type: namespacepb.LockType_LOCK_TYPE_EXCLUSIVE, Owner: 1,
	}}
	holder.Mutate(lock)
	sessions := []uint64{uint64(holder.Session)}
	endSessions(waiter, &namespacepb.EndSessionsRequest{Sessions: sessions, KeepsLocks: true})
	endSessions(waiter, &namespacepb.EndSessionsRequest{EndedBelow: sessions[0]})
	endSessions(waiter, &namespacepb.EndSessionsRequest{Sessions: sessions, KeepsLocks: true})
	require.ErrorIs(t, waiter.TryMutate(lock), syscall.EAGAIN)
	endSessions(waiter, &namespacepb.EndSessionsRequest{Sessions: sessions})
	return waiter, lock
}

func TestKeptLockEndsAfterAllOlderSessionsHaveEnded(t *testing.T) {
	waiter, lock := endLockHolder(t, version.NewestFormat)
	waiter.Mutate(lock)
}

func TestUpgradeReleasesLocksOfEndedSessions(t *testing.T) {
	waiter, lock := endLockHolder(t, version.Format2)
	require.ErrorIs(t, waiter.TryMutate(lock), syscall.EAGAIN, "a log of format 2 replays as in release 0.4.0")
	liveLock := &namespacepb.SetLock{Inode: waiter.CreateFile(root, "other"), Lock: lock.Lock}
	waiter.NewClient().Mutate(liveLock)
	waiter.RaiseFormat()
	waiter.Mutate(lock)
	require.ErrorIs(t, waiter.TryMutate(liveLock), syscall.EAGAIN)
}
