package compatibility

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
)

// What follows defines the contents of released fixtures, so it must not change.
const (
	sparseOffset = 1 << 40
	// fragmentCount makes a block list of more than one page.
	fragmentCount  = 2000
	fragmentStride = 64
	quotaBytes     = 1 << 50
)

var (
	modificationTime = time.Unix(1_800_000_000, 123_456_789)
	// plainFiles are saved in one write each.
	plainFiles = map[string][]byte{
		"empty":               {},
		"small":               []byte("ACGT\n"),
		"large":               bytes.Repeat([]byte("0123456789abcdefghijklmnopqrstu"), 150_000),
		"name \xff\nis bytes": []byte("odd"),
		"a/b/c/deep":          []byte("deep"),
	}
)

func writeTree(t *testing.T, cluster *client.Client, root string) {
	ctx := t.Context()
	for _, directory := range []string{"a/b/c", "deleted", "project"} {
		require.NoError(t, cluster.MkdirAll(ctx, root+"/"+directory, 0o755))
	}
	for name, contents := range plainFiles {
		require.NoError(t, cluster.WriteFile(ctx, root+"/"+name, contents, 0o640))
	}
	require.NoError(t, cluster.Link(ctx, root+"/a/b/c/deep", root+"/hard"))
	require.NoError(t, cluster.Symlink(ctx, "a/b/c/deep", root+"/symbolic"))
	require.NoError(t, cluster.SetXattr(ctx, root+"/small", "user.sample", []byte("42")))
	require.NoError(t, cluster.Chown(ctx, root+"/small", 1000, 2000))
	require.NoError(t, cluster.Chtimes(ctx, root+"/small", modificationTime, modificationTime))
	require.NoError(t, cluster.SetQuota(ctx, root+"/project", client.QuotaAmount{Bytes: quotaBytes}))
	_, err := cluster.Clone(ctx, root+"/large", root+"/clone")
	require.NoError(t, err)

	sparse, err := cluster.Create(ctx, root+"/sparse")
	require.NoError(t, err)
	for index := range fragmentCount {
		_, err := sparse.WriteAt(fmt.Append(nil, index), sparseOffset+int64(index*fragmentStride))
		require.NoError(t, err)
	}
	require.NoError(t, sparse.Close())

	require.NoError(t, cluster.WriteFile(ctx, root+"/overwritten", []byte("old "+root), 0o644))
	require.NoError(t, cluster.WriteFile(ctx, root+"/overwritten", []byte("new"), 0o644))
	require.NoError(t, cluster.WriteFile(ctx, root+"/deleted/file", []byte("deleted "+root), 0o644))
	require.NoError(t, cluster.RemoveAll(ctx, root+"/deleted"))
}

func requireFileContents(t *testing.T, cluster *client.Client, path string, expected []byte) {
	actual, err := cluster.ReadFile(t.Context(), path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "contents of %q", path)
}

func verifyTree(t *testing.T, cluster *client.Client, root string) {
	ctx := t.Context()
	requireContents := func(name string, expected []byte) { requireFileContents(t, cluster, root+"/"+name, expected) }
	for name, contents := range plainFiles {
		requireContents(name, contents)
	}
	requireContents("hard", plainFiles["a/b/c/deep"])
	requireContents("symbolic", plainFiles["a/b/c/deep"])
	requireContents("clone", plainFiles["large"])
	requireContents("overwritten", []byte("new"))
	entries, err := cluster.ReadDir(ctx, root)
	require.NoError(t, err)
	require.Len(t, entries, 11)

	info, err := cluster.Stat(ctx, root+"/small")
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o640), info.Mode())
	require.True(t, modificationTime.Equal(info.ModTime()))
	value, err := cluster.GetXattr(ctx, root+"/small", "user.sample")
	require.NoError(t, err)
	require.Equal(t, "42", string(value))
	_, err = cluster.WithUser(client.User{UID: 3000, GID: 2000}).ReadFile(ctx, root+"/small")
	require.NoError(t, err)
	_, err = cluster.WithUser(client.User{UID: 3000, GID: 3000}).ReadFile(ctx, root+"/small")
	require.ErrorIs(t, err, os.ErrPermission)

	quotas, err := cluster.ListQuotas(ctx)
	require.NoError(t, err)
	limits := make(map[string]client.QuotaAmount)
	for _, quota := range quotas {
		limits[quota.Path] = quota.Limit
	}
	require.Equal(t, client.QuotaAmount{Bytes: quotaBytes}, limits[root+"/project"])

	verifySparseFile(t, cluster, root+"/sparse")
	for _, name := range []string{"overwritten", "deleted"} {
		_, err := cluster.Restore(ctx, root+"/"+name, client.RestoreOptions{})
		require.NoError(t, err)
	}
	requireContents("overwritten", []byte("old "+root))
	requireContents("deleted/file", []byte("deleted "+root))
}

func verifySparseFile(t *testing.T, cluster *client.Client, path string) {
	var expected []byte
	for index := range fragmentCount {
		expected = fmt.Append(append(expected, make([]byte, (index+1)*fragmentStride-len(expected))...), index)
	}
	file, err := cluster.Open(t.Context(), path)
	require.NoError(t, err)
	defer file.Close()
	actual := make([]byte, len(expected))
	_, err = file.ReadAt(actual, sparseOffset-fragmentStride)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
}
