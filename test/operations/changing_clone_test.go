package operations

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// hookedContext runs beforeCall whenever a call to the cluster derives its deadline.
type hookedContext struct {
	context.Context
	beforeCall func()
}

func (c hookedContext) Deadline() (time.Time, bool) {
	c.beforeCall()
	return c.Context.Deadline()
}

func TestCloneSurvivesChangesAfterItsListing(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3}), t}
	ctx, files := t.Context(), f.Connect(t).WithUser(client.User{})
	require.NoError(t, errors.Join(files.MkdirAll(ctx, "/run/moved", 0o755), files.Mkdir(ctx, "/run/removed", 0o755),
		files.Symlink(ctx, "log", "/run/latest"), files.WriteFile(ctx, "/run/log", []byte("first"), 0o644),
		files.Mkdir(ctx, "/private", 0o700), files.Mkdir(ctx, "/output", 0o777)))
	cloner, err := client.Connect(ctx, client.Options{ConfigFile: f.GetAdminConfigPath(), Parallelism: 1})
	require.NoError(t, err)
	defer cloner.Close()

	changeSource := sync.OnceFunc(func() {
		// Like an append, an extension leaves no version in the history.
		require.NoError(t, errors.Join(files.Truncate(ctx, "/run/log", 6), files.Remove(ctx, "/run/removed"),
			files.Rename(ctx, "/run/moved", "/private/moved")))
		f.collectGarbage()
	})
	hooked := hookedContext{ctx, func() {
		if paths, _ := fs.Glob(files.FS(ctx), "output/*/late*"); len(paths) > 0 {
			changeSource()
		}
	}}
	_, err = cloner.WithUser(client.User{UID: 1001, GID: 1001}).Clone(hooked, "/run", "/output/copy")
	require.NoError(t, err)
	require.Equal(t, "/output/copy/latest\n/output/copy/log\n", f.RequireCommand("ls", "/output/copy"))
	require.Equal(t, "first\x00", f.RequireCommand("cat", "/output/copy/log"))
}
