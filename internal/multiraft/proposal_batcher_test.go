package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
)

type countingWaiter struct{ completedCount int }

func (w *countingWaiter) Complete(any, uint64, error) { w.completedCount++ }

// runRound adds proposalCount proposals, and returns the waiters of those that the round releases.
func (b *proposalBatcher) runRound(proposalCount int, caller core.Waiter) (released []core.Waiter) {
	for group := range proposalCount {
		b.addProposal(ids.GroupID(group), 0, nil, caller)
	}
	b.releaseIfDue(func(_ ids.GroupID, _ uint64, _ []byte, waiter core.Waiter) { released = append(released, waiter) })
	return released
}

func TestProposalsWaitOnlyForThePreviousBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batcher, caller := proposalBatcher{isEnabled: true}, new(countingWaiter)
		for range 3 {
			released := batcher.runRound(1, caller)
			require.Len(t, released, 1, "a lone caller")
			released[0].Complete(nil, 0, nil)
		}
		first := batcher.runRound(1, caller)
		require.Empty(t, batcher.runRound(2, caller))
		require.Empty(t, batcher.runRound(3, caller))
		first[0].Complete(nil, 0, nil)
		require.Len(t, batcher.runRound(0, caller), 5)
		require.Equal(t, 4, caller.completedCount)
	})
}

func TestStalledProposalDelaysOneBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batcher, caller := proposalBatcher{isEnabled: true}, new(countingWaiter)
		stalled := batcher.runRound(1, caller)
		require.Empty(t, batcher.runRound(1, caller))
		time.Sleep(maxBatchDelay)
		batcher.runRound(0, caller)[0].Complete(nil, 0, nil)
		require.Len(t, batcher.runRound(1, caller), 1)
		stalled[0].Complete(nil, 0, nil)
		require.Empty(t, batcher.runRound(1, caller), "the end of an earlier batch releases nothing")
	})
}

func TestProposalsDoNotWaitWithoutCPUShortage(t *testing.T) {
	var batcher proposalBatcher
	for range 3 {
		require.Len(t, batcher.runRound(1, new(countingWaiter)), 1)
	}
}
