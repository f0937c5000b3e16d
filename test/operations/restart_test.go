package operations

import (
	"context"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// Every configuration lists only the initial members, and none of those has a replica of the control group.
func TestGrownClusterRestartsWithItsOldConfiguration(t *testing.T) {
	f := startFixture(t, 3)
	initialMembers := slices.Clone(f.ListNodes(localcluster.RoleMeta))
	writeFiles(t, f.Connect(t), "/data", 5)
	f.growCluster(6, 3)
	var addresses []string
	for _, node := range initialMembers {
		addresses = append(addresses, node.Address)
		f.RequireCommand("node", "drain", node.Name)
	}
	for _, node := range initialMembers {
		f.RequireCommand("node", "drain", node.Name, "--wait")
	}
	require.NoError(t, f.KillNodes(f.Nodes))
	configPaths := []string{f.GetAdminConfigPath()}
	for _, node := range f.Nodes {
		configPaths = append(configPaths, f.GetConfigPath(node))
	}
	for _, path := range configPaths {
		file, err := config.Load(path)
		require.NoError(t, err)
		file.MetaAddresses = addresses
		require.NoError(t, file.Save(path))
	}
	f.startNodes(f.Nodes)
	f.requireHealthy()
	f.requireFiles("/data", 5)
}

func TestCopiedClusterRefusesToStartBesideItsOriginal(t *testing.T) {
	f := startFixture(t, 3)
	writeFiles(t, f.Connect(t), "/data", 5)
	nodes, directory := f.ListNodes(localcluster.RoleMeta), t.TempDir()
	require.NoError(t, f.KillNodes(nodes))
	renumber := strings.NewReplacer(localcluster.LoopbackHost, "127.0.0.2").Replace
	var configPaths []string
	for _, node := range nodes {
		file, err := config.Load(f.GetConfigPath(node))
		require.NoError(t, err)
		base := filepath.Join(directory, node.Name)
		copyTree(t, f.GetDataDirectory(node), base)
		copyTree(t, file.CredentialsFile, base+".pem")
		file.DataDirectory, file.CredentialsFile = base, base+".pem"
		file.Address, file.MetricsAddress = renumber(file.Address), renumber(file.MetricsAddress)
		for index, address := range file.MetaAddresses {
			file.MetaAddresses[index] = renumber(address)
		}
		configPaths = append(configPaths, base+".toml")
		require.NoError(t, file.Save(base+".toml"))
	}
	// The copy of the last node must not take the place of its stopped original.
	f.startNodes(nodes[:2])
	f.requireFiles("/data", 5)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, path := range configPaths {
		output, err := exec.CommandContext(ctx, f.Executable, "meta", "--config", path).CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "of its original cluster runs at "+localcluster.LoopbackHost)
	}
	f.StartStoppedNodes()
	f.requireHealthy()
}
