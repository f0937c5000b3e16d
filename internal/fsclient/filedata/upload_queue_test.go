package filedata

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitingUploadsNeedNoGoroutines(t *testing.T) {
	const chunkCount = 40 * maxUploadCount
	cluster, resume := newFakeCluster(), make(chan struct{})
	cluster.beforePut = func() error { <-resume; return nil }
	store := newTestStore(t, cluster, 1)
	writer := store.openWriter(testInode)
	for index := range chunkCount {
		store.write(writer, makeData(uint64(index), 16), index*chunkSize)
	}
	previousCount := runtime.NumGoroutine()
	writer.StartUploads()
	addedCount := runtime.NumGoroutine() - previousCount
	close(resume)
	require.Less(t, addedCount, 2*maxUploadCount)
	store.save(writer)
	require.Equal(t, chunkCount, store.countExtents(testInode))
	require.Equal(t, 16*chunkCount, cluster.getCounters().putBytes)
}
