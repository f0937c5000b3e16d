package history_test

import (
	"errors"
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/fsclient/history"
)

func TestRestoreRefusesHardLinkBeyondSearchLimit(t *testing.T) {
	history.SetMaxSearchedEntries(t, 1)
	ctx, root := t.Context(), "/search-limit"+time.Now().Format("-150405.000000")
	connected, err := client.Connect(ctx, client.Options{})
	require.NoError(t, err)
	defer connected.Close()
	admin, user := connected.WithUser(client.User{}), connected.WithUser(client.User{UID: 1002, GID: 1002})
	require.NoError(t, errors.Join(admin.Mkdir(ctx, root, 0o777), user.Mkdir(ctx, root+"/run", 0o755),
		user.WriteFile(ctx, root+"/run/own", nil, 0o644)))
	defer func() { require.NoError(t, admin.RemoveAll(ctx, root)) }()
	for name, mode := range map[string]fs.FileMode{"/private": 0o700, "/public": 0o755, "/moved": 0o755} {
		require.NoError(t, errors.Join(admin.Mkdir(ctx, root+name, mode),
			admin.WriteFile(ctx, root+name+"/file", []byte(name), 0o644),
			admin.Link(ctx, root+name+"/file", root+"/run"+name)))
	}
	require.NoError(t, admin.Rename(ctx, root+"/moved/file", root+"/public/moved"))
	require.NoError(t, user.RemoveAll(ctx, root+"/run"))

	_, err = user.Restore(ctx, root+"/run", client.RestoreOptions{})
	require.ErrorIs(t, err, fs.ErrPermission)
	require.Regexp(t, "/run/moved: .*none of its present names.*ask its owner or root", err.Error())
	_, err = user.Stat(ctx, root+"/run/own")
	require.NoError(t, err)
	_, err = user.Stat(ctx, root+"/run/private")
	require.ErrorIs(t, err, fs.ErrNotExist)
	_, err = user.Stat(ctx, root+"/run/public")
	require.NoError(t, err)
	_, err = user.Stat(ctx, root+"/run/moved")
	require.ErrorIs(t, err, fs.ErrNotExist)
}
