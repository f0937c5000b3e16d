package client

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

func TestHistoryHidesVersionsFromUnknownDirectory(t *testing.T) {
	ctx, root := t.Context(), "/unknown-source"+time.Now().Format("-150405.000000")
	connected, err := Connect(ctx, Options{})
	require.NoError(t, err)
	defer connected.Close()
	admin, owner := connected.WithUser(User{}), connected.WithUser(User{UID: 1002, GID: 1002})
	path := root + "/private/file"
	require.NoError(t, errors.Join(admin.Mkdir(ctx, root, 0o755), admin.Mkdir(ctx, root+"/private", 0o700),
		admin.WriteFile(ctx, path, []byte("secret"), 0o644), admin.Chown(ctx, path, 1002, -1),
		admin.WriteFile(ctx, path, []byte("redacted"), 0o644)))
	defer func() { require.NoError(t, admin.RemoveAll(ctx, root)) }()
	directory, directoryErr := admin.tree.ResolvePath(ctx, root, treeclient.FollowLink)
	file, err := admin.tree.ResolvePath(ctx, path, treeclient.FollowLink)
	require.NoError(t, errors.Join(directoryErr, err))
	// A client of release 0.4.0 sends no source directory.
	_, err = admin.tree.Meta.Link(ctx, nil, &namespacepb.Link{
		Directory: directory.Attributes.Inode, Name: []byte("linked"),
		Entry: &namespacepb.Entry{Inode: file.Attributes.Inode, Type: syscall.S_IFREG},
	})
	require.NoError(t, err)

	for user, expectedCount := range map[*Client]int{admin: 2, owner: 1} {
		revisions, err := user.History(ctx, root+"/linked")
		require.NoError(t, err)
		require.Len(t, revisions, expectedCount)
	}
}
