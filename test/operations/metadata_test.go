package operations

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// joinClient returns the configuration of a new client.
func (f fixture) joinClient(name string) (configPath string) {
	directory := f.t.TempDir()
	tokenPath := filepath.Join(directory, "token")
	require.NoError(f.t, os.WriteFile(tokenPath, []byte(f.RequireCommand("token", "client")), 0o600))
	f.RequireCommand("join", tokenPath, "--dir", directory, "--name", name)
	return filepath.Join(directory, "mount.toml")
}

func (f fixture) waitUntilFileContains(path, text string) {
	f.waitUntil(fmt.Sprintf("%s contains %q", path, text), func() bool {
		contents, _ := os.ReadFile(path)
		return bytes.Contains(contents, []byte(text))
	})
}

func (f fixture) getStatePath(node localcluster.Node, suffix string) string {
	return strings.TrimSuffix(f.GetConfigPath(node), ".toml") + suffix
}

func (f fixture) startNodes(nodes []localcluster.Node) {
	for _, node := range nodes {
		require.NoError(f.t, f.StartNode(node))
	}
}

func TestEmptyInitialMembersWaitForTheirDisks(t *testing.T) {
	f := startFixture(t, 3)
	files, metadataNodes := f.Connect(t), f.ListNodes(localcluster.RoleMeta)
	writeFiles(t, files, "/before", 5)
	for _, node := range metadataNodes {
		f.waitUntilFileContains(f.getStatePath(node, ".membership.json"), "cluster_id")
		info, err := os.Stat(filepath.Join(f.GetDataDirectory(node), "raft"))
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o700), info.Mode().Perm())
	}
	require.NoError(t, f.KillNodes(metadataNodes))
	for _, node := range metadataNodes {
		require.NoError(t, os.Rename(f.GetDataDirectory(node), f.GetDataDirectory(node)+".old"))
	}
	f.startNodes(metadataNodes)
	for _, node := range metadataNodes {
		f.waitUntilFileContains(f.GetLogPath(node), "start them with their disks")
	}

	require.NoError(t, f.KillNodes(metadataNodes))
	for _, node := range metadataNodes {
		require.NoError(t, os.RemoveAll(f.GetDataDirectory(node)))
		require.NoError(t, os.Rename(f.GetDataDirectory(node)+".old", f.GetDataDirectory(node)))
	}
	f.StartStoppedNodes()
	writeFiles(t, files, "/after", 5)
	f.requireFiles("/before", 5)
}

func TestRevocationSurvivesRestore(t *testing.T) {
	for _, source := range []localcluster.Role{localcluster.RoleMeta, localcluster.RoleStorage} {
		t.Run(string(source), func(t *testing.T) {
			f := startFixture(t, 3)
			configPath := f.joinClient("stolen")
			backupPath, _ := f.createBackup()
			require.Contains(t, f.RunCommand("certificate", "revoke", "stolen2", "--yes").Stderr, "seen no certificate")
			f.RequireCommand("certificate", "revoke", "unused", "--yes", "--force")
			f.RequireCommand("certificate", "revoke", "stolen", "--yes")
			metadataNodes := f.ListNodes(localcluster.RoleMeta)
			f.waitUntilFileContains(f.getStatePath(f.ListNodes(source)[0], ".revoked"), "stolen")

			require.NoError(t, f.KillNodes(f.Nodes))
			f.destroyNodes(metadataNodes)
			if source == localcluster.RoleStorage {
				for _, node := range metadataNodes {
					require.NoError(t, os.Remove(f.getStatePath(node, ".revoked")))
				}
			}
			f.startNodes(metadataNodes)
			f.RequireCommand("backup", "restore", backupPath)
			if source == localcluster.RoleStorage {
				f.StartStoppedNodes()
			}
			for _, node := range metadataNodes {
				f.waitUntilFileContains(f.getStatePath(node, ".revoked"), "stolen")
			}
			require.Contains(t, f.RunCommand("ls", "/", "--config", configPath).Stderr, "is revoked")
		})
	}
}

func TestMetadataNodesChangeTheirAddresses(t *testing.T) {
	f := startFixture(t, 3)
	writeFiles(t, f.Connect(t), "/data", 5)
	require.NoError(t, f.KillNodes(f.Nodes))
	var addresses []string
	configPaths := []string{f.GetAdminConfigPath()}
	renumbered := map[string]string{}
	for _, node := range f.Nodes {
		configPaths, renumbered[node.Address] = append(configPaths, f.GetConfigPath(node)), node.Address
		if node.Role == localcluster.RoleMeta {
			renumbered[node.Address] = strings.Replace(node.Address, localcluster.LoopbackHost, "127.0.0.2", 1)
			addresses = append(addresses, renumbered[node.Address])
		}
	}
	for _, path := range configPaths {
		file, err := config.Load(path)
		require.NoError(t, err)
		file.MetaAddresses, file.Address = addresses, renumbered[file.Address]
		require.NoError(t, file.Save(path))
	}
	f.startNodes(f.Nodes)
	f.requireHealthy()
	f.requireFiles("/data", 5)
}
