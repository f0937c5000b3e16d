package filedata

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/hlc"
	"github.com/vulcan-fs/vulcan/internal/cluster/blockcache"
)

const (
	testInode  = 10
	otherInode = 11
)

// testStore is a store on a fake cluster, with calls that fail the test on error.
type testStore struct {
	*Store
	t       *testing.T
	cluster *fakeCluster
}

// newTestStore returns a store with the least write memory, and with a cache of
// cacheBytes. A cache of 1 byte makes every read reach the cluster.
func newTestStore(t *testing.T, cluster *fakeCluster, cacheBytes int64) *testStore {
	cache := blockcache.New(cluster, blockcache.Options{CapacityBytes: cacheBytes})
	store := newStore(Options{
		Metadata: cluster, Blocks: cluster, Cache: cache, Clock: new(hlc.Clock),
		IsClusterFull: cluster.isFull.Load, WaitsForOutage: cluster.waitsForOutage.Load,
		IsFreeingSpace:   func() bool { return false },
		WriteBufferBytes: minWriteBufferBytes, Logger: slog.New(slog.DiscardHandler),
	}, cluster)
	t.Cleanup(func() {
		store.Close()
		cache.Close()
	})
	return &testStore{store, t, cluster}
}

func makeData(seed uint64, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data)
	return data
}

func (s *testStore) openWriter(inode uint64) *Writer {
	s.t.Helper()
	writer, err := s.OpenWriter(s.t.Context(), s.cluster.lookUp(inode))
	require.NoError(s.t, err)
	s.t.Cleanup(writer.Close)
	return writer
}

func (s *testStore) openReader(inode uint64) *Reader {
	s.t.Helper()
	reader, err := s.OpenReader(s.t.Context(), s.cluster.lookUp(inode))
	require.NoError(s.t, err)
	s.t.Cleanup(reader.Close)
	return reader
}

func (s *testStore) write(writer *Writer, data []byte, offset int) {
	s.t.Helper()
	require.NoError(s.t, writer.WriteAt(s.t.Context(), data, int64(offset)))
}

func (s *testStore) save(writer *Writer) {
	s.t.Helper()
	_, err := writer.Save(s.t.Context(), SaveOptions{})
	require.NoError(s.t, err)
}

func (s *testStore) replaceFile(inode uint64, data []byte) {
	s.t.Helper()
	writer := s.openWriter(inode)
	require.NoError(s.t, writer.Truncate(s.t.Context(), 0))
	s.write(writer, data, 0)
	s.save(writer)
	writer.Close()
}

func (s *testStore) requireRange(source Source, expected []byte, offset, length int) {
	s.t.Helper()
	actual := bytes.Repeat([]byte{0xA5}, length)
	count, err := source.ReadAt(s.t.Context(), actual, int64(offset))
	require.NoError(s.t, err)
	expected = expected[min(offset, len(expected)):min(offset+length, len(expected))]
	require.Equal(s.t, len(expected), count, "count at offset %d", offset)
	require.True(s.t, bytes.Equal(expected, actual[:count]), "%d bytes at offset %d differ", count, offset)
}

func (s *testStore) requireContent(source Source, expected []byte) {
	s.t.Helper()
	s.requireRange(source, expected, 0, len(expected)+1)
}

func (s *testStore) requireSaved(inode uint64, expected []byte) {
	s.t.Helper()
	reader := s.openReader(inode)
	s.requireContent(reader, expected)
	reader.Close()
}

// recordHolds does what the store does once its handles are old enough.
func (s *testStore) recordHolds() { s.updateHolds(time.Now().Add(minHoldAge)) }

func (s *testStore) countExtents(inode uint64) int {
	return readUnderLock(s.cluster, func() int { return len(s.cluster.files[inode].newest.extents) })
}
