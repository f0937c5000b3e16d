package filedata

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestFragmentedFileAcceptsAppends(t *testing.T) {
	const recordBytes, recordCount = 128, namespacepb.MaxCommitExtents + 100
	store := newTestStore(t, newFakeCluster(), 0)
	store.cluster.pageExtentCount = recordCount
	writer, expected := store.openWriter(testInode), make([]byte, (recordCount-1)*recordBytes+1)
	for offset := 0; offset < len(expected); offset += recordBytes {
		expected[offset] = 1
		store.write(writer, []byte{1}, offset)
	}
	store.save(writer)
	for range 2 * compactionPeriod {
		require.NoError(t, writer.Append(t.Context(), []byte("line")))
		store.save(writer)
		expected = append(expected, "line"...)
	}
	store.requireSaved(testInode, expected)
}

func TestRefusedRewriteFailsNoSave(t *testing.T) {
	const cutOffset = chunkSize / 4
	data := makeData(1, 2*chunkSize)
	for name, shrink := range map[string]func(*Writer) ([]byte, error){
		"truncate": func(w *Writer) ([]byte, error) { return data[:cutOffset], w.Truncate(t.Context(), cutOffset) },
		"punch": func(w *Writer) ([]byte, error) {
			return slices.Concat(data[:cutOffset], make([]byte, len(data)-cutOffset)),
				w.PunchHole(t.Context(), cutOffset, 1<<30)
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := newTestStore(t, newFakeCluster(), 0)
			store.replaceFile(testInode, data)
			// The cluster map does not show the full nodes yet.
			store.cluster.beforePut = func() error { return fserr.New(fserr.NoSpace, "injected") }
			writer := store.openWriter(testInode)
			expected, err := shrink(writer)
			require.NoError(t, err)
			store.save(writer)
			store.requireSaved(testInode, expected)
			writer.Close()
			store.requireNothingRetained()
		})
	}
}

func TestCopyInSmallCallsUploadsNothing(t *testing.T) {
	const callBytes = chunkSize / 4
	store, data := newTestStore(t, newFakeCluster(), 1), makeData(1, 2*chunkSize)
	store.replaceFile(otherInode, data)
	source, writer := store.openReader(otherInode), store.openWriter(testInode)
	for offset := int64(0); offset < int64(len(data)); offset += callBytes {
		_, err := writer.CopyRange(t.Context(), source, offset, offset, callBytes)
		require.NoError(t, err)
	}
	store.save(writer)
	require.Equal(t, len(data), store.cluster.getCounters().putBytes)
	store.requireSaved(testInode, data)
}

// requireConcurrentPuts saves writer, and expects putCount puts that are all in flight together.
func (s *testStore) requireConcurrentPuts(writer *Writer, putCount int32) {
	var startedCount atomic.Int32
	var hasTimedOut atomic.Bool
	allStarted := make(chan struct{})
	s.cluster.beforePut = func() error {
		if startedCount.Add(1) == putCount {
			close(allStarted)
		}
		select {
		case <-allStarted:
		case <-time.After(waitTimeout):
			hasTimedOut.Store(true)
		}
		return nil
	}
	s.save(writer)
	require.False(s.t, hasTimedOut.Load(), "a put waited for the end of another")
	require.Equal(s.t, putCount, startedCount.Load())
}

func TestSaveTrimsChunksBesideItsUploads(t *testing.T) {
	store, expected := newTestStore(t, newFakeCluster(), 0), makeData(1, rewriteConcurrency*chunkSize)
	store.replaceFile(testInode, expected)
	writer := store.openWriter(testInode)
	for chunkStart := int64(0); chunkStart < int64(len(expected)); chunkStart += chunkSize {
		require.NoError(t, writer.PunchHole(t.Context(), chunkStart+100, chunkSize-200))
		clear(expected[chunkStart+100:][:chunkSize-200])
	}
	store.write(writer, []byte("end"), len(expected))
	store.requireConcurrentPuts(writer, rewriteConcurrency+1)
	store.requireSaved(testInode, append(expected, "end"...))
}
