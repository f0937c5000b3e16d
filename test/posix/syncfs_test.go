package posix

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
)

// The test calls the handler of SYNCFS itself, because kernels before FUSE protocol 7.47 do not send that request.
func TestSyncSavesOnlyTheFilesOfTheCallerAndItsAncestors(t *testing.T) {
	t.Parallel()
	ctx, cluster := t.Context(), testcluster.Start(t, testcluster.Options{MountCount: 1})
	client, err := fsclient.New(ctx, fsclient.NewOptions(cluster.NewAdminEndpoint(t)))
	require.NoError(t, err)
	defer client.Close()
	table := openfile.NewTable(client, nil, nil)
	startChild := func() int { return startSteppedProgram(t, "/", "wait_for_resume()").command.Process.Pid }
	openers := map[string]int{"parent": os.Getpid(), "caller": startChild(), "sibling": startChild()}
	for name, opener := range openers {
		saveFile(t, filepath.Join(cluster.Mounts[0], name), "old")
		state, err := client.Meta.Lookup(ctx, nil, ids.RootInode, name)
		require.NoError(t, err)
		actor := openfile.Actor{Thread: procfs.ThreadID(opener)}
		h, err := table.OpenState(ctx, state, openfile.OpenRequest{Flags: os.O_WRONLY, Actor: actor})
		require.NoError(t, err)
		defer h.Close(ctx)
		require.NoError(t, h.WriteAt(ctx, actor, []byte("new"), 0))
		require.NoError(t, openfile.SyncOwnHandles(ctx, procfs.ThreadID(openers["caller"]), []*openfile.Handle{h}))
	}
	for name, expected := range map[string]string{"parent": "new", "caller": "new", "sibling": "old"} {
		require.Equal(t, expected, loadFile(t, filepath.Join(cluster.Mounts[0], name)), name)
	}
}
