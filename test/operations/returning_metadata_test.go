package operations

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/incarnation"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/nodepb"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func (f fixture) editConfig(path string, edit func(*config.File)) {
	file, err := config.Load(path)
	require.NoError(f.t, err)
	edit(file)
	require.NoError(f.t, file.Save(path))
}

func TestLostMetadataNodeThatReturnsAfterARestoreIsNotUsed(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 1, StorageCount: 3, MountCount: 1}), t}
	lost, path := f.getNode("meta0"), filepath.Join(f.Mounts[0], "file")
	members := slices.Concat(f.ListNodes(localcluster.RoleStorage), f.ListNodes(localcluster.RoleMount))
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o644))
	backupPath, _ := f.createBackup()
	require.NoError(t, f.KillNodes(f.Nodes))
	directory := f.GetDataDirectory(lost[0])
	require.NoError(t, os.Rename(directory, directory+".lost"))
	f.restoreBackup(backupPath)
	require.NoError(t, os.WriteFile(path, []byte("new"), 0o644))

	replaceDirectory := func(outgoingSuffix, incomingSuffix string) {
		require.NoError(t, f.KillNodes(f.Nodes))
		require.NoError(t, os.Rename(directory, directory+outgoingSuffix))
		require.NoError(t, os.Rename(directory+incomingSuffix, directory))
	}
	for _, node := range members {
		f.waitUntilFileContains(f.getStatePath(node, ".incarnation.json"), "restored_ns")
	}
	replaceDirectory(".restored", ".lost")
	mount := f.ListNodes(localcluster.RoleMount)[0]
	recordPath := f.getStatePath(mount, ".incarnation.json")
	require.NoError(t, os.Chmod(recordPath, 0o600))
	f.startNodes(f.Nodes)
	for _, node := range members {
		f.waitUntilFileContains(f.GetLogPath(node), "was replaced by the restore")
	}
	info, err := os.Stat(recordPath)
	require.NoError(t, err)
	require.EqualValues(t, 0o644, info.Mode(), "every user of the credentials must be able to read the record")
	result := f.RunCommand("ls", "/", "--config", f.GetConfigPath(mount))
	require.Contains(t, result.Stderr, "was replaced by the restore")
	for _, command := range [][]string{{"node", "list"}, {"status"}} {
		result = f.RunCommand(append(command, "--config", f.GetConfigPath(mount))...)
		require.Contains(t, result.Stderr, "was replaced by the restore")
		require.NotZero(t, result.ExitCode)
	}
	replaceDirectory(".lost", ".restored")
	f.StartStoppedNodes()
	contents, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "new", string(contents))
}

// restoreOnLastNode restores a backup on meta2 alone. The other nodes keep their disks and configurations.
func (f fixture) restoreOnLastNode(backupPath string) {
	restored := f.getNode("meta2")
	f.destroyNodes(restored)
	for _, path := range []string{f.GetAdminConfigPath(), f.GetConfigPath(restored[0])} {
		f.editConfig(path, func(file *config.File) {
			file.MetaAddresses = []string{restored[0].Address}
			file.Meta.ShardCount = 4 * uint16(len(f.ListNodes(localcluster.RoleMeta)))
		})
	}
	f.startNodes(restored)
	f.RequireCommand("backup", "restore", backupPath)
}

func (f fixture) setAdminAddress(node localcluster.Node) {
	f.editConfig(f.GetAdminConfigPath(), func(file *config.File) { file.MetaAddresses = []string{node.Address} })
}

func TestLostMetadataNodeStopsBesideItsRestoredPeer(t *testing.T) {
	f := startFixture(t, 3)
	backupPath, _ := f.createBackup()
	lost := f.ListNodes(localcluster.RoleMeta)[:2]
	require.NoError(t, f.KillNodes(f.Nodes))
	f.restoreOnLastNode(backupPath)
	f.startNodes(f.ListNodes(localcluster.RoleStorage))
	f.requireHealthy()
	// A client that still lists the lost nodes uses the restore, because the storage nodes do.
	f.editConfig(f.GetAdminConfigPath(), func(file *config.File) {
		file.MetaAddresses = append(file.MetaAddresses, lost[0].Address, lost[1].Address)
	})
	f.RequireCommand("ls", "/")
	f.requireSelectionBesideSilentAddress(f.getNode("meta2")[0].Address)
	f.startNodes(lost)
	for _, node := range lost {
		f.waitUntilFileContains(f.GetLogPath(node), "was replaced by the restore")
	}
}

// requireSelectionBesideSilentAddress checks that a mount selects the restore at address although a silent address
// uses up its client.timeout.
func (f fixture) requireSelectionBesideSilentAddress(address string) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	defer silent.Close()
	_, endpoint := f.NewAdminEndpoint(f.t)
	addresses := []string{address, silent.Addr().String()}
	selector := incarnation.Selector{Endpoint: endpoint, Addresses: addresses, IsClient: true}
	f.waitUntil("a mount selects the restore", func() bool {
		probeCtx, cancel := context.WithTimeout(f.t.Context(), 2*time.Second)
		defer cancel()
		header, err := selector.SelectHeader(f.t.Context(), probeCtx)
		return err == nil && header.GetRestoredNs() != 0
	})
}

// meta3 has no replica of the control group, and none of its running peers can supply a map.
func TestLostMetadataNodeWithoutAMapRefusesRestoredClientsAndStops(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 4, StorageCount: 3, Configure: configureNode}), t}
	backupPath, _ := f.createBackup()
	lost, storage := f.getNode("meta3"), f.ListNodes(localcluster.RoleStorage)
	for _, text := range []string{"raft_cluster_id", storage[0].Address, storage[1].Address} {
		f.waitUntilFileContains(f.getStatePath(lost[0], ".membership.json"), text)
	}
	require.NoError(t, f.KillNodes(f.Nodes))
	f.restoreOnLastNode(backupPath)
	f.startNodes(lost)

	file, endpoint := f.NewAdminEndpoint(t)
	control := controlclient.New(controlclient.Options{MetaAddresses: file.MetaAddresses, Endpoint: endpoint})
	_, err := control.RefreshMap(t.Context())
	require.NoError(t, err)
	f.waitUntil("the lost node refuses a client of the restored cluster", func() bool {
		_, err := nodepb.Ping.Call(t.Context(), endpoint.Pool, lost[0].Address, &nodepb.PingRequest{})
		require.Error(t, err)
		return strings.Contains(err.Error(), "belong to different clusters")
	})
	f.startNodes(storage)
	f.waitUntilFileContains(f.GetLogPath(lost[0]), "was replaced by the restore")
}

// restartStorageNodesInTurn restarts each storage node with its meta_addresses in reverse order.
func (f fixture) restartStorageNodesInTurn() {
	storage := f.ListNodes(localcluster.RoleStorage)
	areAllUp := func() bool {
		rows := f.listNodes()
		return !slices.ContainsFunc(storage, func(node localcluster.Node) bool { return !rows[node.Name].Up })
	}
	for _, node := range storage {
		f.waitUntil("all storage nodes are up", areAllUp)
		registrationCount := f.countRegistrations(node)
		require.NoError(f.t, f.KillNodes(f.getNode(node.Name)))
		f.editConfig(f.GetConfigPath(node), func(file *config.File) { slices.Reverse(file.MetaAddresses) })
		require.NoError(f.t, f.StartNode(node))
		f.waitUntil("the node has registered", func() bool { return f.countRegistrations(node) > registrationCount })
	}
	f.waitUntil("all storage nodes are up", areAllUp)
}

func TestTrialRestoreAtAMemberAddressDoesNotStopTheCluster(t *testing.T) {
	f := startFixture(t, 3)
	backupPath, _ := f.createBackup()
	writeFiles(t, f.Connect(t), "/data", 5)
	production, storage := f.ListNodes(localcluster.RoleMeta)[:2], f.ListNodes(localcluster.RoleStorage)
	// Running peers would invite the empty node.
	require.NoError(t, f.KillNodes(production))
	f.restoreOnLastNode(backupPath)
	f.startNodes(production)
	f.setAdminAddress(production[0])
	f.requireFiles("/data", 5)
	f.restartStorageNodesInTurn()
	writeFiles(t, f.Connect(t), "/later", 5)
	f.requireFiles("/data", 5)

	// Without running storage nodes, nothing distinguishes a trial restore from a recovery.
	require.NoError(t, f.KillNodes(storage))
	f.waitUntil("the storage nodes are down", func() bool {
		rows := f.listNodes()
		return !rows["storage0"].Up && !rows["storage1"].Up
	})
	f.startNodes(storage)
	for _, node := range storage {
		f.waitUntilFileContains(f.GetLogPath(node), "serve different restores")
	}
	require.NoError(t, f.KillNodes(f.getNode("meta2")))
	f.waitUntil("a storage node is up", func() bool { return f.listNodes()["storage0"].Up })
	f.requireFiles("/later", 5)
}

func TestCommandBesideATrialRestoreUsesTheWorkingCluster(t *testing.T) {
	f := startFixture(t, 3)
	backupPath, _ := f.createBackup()
	writeFiles(t, f.Connect(t), "/data", 1)
	nodes := f.ListNodes(localcluster.RoleMeta)
	require.NoError(t, f.KillNodes(nodes[:2]))
	f.restoreOnLastNode(backupPath)
	f.startNodes(nodes[:2])
	f.setAdminAddress(nodes[0])
	f.restartStorageNodesInTurn()
	f.editConfig(f.GetAdminConfigPath(), func(file *config.File) {
		file.MetaAddresses = []string{nodes[2].Address, nodes[0].Address, nodes[1].Address}
	})
	for range 10 {
		require.Equal(t, "/data/0\n", f.RunCommand("ls", "/data").Stdout)
		require.Contains(t, f.listNodes(), "meta0")
	}
}

func TestClientsBesideATrialRestoreWaitForTheWorkingCluster(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{StorageCount: 3, MountCount: 1, Configure: configureNode}), t}
	nodes, mounts := f.ListNodes(localcluster.RoleMeta), f.ListNodes(localcluster.RoleMount)
	backupPath, _ := f.createBackup()
	path, files := filepath.Join(f.Mounts[0], "file"), f.Connect(t)
	require.NoError(t, os.WriteFile(path, []byte("after the backup"), 0o644))
	writeFiles(t, files, "/data", 1)
	require.NoError(t, files.Close())
	require.NoError(t, f.KillNodes(slices.Concat(mounts, nodes[:2])))
	f.restoreOnLastNode(backupPath)
	f.editConfig(f.GetAdminConfigPath(), func(file *config.File) {
		file.MetaAddresses = []string{nodes[2].Address, nodes[0].Address, nodes[1].Address}
	})
	options := client.Options{ConfigFile: f.GetAdminConfigPath(), Timeout: time.Second}
	// A client does not examine a node that needs over 2 s to answer.
	f.waitUntil("a client refuses the trial restore", func() bool {
		connected, err := client.Connect(t.Context(), options)
		if err == nil {
			_ = connected.Close() // It has no changes to save.
		}
		return err != nil && strings.Contains(err.Error(), "a restore that may be a test")
	})
	require.Contains(t, f.listNodes(), "meta2", "administration commands must work before the storage nodes start")
	f.startNodes(mounts)
	f.waitUntilFileContains(f.GetLogPath(mounts[0]), "a restore that may be a test")

	f.startNodes(nodes[:2])
	f.waitUntilFileContains(path, "after the backup")
	f.requireFiles("/data", 1)
	f.checkMountBesideTrialRestore(nodes[:2], mounts[0], path)
}

// checkMountBesideTrialRestore checks that the refusal of a renewal by another restore ends the session of mount
// only if the storage nodes have left its cluster too.
func (f fixture) checkMountBesideTrialRestore(working []localcluster.Node, mount localcluster.Node, path string) {
	require.NoError(f.t, f.KillNodes(working))
	f.waitUntilFileContains(f.GetLogPath(mount), "restored from a backup")
	f.startNodes(working)
	f.waitUntil("the mount saves again", func() bool { return os.WriteFile(path, []byte("later"), 0o644) == nil })

	require.NoError(f.t, f.KillNodes(f.ListNodes(localcluster.RoleStorage)))
	require.NoError(f.t, f.KillNodes(working))
	f.waitUntilFileContains(f.GetLogPath(mount), "the session cannot continue")
}

// meta3 has no replica of the control group, so it gets its first map from another node.
func TestMetadataNodeTakesNoMapFromATrialRestore(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 4, StorageCount: 3, Configure: configureNode}), t}
	backupPath, _ := f.createBackup()
	nodes := f.ListNodes(localcluster.RoleMeta)
	require.NoError(t, f.KillNodes(nodes))
	f.restoreOnLastNode(backupPath)
	require.NoError(t, os.Truncate(f.GetLogPath(nodes[3]), 0))
	f.startNodes(nodes[3:])
	f.waitUntilFileContains(f.GetLogPath(nodes[3]), "metadata heartbeat failed")
	f.startNodes(nodes[:2])
	f.setAdminAddress(nodes[0])
	f.waitUntil("meta3 is up", func() bool { return f.listNodes()["meta3"].Up })
}

func TestTrialRestoreTakesNoStorageNodeOfARestoredCluster(t *testing.T) {
	f := startFixture(t, 3)
	nodes, storage := f.ListNodes(localcluster.RoleMeta), f.ListNodes(localcluster.RoleStorage)
	backupPath, _ := f.createBackup()
	require.NoError(t, f.KillNodes(f.Nodes))
	f.restoreBackup(backupPath)
	for _, node := range storage {
		f.waitUntilFileContains(f.getStatePath(node, ".incarnation.json"), "restored_ns")
	}
	require.NoError(t, f.KillNodes(nodes))
	f.restoreOnLastNode(backupPath)
	f.startNodes(nodes[:2])
	f.setAdminAddress(nodes[0])
	f.restartStorageNodesInTurn()
	writeFiles(t, f.Connect(t), "/later", 5)
}

func TestCommandIgnoresLostMetadataWhileTheRestoredIsDown(t *testing.T) {
	f := startFixture(t, 3)
	writeFiles(t, f.Connect(t), "/data", 1)
	backupPath, _ := f.createBackup()
	require.NoError(t, f.KillNodes(f.Nodes))
	f.restoreOnLastNode(backupPath)
	f.RequireCommand("rm", "/data/0")
	require.NoError(t, f.KillNodes(f.Nodes))
	lost := f.ListNodes(localcluster.RoleMeta)[:2]
	f.startNodes(lost)
	f.setAdminAddress(lost[0])
	f.editConfig(f.GetAdminConfigPath(), func(file *config.File) { file.Client.Timeout.Duration = 10 * time.Second })
	f.RequireCommand("node", "list")
	result := f.RunCommand("ls", "/data")
	require.Empty(t, result.Stdout)
	require.Contains(t, result.Stderr, "no storage node confirms that this metadata is current")
}

func TestStorageNodesRevealThatMetadataWasReplaced(t *testing.T) { checkReplacementIsRevealed(t, 1) }

func TestMinorityOfStorageNodesRevealsThatMetadataWasReplaced(t *testing.T) {
	checkReplacementIsRevealed(t, 2)
}

// The first outdatedCount storage nodes were down with the lost metadata nodes, and return with them.
func checkReplacementIsRevealed(t *testing.T, outdatedCount int) {
	f := startFixture(t, 3)
	writeFiles(t, f.Connect(t), "/data", 1)
	backupPath, _ := f.createBackup()
	lost, storage := f.ListNodes(localcluster.RoleMeta)[:2], f.ListNodes(localcluster.RoleStorage)
	require.NoError(t, f.KillNodes(f.Nodes))
	f.restoreOnLastNode(backupPath)
	f.startNodes(storage[outdatedCount:])
	for _, node := range storage[outdatedCount:] {
		f.waitUntil("the node uses the restored metadata", func() bool { return f.listNodes()[node.Name].Up })
	}
	require.NoError(t, f.KillNodes(f.getNode("meta2")))
	f.startNodes(slices.Concat(lost, storage[:outdatedCount]))
	f.setAdminAddress(lost[0])
	f.waitUntil("storage0 uses the lost metadata", func() bool { return f.listNodes()["storage0"].Up })
	result := f.RunCommand("ls", "/data")
	require.Empty(t, result.Stdout)
	require.Contains(t, result.Stderr, "was replaced by the restore")
}

func TestClientsStartAfterARollingRestartWithoutStorageNodes(t *testing.T) {
	f := startFixture(t, 3)
	writeFiles(t, f.Connect(t), "/data", 1)
	f.requireHealthy()
	require.NoError(t, f.KillNodes(f.ListNodes(localcluster.RoleStorage)))
	for _, node := range f.ListNodes(localcluster.RoleMeta) {
		require.NoError(t, f.KillNodes(f.getNode(node.Name)))
		f.waitUntil("the node is down", func() bool { return !f.listNodes()[node.Name].Up })
		require.NoError(t, f.StartNode(node))
		f.waitUntil("the node is up", func() bool { return f.listNodes()[node.Name].Up })
		require.Equal(t, "/data/0\n", f.RequireCommand("ls", "/data"))
	}
	f.createBackup()
}

// The control group is on the first three nodes.
func TestRunningProcessesFindAControlGroupThatHasMoved(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 4, StorageCount: 3, Configure: configureNode}), t}
	f.moveFirstThreeNodes()
}

func TestNodeWithoutReplicasLeadsOthersToAMovedControlGroup(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 4, StorageCount: 3, Configure: configureNode}), t}
	f.RequireCommand("node", "drain", "meta3", "--wait")
	storage := f.ListNodes(localcluster.RoleStorage)
	require.NoError(t, f.KillNodes(storage))
	for _, node := range storage {
		f.editConfig(f.GetConfigPath(node), func(file *config.File) { file.MetaAddresses = file.MetaAddresses[:3] })
	}
	f.startNodes(storage)
	f.moveFirstThreeNodes()
}

// moveFirstThreeNodes changes the addresses of three metadata nodes of four, and checks that the cluster works.
func (f fixture) moveFirstThreeNodes() {
	t := f.t
	files, nodes := f.Connect(t), f.ListNodes(localcluster.RoleMeta)
	f.requireHealthy()
	require.NoError(t, f.KillNodes(nodes[:3]))
	var addresses []string
	for _, node := range nodes[:3] {
		addresses = append(addresses, strings.Replace(node.Address, localcluster.LoopbackHost, "127.0.0.2", 1))
	}
	addresses = append(addresses, nodes[3].Address)
	f.editConfig(f.GetAdminConfigPath(), func(file *config.File) { file.MetaAddresses = addresses })
	for index, node := range nodes[:3] {
		f.editConfig(f.GetConfigPath(node), func(file *config.File) {
			file.MetaAddresses, file.Address = addresses, addresses[index]
		})
	}
	f.startNodes(nodes[:3])
	f.requireHealthy()
	writeFiles(t, files, "/data", 5)
}

func TestUnreachableMetadataNodeDoesNotJoin(t *testing.T) {
	f := startFixture(t, 3)
	added, err := f.Grow(localcluster.Spec{
		Meta: localcluster.Tier{Count: 4}, Storage: localcluster.Tier{Count: 3},
		Configure: func(node localcluster.Node, file *config.File) {
			file.ListenAddress = strings.Replace(node.Address, localcluster.LoopbackHost, "127.0.0.2", 1)
		},
	})
	require.NoError(t, err)
	f.startNodes(added)
	f.waitUntilFileContains(f.GetLogPath(added[0]), "does not answer at")
	require.NotContains(t, f.listNodes(), added[0].Name)
	f.requireHealthy()
}
