package filedata

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAppenderWithAReclaimedBaseProtectsLaterUploads(t *testing.T) {
	store := newTestStore(t, newFakeCluster(), 1)
	store.replaceFile(testInode, []byte("old"))
	writer := store.openWriter(testInode)
	store.passHorizon()
	store.replaceFile(testInode, []byte("new"))
	hold := &writer.content.base.protection.updateMu
	hold.Lock() // The new session must not record the hold before the collection.
	store.cluster.expireSession()
	store.cluster.collectGarbage()
	hold.Unlock()
	store.recordHolds()

	require.NoError(t, writer.Append(t.Context(), []byte("tail")))
	require.NoError(t, writer.flushBuffers(t.Context()))
	store.passHorizon()
	store.save(writer)
	store.requireSaved(testInode, []byte("newtail"))
	writer.Close()
	store.requireNothingRetained()
}
