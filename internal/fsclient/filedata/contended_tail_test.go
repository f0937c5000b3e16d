package filedata

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each writer's base is writerCount versions old, so every eighth one would merge a tail of that many appends.
func TestManyAppendersRarelyMergeTheSameTail(t *testing.T) {
	const writerCount, appendCount = 400, 4000
	store := newTestStore(t, newFakeCluster(), 1)
	var writers []*Writer
	for range writerCount {
		writers = append(writers, store.openWriter(testInode))
	}
	var expected []byte
	for index := range appendCount {
		line, writer := fmt.Appendf(nil, "%09d\n", index), writers[index%writerCount]
		require.NoError(t, writer.Append(t.Context(), line))
		store.save(writer)
		expected = append(expected, line...)
	}
	require.Less(t, store.cluster.getCounters().getCount, 8*appendCount)
	store.requireSaved(testInode, expected)
}
