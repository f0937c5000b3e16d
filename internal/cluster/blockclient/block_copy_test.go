package blockclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/fserr/fserrtest"
	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
)

const copyTimeout = time.Minute

func getCopySlotCount() int { return int(memorybudget.GetCopyBytes() / block.MaxSize) }

// newBlockCopy returns a copy of a block of the largest size, whose transfers succeed at once.
func newBlockCopy() blockCopy {
	return blockCopy{
		whole: block.Range{BlockLength: block.MaxSize, Length: block.MaxSize}, hasHolder: true,
		fetch: func(context.Context, block.Range) ([]byte, error) { return []byte{1}, nil },
		put:   func([]byte) error { return nil },
	}
}

func failAfterTimeout(kind fserr.Kind) error {
	time.Sleep(copyTimeout)
	return fserr.New(kind, "timeout")
}

func TestConcurrentChecksShareTheMemoryOfRestorations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newSimulatedCluster(t, 4, longTimeout)
		data, whole := makeBlock(1, block.MaxSize)
		candidates := cluster.listCandidates(whole.Hash)
		for _, holder := range candidates[:2] {
			holder.update(func() { holder.blocks[whole.Hash] = data })
		}
		const copyDuration = 2 * time.Second
		var bufferCount atomic.Int32
		// No put starts before all checks have their answers.
		request := CopyRequest{Blocks: []block.Range{whole}, CopyCachedBlock: func(block.Range) []byte {
			bufferCount.Add(1)
			time.Sleep(copyDuration)
			return slices.Clone(data)
		}}
		var checks sync.WaitGroup
		for range getCopySlotCount() + 2 {
			checks.Go(func() {
				result, err := cluster.client.ConfirmCopies(t.Context(), request)
				assert.NoError(t, err)
				assert.Equal(t, []bool{true}, result.HasCopies)
			})
		}
		time.Sleep(copyDuration / 2)
		assert.EqualValues(t, getCopySlotCount(), bufferCount.Load())
		checks.Wait()
	})
}

func TestQueuedCopiesShareOneTimeout(t *testing.T) {
	for _, kind := range []fserr.Kind{fserr.Unavailable, fserr.NoSpace} {
		synctest.Test(t, func(t *testing.T) {
			buffers, job, startTime := newCopyBuffers(nil, copyTimeout), newBlockCopy(), time.Now()
			job.put = func([]byte) error { return failAfterTimeout(kind) }
			results := make(chan error)
			for range 5 * getCopySlotCount() {
				go func() { results <- buffers.runCopy(t.Context(), job) }()
			}
			// This copy has not waited for the whole timeout when the outage ends.
			time.Sleep(time.Second)
			late, lateResult := newBlockCopy(), make(chan error, 1)
			late.put = func([]byte) error {
				time.Sleep(time.Second)
				return nil
			}
			go func() { lateResult <- buffers.runCopy(t.Context(), late) }()
			for range 5 * getCopySlotCount() {
				fserrtest.RequireKind(t, <-results, kind)
			}
			require.Equal(t, copyTimeout, time.Since(startTime))
			require.NoError(t, <-lateResult)
			require.Zero(t, buffers.bytes.GetUsedCost())
		})
	}
}

func TestUnavailableBlocksDelayNoOtherCopy(t *testing.T) {
	for _, copyCached := range []func(block.Range) []byte{nil, func(block.Range) []byte { return nil }} {
		synctest.Test(t, func(t *testing.T) {
			buffers, job, startTime := newCopyBuffers(nil, copyTimeout), newBlockCopy(), time.Now()
			job.hasHolder, job.copyCached = false, copyCached
			unavailable := job
			unavailable.fetch = func(context.Context, block.Range) ([]byte, error) {
				return nil, failAfterTimeout(fserr.Unavailable)
			}
			var copies sync.WaitGroup
			for range getCopySlotCount() {
				copies.Go(func() { assert.Error(t, buffers.runCopy(t.Context(), unavailable)) })
			}
			synctest.Wait()
			require.NoError(t, buffers.runCopy(t.Context(), job))
			require.Zero(t, time.Since(startTime))
			copies.Wait()
			require.Equal(t, copyTimeout, time.Since(startTime))
			require.Zero(t, buffers.bytes.GetUsedCost())
		})
	}
}
