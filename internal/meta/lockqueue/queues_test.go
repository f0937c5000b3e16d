package lockqueue

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestReleaseWakesTheOldestCompatibleWaiters(t *testing.T) {
	const inode, shared, exclusive = 7, namespacepb.LockType_LOCK_TYPE_SHARED, namespacepb.LockType_LOCK_TYPE_EXCLUSIVE
	synctest.Test(t, func(t *testing.T) {
		held := &namespacepb.Lock{Owner: 100, Type: exclusive}
		queues := New(func(ids.Inode, *namespacepb.Lock) *namespacepb.Lock { return held })
		var waiters []*Waiter
		// Each has waited longer than the one before it.
		for index, lockType := range []namespacepb.LockType{shared, exclusive, shared, exclusive} {
			waiters = append(waiters, &Waiter{
				Inode: inode, Lock: &namespacepb.Lock{Owner: uint64(index), Type: lockType},
				TakesLock: true, Since: time.Now().Add(-time.Duration(index) * time.Second),
			})
			queues.AddWaiter(waiters[index])
		}
		listWoken := func() (indexes []int) {
			synctest.Wait()
			for index, waiter := range waiters {
				select {
				case <-waiter.woken:
					indexes = append(indexes, index)
				default:
				}
			}
			return indexes
		}
		releaseLock := func() {
			released := held
			held = nil
			queues.ObserveSetLock(inode, 0, released)
		}
		require.Empty(t, listWoken())
		releaseLock()
		require.Equal(t, []int{3}, listWoken())

		held = waiters[3].Lock
		queues.ObserveSetLock(inode, 0, held)
		time.Sleep(2 * OfferTimeout)
		require.Equal(t, []int{3}, listWoken())
		releaseLock()
		require.Equal(t, []int{0, 2, 3}, listWoken())

		time.Sleep(OfferTimeout)
		require.Equal(t, []int{0, 1, 2, 3}, listWoken(), "the shared waiters did not take their locks")
		time.Sleep(OfferTimeout)
		synctest.Wait()
		require.Empty(t, queues.mu.files)
	})
}
