package client

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// connectToNewDirectory returns root's client, and a new directory that is removed when t ends.
func connectToNewDirectory(t *testing.T) (*Client, string) {
	connected, err := Connect(t.Context(), Options{})
	require.NoError(t, err)
	root, directory := connected.WithUser(User{}), "/"+rand.Text()
	require.NoError(t, root.Mkdir(t.Context(), directory, 0o755))
	t.Cleanup(func() {
		require.NoError(t, root.RemoveAll(context.Background(), directory))
		root.Close()
	})
	return root, directory
}

func TestConfinedPathsStayInTheirDirectory(t *testing.T) {
	root, directory := connectToNewDirectory(t)
	ctx := t.Context()
	require.NoError(t, errors.Join(
		root.MkdirAll(ctx, directory+"/top/sub", 0o755),
		root.WriteFile(ctx, directory+"/file", []byte("outside"), 0o644),
		root.WriteFile(ctx, directory+"/top/file", []byte("inside"), 0o644),
		root.Symlink(ctx, "../file", directory+"/top/sub/inside"),
		root.Symlink(ctx, "../file", directory+"/top/relative"),
		root.Symlink(ctx, "..", directory+"/top/parent"),
		root.Symlink(ctx, "/file", directory+"/top/absolute")))
	confined, err := root.Confine(ctx, directory+"/top")
	require.NoError(t, err)
	require.NoError(t, root.Rename(ctx, directory+"/top", directory+"/moved"))
	for _, path := range []string{"file", "/file", "sub/../file", "sub/inside"} {
		contents, err := confined.ReadFile(ctx, path)
		require.NoError(t, err, path)
		require.Equal(t, "inside", string(contents), path)
	}
	for _, path := range []string{"..", "../file", "sub/../../file", "relative", "parent", "parent/file", "absolute"} {
		_, err := confined.Stat(ctx, path)
		require.ErrorIs(t, err, syscall.EACCES, path)
	}
	require.ErrorIs(t, confined.WriteFile(ctx, "relative", nil, 0o644), syscall.EACCES)
	require.ErrorIs(t, confined.Rename(ctx, "file", "parent/file"), syscall.EACCES)
}

func TestHandleKeepsItsVersionAndInode(t *testing.T) {
	root, directory := connectToNewDirectory(t)
	ctx, path := t.Context(), directory+"/file"
	getVersion := func(info fs.FileInfo, err error) uint64 {
		require.NoError(t, err)
		return info.Sys().(*Attributes).Version
	}
	writer, err := root.Create(ctx, path)
	require.NoError(t, err)
	defer writer.Discard()
	_, err = writer.Write([]byte("first"))
	require.NoError(t, errors.Join(err, writer.Sync(), writer.SetXattr("user.name", []byte("first"))))
	first := getVersion(writer.Stat())
	require.NoError(t, writer.Close())
	require.Equal(t, first, getVersion(root.Stat(ctx, path)))

	reader, err := root.Open(ctx, path)
	require.NoError(t, err)
	defer reader.Close()
	require.NoError(t, root.WriteFile(ctx, path, []byte("later"), 0o644))
	require.Equal(t, first, getVersion(reader.Stat()))
	entries, err := root.ReadDir(ctx, directory)
	require.NoError(t, err)
	require.Greater(t, getVersion(entries[0].Info()), first)

	require.NoError(t, errors.Join(root.Unlink(ctx, path), root.WriteFile(ctx, path, nil, 0o644)))
	value, err := reader.GetXattr("user.name")
	require.NoError(t, err)
	require.Equal(t, "first", string(value))
	require.ErrorIs(t, root.Rmdir(ctx, path), syscall.ENOTDIR)
}

func TestTemporaryFileIsPublishedOrRemoved(t *testing.T) {
	root, directory := connectToNewDirectory(t)
	ctx := t.Context()
	for _, contents := range []string{"first", "second"} {
		file, err := root.CreateTemporary(ctx, directory, 0o644)
		require.NoError(t, err)
		_, err = file.Write([]byte(contents))
		require.NoError(t, err)
		if err := file.Publish(directory+"/file", false); contents == "first" {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, fs.ErrExist)
		}
		file.Discard()
	}
	entries, err := root.ReadDir(ctx, directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	contents, err := root.ReadFile(ctx, directory+"/file")
	require.NoError(t, err)
	require.Equal(t, "first", string(contents))
}
