package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/daemon/enrollment"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// joinStoppedCluster kills all metadata nodes, and gives meta0 the [meta] section that a join then writes.
func (f fixture) joinStoppedCluster() {
	require.NoError(f.t, f.KillNodes(f.ListNodes(localcluster.RoleMeta)))
	admin, err := config.Load(f.GetAdminConfigPath())
	require.NoError(f.t, err)
	directory := f.t.TempDir()
	require.NoError(f.t, os.Symlink(admin.AuthorityFile, filepath.Join(directory, enrollment.AuthorityFileName)))
	path, err := enrollment.Join(f.t.Context(), f.createOfflineToken(pki.RoleMeta), directory, "meta0", config.File{})
	require.NoError(f.t, err)
	joined, err := config.Load(path)
	require.NoError(f.t, err)
	f.editConfig(f.GetConfigPath(f.getNode("meta0")[0]), func(file *config.File) { file.Meta = joined.Meta })
}

func TestNodeThatJoinedAStoppedClusterInheritsItsSettings(t *testing.T) {
	t.Parallel()
	auditPath := filepath.Join(t.TempDir(), "audit")
	f := fixture{testcluster.Start(t, testcluster.Options{
		MetaCount: 3, StorageCount: 3,
		Configure: func(_ localcluster.Node, file *config.File) { file.Meta.AuditLogFile = auditPath },
	}), t}
	f.joinStoppedCluster()
	f.startNodes(f.getNode("meta0"))
	f.waitUntil("meta0 has found no peer", func() bool {
		log, err := os.ReadFile(f.GetLogPath(f.getNode("meta0")[0]))
		require.NoError(t, err)
		return strings.Contains(string(log), "meta.inherit: history does not expire")
	})
	f.StartStoppedNodes()
	f.requireHealthy()
	f.waitUntil("meta0 leads a shard", func() bool {
		type leaderRow struct {
			Name    string
			Leaders int
		}
		rows := decodeOutput[[]leaderRow](t, f.RequireCommand("node", "list", "--json"))
		return slices.ContainsFunc(rows, func(row leaderRow) bool { return row.Name == "meta0" && row.Leaders > 1 })
	})

	files := f.Connect(t)
	for index := range 64 {
		directory := fmt.Sprint("/", index)
		name := fmt.Sprintf("file-%d.bam", index)
		require.NoError(t, files.Mkdir(t.Context(), directory, 0o755))
		require.NoError(t, files.WriteFile(t.Context(), directory+"/"+name, nil, 0o644))
		require.NoError(t, files.Remove(t.Context(), directory+"/"+name))
		f.waitUntilFileContains(auditPath, name)
	}
}
