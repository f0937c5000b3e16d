package warmup

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadTreesReadsEachRegularFileOnce(t *testing.T) {
	root := t.TempDir()
	tree, link := filepath.Join(root, "tree"), filepath.Join(root, "link")
	require.NoError(t, os.MkdirAll(filepath.Join(tree, "sub"), 0o755))
	require.NoError(t, os.WriteFile(filepath.Join(tree, "sub", "small"), []byte("abc"), 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(tree, "large"), nil, 0o644))
	require.NoError(t, os.Truncate(filepath.Join(tree, "large"), sectionBytes+5))
	require.NoError(t, syscall.Mkfifo(filepath.Join(tree, "fifo"), 0o644))
	require.NoError(t, os.Symlink(tree, filepath.Join(tree, "cycle")))
	require.NoError(t, os.Symlink(tree, link))

	var reportedBytes atomic.Int64
	result, err := ReadTrees(t.Context(), []string{link}, 2, func(count int) { reportedBytes.Add(int64(count)) })
	require.NoError(t, err)
	require.Equal(t, Result{FileCount: 2, ByteCount: sectionBytes + 8}, result)
	require.Equal(t, result.ByteCount, reportedBytes.Load())

	_, err = ReadTrees(t.Context(), []string{filepath.Join(root, "absent")}, 2, func(int) {})
	require.ErrorIs(t, err, fs.ErrNotExist)
}
