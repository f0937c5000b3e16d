package shard

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestConcurrentAccessReportsShareLogEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batcher accessBatcher
		var loggedCounts []int
		execute := func(batch *namespacepb.ReportAccessesRequest) error {
			loggedCounts = append(loggedCounts, len(batch.Accesses))
			return nil
		}
		var batches []*accessBatch
		for index := range int64(2500) {
			accesses := []*namespacepb.InodeAccess{{Inode: 7, TimeNs: 1 + index}}
			batches = append(batches, batcher.joinBatch(accesses, execute))
		}
		var readers sync.WaitGroup
		for _, batch := range batches {
			readers.Go(func() { assert.NoError(t, batch.propose()) })
		}
		readers.Wait()
		time.Sleep(accessEntryInterval)
		require.Equal(t, []int{1}, loggedCounts)
	})
}
