package statestore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const erasedName = "participant-4711"

// openUncompressedStore makes the keys visible in the files.
func openUncompressedStore(t *testing.T, files vfs.FS) *Store {
	store := openTestStore(t, files)
	require.NoError(t, store.db.Close())
	store.options.ApplyCompressionSettings(func() pebble.DBCompressionSettings {
		return pebble.UniformDBCompressionSettings(sstable.NoCompression)
	})
	var err error
	store.db, err = pebble.Open(store.databaseDirectory, store.options)
	require.NoError(t, err)
	return store
}

func readAllFiles(t *testing.T, store *Store) (contents string) {
	names, err := store.options.FS.List(store.databaseDirectory)
	require.NoError(t, err)
	for _, name := range names {
		if file, err := store.options.FS.Open(store.options.FS.PathJoin(store.databaseDirectory, name)); err == nil {
			data, err := io.ReadAll(file)
			require.NoError(t, err)
			require.NoError(t, file.Close())
			contents += string(data)
		}
	}
	return contents
}

func TestPurgeRemovesDeletedKeys(t *testing.T) {
	for _, isFlushedBeforeDeletion := range []bool{false, true} {
		store := openUncompressedStore(t, vfs.NewMem())
		var keys []string
		for index := range 100 {
			keys = append(keys, fmt.Sprintf("directory:%03d", index))
		}
		// The key is the last of its table, so the manifest has it too.
		addKeys(t, store, 1, append(keys, "directory:"+erasedName)...)
		if isFlushedBeforeDeletion {
			require.NoError(t, store.Flush())
		}
		snapshot := store.db.NewSnapshot()
		require.NoError(t, store.db.Delete(append(GetKeyPrefix(1), "directory:"+erasedName...), pebble.NoSync))
		require.NoError(t, store.Flush())
		require.NoError(t, store.db.Compact(t.Context(), []byte{0}, bytes.Repeat([]byte{0xff}, KeyPrefixLength), false))
		require.Contains(t, readAllFiles(t, store), erasedName)

		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		require.ErrorIs(t, store.Purge(ctx), context.DeadlineExceeded, "an older snapshot is open")
		cancel()
		require.NoError(t, snapshot.Close())
		require.NoError(t, store.Purge(t.Context()))
		contents := readAllFiles(t, store)
		require.NotContains(t, contents, erasedName)
		require.Contains(t, contents, "directory:050")
	}
}
