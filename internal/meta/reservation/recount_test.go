package reservation

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

func TestConcurrentCallsShareARecountThatBeginsAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table Table
		table.Set(Reservation{ID: 1, Project: 7, Inode: 9, GrantedBytes: 100, BaseBytes: 90}, 90)
		var readCount atomic.Int64
		var calls sync.WaitGroup
		firstRead := make(chan int64)
		calls.Go(func() { table.Recount(7, func(ids.Inode) int64 { return <-firstRead }) })
		synctest.Wait()
		for range 100 {
			calls.Go(func() {
				table.Recount(7, func(ids.Inode) int64 {
					readCount.Add(1)
					return 0
				})
				assert.EqualValues(t, 100, table.GetReservedBytes(7))
			})
		}
		synctest.Wait()
		firstRead <- 90
		calls.Wait()
		require.EqualValues(t, 1, readCount.Load())
	})
}
