package filedata

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// unavailableBlocks fails puts and stamps until isAvailable is set.
type unavailableBlocks struct {
	*fakeCluster
	isAvailable  atomic.Bool
	failureCount atomic.Int64
}

func (b *unavailableBlocks) runIfAvailable(call func() error) error {
	if b.isAvailable.Load() {
		return call()
	}
	b.failureCount.Add(1)
	return fserr.New(fserr.Unavailable, "injected")
}

func (b *unavailableBlocks) Put(ctx context.Context, hash block.Hash, data []byte, epoch ids.Epoch) error {
	return b.runIfAvailable(func() error { return b.fakeCluster.Put(ctx, hash, data, epoch) })
}

func (b *unavailableBlocks) Stamp(ctx context.Context, hash block.Hash, length int, epoch ids.Epoch) error {
	return b.runIfAvailable(func() error { return b.fakeCluster.Stamp(ctx, hash, length, epoch) })
}

func TestWaitForStorageNodesDoesNotStopTheHorizon(t *testing.T) {
	data := makeData(1, chunkSize)
	for name, write := range map[string]func(*Writer, *Reader) error{
		"put": func(w *Writer, _ *Reader) error { return w.WriteAt(t.Context(), data, 0) },
		"stamp": func(w *Writer, source *Reader) error {
			_, err := w.CopyRange(t.Context(), source, 0, 0, chunkSize)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := newTestStore(t, newFakeCluster(), 1)
			store.replaceFile(otherInode, data)
			blocks := &unavailableBlocks{fakeCluster: store.cluster}
			store.options.Blocks = blocks
			store.cluster.waitsForOutage.Store(true)
			source, writer, result := store.openReader(otherInode), store.openWriter(testInode), make(chan error, 1)
			go func() { result <- write(writer, source) }()
			defer blocks.isAvailable.Store(true)
			require.Eventually(t, func() bool { return blocks.failureCount.Load() > 0 }, waitTimeout, pollPeriod)
			require.Eventually(t, func() bool {
				store.recordHolds()
				return store.cluster.advanceFence()
			}, waitTimeout, pollPeriod)
			blocks.isAvailable.Store(true)
			require.NoError(t, <-result)
			store.save(writer)
			store.requireSaved(testInode, data)
		})
	}
}

func TestStampsAfterAFencedCommitDoNotStopTheHorizon(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	blocks := &unavailableBlocks{fakeCluster: store.cluster}
	store.options.Blocks = blocks
	store.cluster.waitsForOutage.Store(true)
	blocks.isAvailable.Store(true)
	writer := store.openUploadedWriter([]byte("data"))
	blocks.isAvailable.Store(false)
	defer blocks.isAvailable.Store(true)
	store.cluster.expireSession()
	require.True(t, store.cluster.advanceFence())
	result := make(chan error, 1)
	go func() {
		_, err := writer.Save(t.Context(), SaveOptions{})
		result <- err
	}()
	require.Eventually(t, func() bool { return blocks.failureCount.Load() > 0 }, waitTimeout, pollPeriod)
	require.Eventually(t, store.cluster.advanceFence, waitTimeout, pollPeriod)
	blocks.isAvailable.Store(true)
	require.NoError(t, <-result)
	store.passHorizon()
	store.requireSaved(testInode, []byte("data"))
}
