package filedata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

func TestWritesOnAReclaimedBaseAreSavedToHistoryOnce(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	store.replaceFile(testInode, []byte("old"))
	writer := store.openWriter(testInode)
	store.replaceFile(testInode, []byte("new"))
	delete(store.cluster.files[testInode].versions, writer.GetStatus().Base.ID)
	store.write(writer, []byte("w"), 1)
	_, err := writer.Save(t.Context(), SaveOptions{})
	require.Error(t, err)

	for _, expected := range []bool{true, false} {
		isAdded, err := writer.SaveToHistory(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, isAdded)
	}
	file := store.cluster.files[testInode]
	stored := file.versions[file.lastNumber]
	require.EqualValues(t, 3, stored.size)
	require.Len(t, stored.extents, 1)
	require.EqualValues(t, 1, stored.extents[0].Offset)
	store.requireSaved(testInode, []byte("new"))
}

func TestFailedUploadIsNotSavedToHistory(t *testing.T) {
	cluster := newFakeCluster()
	cluster.beforePut = func() error { return fserr.New(fserr.Corrupt, "the put has failed") }
	store := newTestStore(t, cluster, 1)
	writer := store.openWriter(testInode)
	store.write(writer, []byte("w"), 0)
	_, err := writer.SaveToHistory(t.Context())
	require.ErrorContains(t, err, "the put has failed")
	require.Zero(t, cluster.getCounters().draftCount)
}
