package client

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/fsclient/clone"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestIncompleteCopiesEndWithTheirSession(t *testing.T) {
	ctx, root := t.Context(), "/abandoned"+time.Now().Format("-150405.000000/")
	connectClient := func() *Client {
		connected, err := Connect(ctx, Options{})
		require.NoError(t, err)
		t.Cleanup(func() { connected.Close() })
		return connected.WithUser(User{})
	}
	createCopy := func(command *Client, path string, fileType uint32) {
		entry, err := command.tree.ResolveNewEntryName(ctx, root+path, false)
		require.NoError(t, err)
		_, err = clone.NewCopier(command.tree).CreateInode(ctx, entry, &namespacepb.Create{Mode: fileType | 0o700})
		require.NoError(t, err)
	}
	user, killed, newName := connectClient(), connectClient(), namespacepb.NewTemporaryName
	tree, shared, running, renamed, migrated := newName(), newName(), newName(), newName(), newName()
	require.NoError(t, user.Mkdir(ctx, root, 0o777))
	defer func() { require.NoError(t, user.RemoveAll(ctx, root)) }()
	for _, top := range []string{tree, shared} {
		createCopy(killed, top, syscall.S_IFDIR)
		for index := range 10 {
			createCopy(killed, fmt.Sprint(top, "/", index), syscall.S_IFDIR)
			createCopy(killed, fmt.Sprint(top, "/", index, "/file"), syscall.S_IFREG)
		}
	}
	createCopy(killed, newName(), syscall.S_IFREG)
	createCopy(user, running, syscall.S_IFREG)
	for _, path := range []string{"moved", "renamed", migrated, shared + "/2/created", shared + "/3/edited"} {
		require.NoError(t, killed.WriteFile(ctx, root+path, []byte("data"), 0o600))
	}
	require.NoError(t, errors.Join(
		killed.Rename(ctx, root+"moved", root+shared+"/1/moved"),
		killed.Rename(ctx, root+shared+"/3/edited", root+shared+"/3/file"),
		killed.Rename(ctx, root+"renamed", root+renamed),
		killed.Close()))

	kept := shared + ".kept"
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		entries, err := user.ReadDir(ctx, root)
		require.NoError(c, err)
		var names []string
		for _, entry := range entries {
			names = append(names, entry.Name())
		}
		require.Equal(c, slices.Sorted(slices.Values([]string{kept, running, renamed, migrated})), names)
	}, time.Minute, 100*time.Millisecond)
	for _, path := range []string{kept + "/1/moved", kept + "/2/created", kept + "/3/file", renamed, migrated} {
		contents, err := user.ReadFile(ctx, root+path)
		require.NoError(t, err)
		require.Equal(t, "data", string(contents), path)
	}
	_, err := user.Stat(ctx, root+kept+"/1/file")
	require.ErrorIs(t, err, fs.ErrNotExist)
}
