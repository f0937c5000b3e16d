package operations

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/fsck"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func TestBackupFollowsASymbolicLinkAndRefusesAFIFO(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3})
	directory := t.TempDir()
	target, link, dangling, fifo := filepath.Join(directory, "target"), filepath.Join(directory, "link"),
		filepath.Join(directory, "dangling"), filepath.Join(directory, "fifo")
	require.NoError(t, errors.Join(os.WriteFile(target, []byte("old"), 0o600), os.Symlink("target", link),
		os.Symlink("absent", dangling), syscall.Mkfifo(fifo, 0o600)))
	cluster.RequireCommand("backup", "create", link)
	cluster.RequireCommand("backup", "verify", target)
	require.Contains(t, cluster.RunCommand("backup", "create", fifo).Stderr, "is not a regular file")
	require.Contains(t, cluster.RunCommand("backup", "create", dangling).Stderr, "no such file")
}

func TestServerRefusesAFailureDomainWithInvisibleCharacters(t *testing.T) {
	cluster := testcluster.Create(t, localcluster.Spec{
		Meta: localcluster.Tier{Count: 1}, Storage: localcluster.Tier{Count: 3},
		Configure: func(_ localcluster.Node, file *config.File) { file.FailureDomain = "rack1\u00a0" },
	})
	require.ErrorContains(t, cluster.Up(t.Context(), cluster.Nodes), "expected printable characters")
}

func TestCopyAtTheAddressOfADeadNodeCountsOnce(t *testing.T) {
	const fileCount = 30
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3}), t}
	dead := f.getNode("storage0")
	require.NoError(t, f.KillNodes(dead))
	added, err := f.Grow(localcluster.Spec{
		Meta: localcluster.Tier{Count: 1}, Storage: localcluster.Tier{Count: 4},
		Configure: func(_ localcluster.Node, file *config.File) { file.Address = dead[0].Address },
	})
	require.NoError(t, err)
	require.NoError(t, f.StartNode(added[0]))
	f.waitUntil("the new node is up", func() bool { return f.listNodes()[added[0].Name].Up })
	writeFiles(t, f.Connect(t), "/data", fileCount)
	require.NoError(t, f.KillNodes(f.getNode("storage1")))
	require.Equal(t, fileCount, decodeOutput[fsck.Report](t, f.RunCommand("fsck", "--json").Stdout).ProblemCount)
}
