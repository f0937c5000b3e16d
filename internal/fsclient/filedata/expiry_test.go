package filedata

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

func TestG5SaveGivesEIOIfItsBaseWasReclaimed(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	store.replaceFile(testInode, []byte("old"))
	store.cancel() // No background hold may save the version.
	store.maintenance.Wait()
	writer := store.openWriter(testInode)
	require.NoError(t, writer.Truncate(t.Context(), 1))
	store.replaceFile(testInode, []byte("new"))
	store.cluster.expireSession()
	store.cluster.collectGarbage()
	_, err := writer.Save(t.Context(), SaveOptions{})
	require.Equal(t, syscall.EIO, fserr.ToErrno(err), "%v", err)
	require.ErrorContains(t, err, "no longer exists")
	store.requireSaved(testInode, []byte("new"))
}
