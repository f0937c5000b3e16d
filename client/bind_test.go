package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// createListedFile creates root/log, with a second link in root/archive, and returns its attributes.
func createListedFile(t *testing.T) (files *Client, root string, listed *Attributes) {
	ctx, root := context.WithoutCancel(t.Context()), fmt.Sprint("/bind-", time.Now().UnixNano())
	connected, err := Connect(ctx, Options{})
	require.NoError(t, err)
	files = connected.WithUser(User{})
	t.Cleanup(func() { require.NoError(t, errors.Join(files.RemoveAll(ctx, root), connected.Close())) })
	require.NoError(t, errors.Join(files.MkdirAll(ctx, root+"/archive", 0o755),
		files.WriteFile(ctx, root+"/log", nil, 0o644), files.Link(ctx, root+"/log", root+"/archive/link")))
	info, err := files.Lstat(ctx, root+"/log")
	require.NoError(t, err)
	return files, root, info.Sys().(*Attributes)
}

func TestBindEntryReportsAMoveAlthoughTheNameExists(t *testing.T) {
	files, root, listed := createListedFile(t)
	require.NoError(t, files.Rename(t.Context(), root+"/log", root+"/archive/log"))
	require.NoError(t, files.WriteFile(t.Context(), root+"/log", nil, 0o644))
	_, _, err := files.BindEntry(t.Context(), root+"/log", listed)
	require.ErrorContains(t, err, "has left its directory")
}

func TestBindEntryOfARemovedHardLink(t *testing.T) {
	files, root, listed := createListedFile(t)
	require.NoError(t, files.Remove(t.Context(), root+"/log"))
	_, _, removalErr := files.BindEntry(t.Context(), root+"/log", listed)

	require.NoError(t, files.WriteFile(t.Context(), root+"/log", []byte("new"), 0o644))
	_, info, err := files.BindEntry(t.Context(), root+"/log", listed)
	require.NoError(t, err)
	require.EqualValues(t, 3, info.Size())
	require.ErrorIs(t, removalErr, fs.ErrNotExist)
}

func TestBindEntryReportsAMoveAlthoughTheLinkCountHasFallen(t *testing.T) {
	files, root, listed := createListedFile(t)
	require.NoError(t, files.Rename(t.Context(), root+"/log", root+"/archive/log"))
	require.NoError(t, files.Remove(t.Context(), root+"/archive/link"))
	require.NoError(t, files.WriteFile(t.Context(), root+"/log", nil, 0o644))
	_, _, err := files.BindEntry(t.Context(), root+"/log", listed)
	require.ErrorContains(t, err, "has left its directory")
}

func TestBindEntryReportsAMoveByLinkAndUnlink(t *testing.T) {
	files, root, listed := createListedFile(t)
	require.NoError(t, files.Link(t.Context(), root+"/log", root+"/archive/log"))
	require.NoError(t, files.Remove(t.Context(), root+"/log"))
	_, _, err := files.BindEntry(t.Context(), root+"/log", listed)
	require.ErrorContains(t, err, "has left its directory")
}

func TestBindEntryOfAHardLinkThatIsRenamedAndRemoved(t *testing.T) {
	files, root, listed := createListedFile(t)
	require.NoError(t, files.Rename(t.Context(), root+"/log", root+"/log.1"))
	require.NoError(t, files.Rename(t.Context(), root+"/log.1", root+"/log.2"))
	require.NoError(t, files.Remove(t.Context(), root+"/log.2"))
	_, _, err := files.BindEntry(t.Context(), root+"/log", listed)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestBindEntryDuringRenameAndRemovalOfAHardLink(t *testing.T) {
	const roundCount = 200
	files, root, _ := createListedFile(t)
	ctx, path := t.Context(), root+"/log"
	for range roundCount {
		info, err := files.Lstat(ctx, path)
		require.NoError(t, err)
		removalResult := make(chan error, 1)
		go func() { removalResult <- errors.Join(files.Rename(ctx, path, path+".1"), files.Remove(ctx, path+".1")) }()
		for isRemoved := false; err == nil && !isRemoved; {
			isRemoved = len(removalResult) > 0
			_, _, err = files.BindEntry(ctx, path, info.Sys().(*Attributes))
		}
		require.NoError(t, <-removalResult)
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.NoError(t, files.Link(ctx, root+"/archive/link", path))
	}
}

// A listing reads the attributes of an inode on another shard after its entry.
func TestBindEntryOfAHardLinkThatIsRemovedDuringTheListing(t *testing.T) {
	files, root, _ := createListedFile(t)
	require.NoError(t, files.Remove(t.Context(), root+"/log"))
	info, err := files.Lstat(t.Context(), root+"/archive/link")
	require.NoError(t, err)
	_, _, err = files.BindEntry(t.Context(), root+"/log", info.Sys().(*Attributes))
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestBindEntryInARemovedDirectory(t *testing.T) {
	for _, isMove := range []bool{false, true} {
		files, root, listed := createListedFile(t)
		archive, err := files.BindDirectory(t.Context(), root+"/archive")
		require.NoError(t, err)
		if isMove {
			require.NoError(t, files.Rename(t.Context(), root+"/archive/link", root+"/link"))
		}
		require.NoError(t, files.RemoveAll(t.Context(), root+"/archive"))
		if _, _, err = archive.BindEntry(t.Context(), root+"/archive/link", listed); isMove {
			require.ErrorContains(t, err, "has left its directory")
		} else {
			require.ErrorIs(t, err, fs.ErrNotExist)
		}
	}
}

// The link count of a directory counts its subdirectories, not its names.
func TestBindEntryReportsAMovedDirectoryThatLostASubdirectory(t *testing.T) {
	files, root, _ := createListedFile(t)
	ctx, run := t.Context(), root+"/run"
	require.NoError(t, files.MkdirAll(ctx, run+"/tmp", 0o755))
	info, err := files.Lstat(ctx, run)
	require.NoError(t, errors.Join(
		err, files.Remove(ctx, run+"/tmp"), files.Rename(ctx, run, root+"/archive/run"), files.Mkdir(ctx, run, 0o755)))
	_, _, err = files.BindEntry(ctx, run, info.Sys().(*Attributes))
	require.ErrorContains(t, err, "has left its directory")
}
