package blockstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/fserr"
)

func countFilesWithBytes(t *testing.T, directory string, pattern []byte) (count int) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if contents, _ := os.ReadFile(path); bytes.Contains(contents, pattern) {
			count++
		}
		return err
	}))
	return count
}

func TestPurgeRemovesWhatCompactionLeavesOfDeletedBlocks(t *testing.T) {
	options, pace := Options{Directory: t.TempDir()}, func(context.Context, int) error { return nil }
	store, err := Open(options)
	require.NoError(t, err)
	var erased, retained [][]byte
	for _, length := range []int{10_000, 1 << 20} {
		for index := range 5 {
			data := make([]byte, length)
			rand.Read(data)
			_, err := store.Put(block.Sum(data), data, 1, KeepCached)
			require.NoError(t, err)
			if index != 2 {
				retained = append(retained, data)
				continue
			}
			erased = append(erased, data)
			_, err = store.Delete([]block.Hash{block.Sum(data)}, func(Info) bool { return true })
			require.NoError(t, err)
		}
	}
	countRemainders := func() (count int) {
		for _, data := range erased {
			count += countFilesWithBytes(t, options.Directory, data[len(data)-32:])
		}
		return count
	}
	require.NoError(t, store.Compact(t.Context(), 1<<20, pace))
	require.Equal(t, len(erased), countRemainders())
	require.NoError(t, store.Purge(t.Context(), pace))
	require.Zero(t, countRemainders())

	require.NoError(t, store.Close())
	require.NoError(t, os.RemoveAll(filepath.Join(options.Directory, indexDirectoryName)))
	store, err = Open(options)
	require.NoError(t, err)
	defer store.Close()
	for _, data := range erased {
		_, err := store.Lookup(block.Sum(data))
		require.True(t, fserr.Is(err, fserr.NotFound), "%v", err)
	}
	for _, data := range retained {
		_, err := store.Verify(block.Sum(data))
		require.NoError(t, err)
	}
}

func TestPurgeRemovesHashesFromIndexFiles(t *testing.T) {
	options := Options{Directory: t.TempDir()}
	store, err := Open(options)
	require.NoError(t, err)
	defer store.Close()
	retained, erased := []byte("retained"), []byte("erased")
	// Each hash is the first key of a table, so the manifest has it too.
	for _, data := range [][]byte{retained, erased} {
		_, err := store.Put(block.Sum(data), data, 1, KeepCached)
		require.NoError(t, err)
		require.NoError(t, store.index.checkpoint(t.Context()))
	}
	hash := block.Sum(erased)
	_, err = store.Delete([]block.Hash{hash}, func(Info) bool { return true })
	require.NoError(t, err)
	require.NoError(t, store.Purge(t.Context(), func(context.Context, int) error { return nil }))
	require.Zero(t, countFilesWithBytes(t, options.Directory, hash[:]))
	_, err = store.Verify(block.Sum(retained))
	require.NoError(t, err)
}
