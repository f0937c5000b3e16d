package operations

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// rollBackMachine saves /after on meta0 and meta1, stops all nodes, and returns meta1 to an image from before that.
func (f fixture) rollBackMachine() {
	files, nodes := f.Connect(f.t), f.ListNodes(localcluster.RoleMeta)
	writeFiles(f.t, files, "/before", 5)
	f.collectGarbage()
	require.NoError(f.t, f.KillNodes(nodes[2:]))
	directory := filepath.Join(f.GetDataDirectory(nodes[1]), "raft")
	image := f.GetDataDirectory(nodes[1]) + ".image"
	require.NoError(f.t, f.SignalNode(nodes[1], syscall.SIGSTOP))
	copyTree(f.t, directory, image)
	require.NoError(f.t, f.SignalNode(nodes[1], syscall.SIGCONT))
	writeFiles(f.t, files, "/after", 5)
	f.collectGarbage()
	status, err := clientcore.Get(files).Control.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	require.NoError(f.t, files.Close())
	for _, node := range f.ListNodes(localcluster.RoleStorage) {
		f.waitUntil(node.Name+" has recorded the epoch", func() bool {
			contents, err := os.ReadFile(f.getStatePath(node, ".metadata-nodes"))
			record := new(controlpb.ClusterMap)
			return err == nil && record.UnmarshalVT(contents) == nil && record.RecordedEpoch >= status.Epoch
		})
	}
	require.NoError(f.t, f.KillNodes(f.Nodes))
	for _, name := range []string{"segment-0.log", "segment-1.log", "state"} {
		require.NoError(f.t, os.RemoveAll(filepath.Join(directory, name)))
		require.NoError(f.t, os.Rename(filepath.Join(image, name), filepath.Join(directory, name)))
	}
	f.hideRestore(nodes[1])
	f.deleteHighWaterMark(nodes[1])
}

func TestStorageNodesRevealTheRollbackOfAMachine(t *testing.T) {
	f := startFixtureWithGCInterval(t, time.Hour)
	f.rollBackMachine()
	f.startNodes(append(f.ListNodes(localcluster.RoleMeta)[1:], f.ListNodes(localcluster.RoleStorage)...))
	f.waitUntilStatusContains("the metadata was rolled back")
	file, err := config.Load(f.GetAdminConfigPath())
	require.NoError(t, err)
	file.Client.Timeout.Duration = 2 * time.Second
	path := filepath.Join(filepath.Dir(f.GetAdminConfigPath()), "short-timeout.toml")
	require.NoError(t, file.Save(path))
	f.waitUntil("a new client names the rollback", func() bool {
		result := f.RunCommand("put", "--config", path, path, "/file")
		require.NotZero(t, result.ExitCode)
		return strings.Contains(result.Stderr, "the metadata was rolled back")
	})

	f.RequireCommand("node", "remove", "meta0", "--force")
	f.requireFiles("/before", 5)
	f.collectGarbage()
	f.requireHealthy()
}
