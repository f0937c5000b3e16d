package operations

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

func TestMergeCompletesPartlyFailedRestore(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3}), t}
	ctx, files := t.Context(), f.Connect(t)
	writeFiles(t, files, "/run", 2)
	require.NoError(t, errors.Join(files.Symlink(ctx, "0", "/run/link"), files.RemoveAll(ctx, "/run")))
	restorer, err := client.Connect(ctx, client.Options{ConfigFile: f.GetAdminConfigPath(), Timeout: 15 * time.Second})
	require.NoError(t, err)
	defer restorer.Close()

	require.NoError(t, f.KillNodes(f.getNode("storage0")))
	_, err = restorer.Restore(ctx, "/run", client.RestoreOptions{})
	var incomplete *client.RestoreError
	require.ErrorAs(t, err, &incomplete)
	require.Len(t, incomplete.Failures, 2)

	f.StartStoppedNodes()
	f.RequireCommand("status", "--wait", "2m")
	f.RequireCommand("restore", "/run", "--merge")
	f.requireFiles("/run", 2)
}
