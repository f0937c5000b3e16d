package blockstore

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/storage/storagetest"
)

func TestReadsOfASlowDiskWaitWithoutAThread(t *testing.T) {
	var diskReadCount atomic.Int32
	stall, resumeDisk := context.WithCancel(t.Context())
	store := openStore(t, Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(call errorfs.Op) error {
		if call.Kind == errorfs.OpFileReadAt && strings.HasSuffix(call.Path, segmentSuffix) {
			diskReadCount.Add(1)
			<-stall.Done()
		}
		return nil
	}))})
	stored := storagetest.MakeBlock(1, 1000)
	store.putBlocks(1, stored)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer resumeDisk()
	for range 500 {
		calls.Go(func() {
			data, err := store.Read(t.Context(), stored.Hash, 0, 0)
			assert.NoError(t, err)
			assert.Equal(t, stored.Data, data)
		})
		calls.Go(func() {
			_, err := store.Verify(stored.Hash)
			assert.NoError(t, err)
		})
	}
	const limit = maxConcurrentReads + maxConcurrentVerifications
	require.Eventually(t, func() bool { return diskReadCount.Load() >= limit }, time.Minute, time.Millisecond)
	require.Never(t, func() bool { return diskReadCount.Load() > limit }, 300*time.Millisecond, time.Millisecond)

	store.putBlocks(1, storagetest.MakeBlock(2, 1000))
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, err := store.Read(ctx, stored.Hash, 0, 0)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
