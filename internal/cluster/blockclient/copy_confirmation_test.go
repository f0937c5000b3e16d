package blockclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
)

// These are the cases of copy_check_test.go for ConfirmCopies, which a save calls.

func TestB1ConfirmationCountsEachCopyOnce(t *testing.T) {
	for _, indexes := range [][]int{{0, 1}, {0, 4}, {0, 1, 2}, {0, 3, 5}} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newSimulatedCluster(t, 6, longTimeout)
			hash, candidates := cluster.storeCopies(indexes...)
			require.True(t, cluster.confirmCopies(block.Range{Hash: hash, BlockLength: 100}), "indexes=%v", indexes)
			require.Equal(t, 3, countCopies(hash, candidates...), "indexes=%v", indexes)
		})
	}
}

func TestConfirmationDoesNotWaitForAnOwnerThatThePutHasBypassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster(t, 6, longTimeout)
		hash, candidates := cluster.storeCopies(1, 2, 3)
		candidates[0].setFault(pauseForever)
		startTime := time.Now()
		require.True(t, cluster.confirmCopies(block.Range{Hash: hash, BlockLength: 100}))
		require.Less(t, time.Since(startTime), checkTimeout)
		require.Equal(t, make([]int32, len(candidates)), listPutCounts(candidates...))
	})
}
