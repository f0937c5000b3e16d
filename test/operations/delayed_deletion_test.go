package operations

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestRestoreUndoesDeletionWhoseRemovalWasDelayed(t *testing.T) {
	t.Parallel()
	const delay = 3 * time.Second
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3}), t}
	ctx, files, meta := t.Context(), f.Connect(t), f.ListNodes(localcluster.RoleMeta)[0]
	writeFiles(t, files, "/tree", 2)
	_, err := files.ReadDir(ctx, "/tree")
	require.NoError(t, errors.Join(err, files.Remove(ctx, "/tree/0"), f.SignalNode(meta, syscall.SIGSTOP)))
	resumed := make(chan error, 1)
	time.AfterFunc(delay, func() { resumed <- f.SignalNode(meta, syscall.SIGCONT) })
	require.NoError(t, errors.Join(files.Remove(ctx, "/tree/1"), <-resumed, files.Remove(ctx, "/tree")))

	f.RequireCommand("restore", "/tree")
	f.requireFiles("/tree", 2)
}
