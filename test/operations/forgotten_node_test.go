package operations

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// The surviving map lacks meta4. meta5 is new, and waits to join during the outage.
func TestNewNodeDoesNotGetTheIDOfAForgottenNode(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 4, StorageCount: 3, Configure: configureNode}), t}
	nodes := f.ListNodes(localcluster.RoleMeta)
	f.requireHealthy()
	require.NoError(t, f.KillNodes(nodes[:1]))
	f.growCluster(5, 3)
	f.waitUntilFileContains(f.GetLogPath(f.getNode("meta4")[0]), "created a replica")
	f.destroyNodes(nodes[1:3])
	f.startNodes(nodes[:3])
	added, err := f.Grow(localcluster.Spec{
		Meta: localcluster.Tier{Count: 6}, Storage: localcluster.Tier{Count: 3}, Configure: configureNode,
	})
	require.NoError(t, err)
	f.startNodes(added)
	f.waitUntilStatusContains("holds a group that has lost its majority")
	f.declareLostUntilRecovery(nodes[1:3])
	f.waitUntil("meta4 and meta5 are up", func() bool {
		rows := f.listNodes()
		return rows["meta4"].Up && rows["meta5"].Up
	})
	f.requireHealthy()
}

func TestDeclarationWaitsForTheStoppedSuccessorOfAReplacedNode(t *testing.T) {
	f := startFixture(t, 3)
	nodes := f.ListNodes(localcluster.RoleMeta)
	require.NoError(t, f.KillNodes(nodes[:1]))
	f.growCluster(4, 3)
	successor := f.getNode("meta3")
	f.RequireCommand("node", "drain", nodes[0].Name, "--wait")
	writeFiles(t, f.Connect(t), "/after", 5)
	f.waitUntilFileContains(f.getStatePath(nodes[1], ".membership.json"), successor[0].Address)
	require.NoError(t, f.KillNodes(successor))
	// In the first round, the empty nodes get the outdated map of meta0.
	for range 2 {
		require.NoError(t, f.KillNodes(nodes))
		f.destroyNodes(nodes[1:])
		f.startNodes(nodes)
		f.waitUntilStatusContains("meta0 holds a group that has lost its majority")
		result := f.RunCommand("node", "declare-lost", nodes[1].Address, nodes[2].Address)
		require.NotZero(t, result.ExitCode, result.Stdout)
		require.Contains(t, result.Stderr, successor[0].Address)
	}
	f.startNodes(successor)
	f.waitUntilStatusContains("meta3 holds a group that has lost its majority")
	f.declareLostUntilRecovery(nodes[1:])
	f.requireFiles("/after", 5)
}

func TestDeclarationAcceptsASurvivorAtANewAddress(t *testing.T) {
	f := startFixture(t, 3)
	nodes := f.ListNodes(localcluster.RoleMeta)
	writeFiles(t, f.Connect(t), "/before", 1)
	f.requireHealthy()
	require.NoError(t, f.KillNodes(f.Nodes))
	f.destroyNodes(nodes[1:])
	f.moveMetadataNode(0, f.Nodes)
	f.startNodes(f.Nodes)
	f.waitUntilStatusContains("meta0 holds a group that has lost its majority")
	f.declareLostUntilRecovery(nodes[1:])
	f.requireFiles("/before", 1)
}

// moveMetadataNode changes the address of the metadata node at index, for the administrator and for nodes.
func (f fixture) moveMetadataNode(index int, nodes []localcluster.Node) {
	oldAddress := f.ListNodes(localcluster.RoleMeta)[index].Address
	newAddress := strings.Replace(oldAddress, localcluster.LoopbackHost, "127.0.0.2", 1)
	replaceAddress := func(file *config.File) {
		if file.MetaAddresses[index] = newAddress; file.Address == oldAddress {
			file.Address = newAddress
		}
	}
	f.editConfig(f.GetAdminConfigPath(), replaceAddress)
	for _, node := range nodes {
		f.editConfig(f.GetConfigPath(node), replaceAddress)
	}
}

func TestDeclarationWaitsForASuccessorAtTheSurvivorsFormerAddress(t *testing.T) {
	checkDeclarationWaitsForSuccessor(t, true)
}

func TestDeclarationWaitsForASuccessorAtTheSurvivorsAddress(t *testing.T) {
	checkDeclarationWaitsForSuccessor(t, false)
}

func checkDeclarationWaitsForSuccessor(t *testing.T, movesSurvivor bool) {
	f := startFixture(t, 3)
	nodes, initialNodes := f.ListNodes(localcluster.RoleMeta), slices.Clone(f.Nodes)
	require.NoError(t, f.KillNodes(nodes[:1]))
	f.growCluster(4, 3)
	successor := f.getNode("meta3")
	f.RequireCommand("node", "drain", nodes[0].Name, "--wait")
	f.RequireCommand("node", "remove", nodes[0].Name, "--force")
	require.NoError(t, f.KillNodes(successor))
	f.editConfig(f.GetConfigPath(successor[0]), func(file *config.File) { file.Address = nodes[0].Address })
	f.startNodes(successor)
	for _, node := range nodes[1:] {
		f.waitUntil("the membership file lacks the first address of meta3", func() bool {
			contents, err := os.ReadFile(f.getStatePath(node, ".membership.json"))
			return err == nil && !strings.Contains(string(contents), successor[0].Address)
		})
	}
	require.NoError(t, f.KillNodes(f.Nodes))
	f.destroyNodes(nodes[1:])
	if movesSurvivor {
		f.moveMetadataNode(0, initialNodes)
	}
	f.startNodes(initialNodes)
	f.waitUntilStatusContains("meta0 holds a group that has lost its majority")
	result := f.RunCommand("node", "declare-lost", nodes[1].Address, nodes[2].Address)
	require.NotZero(t, result.ExitCode, result.Stdout)
	require.Contains(t, result.Stderr, nodes[0].Address+" do not answer")
	f.declareLostUntilRecovery(nodes)
}

// The survivor cannot know that the absent node was removed, so the operator must say so.
func TestDeclarationAsksForANodeWhoseRemovalIsLost(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 4, StorageCount: 3, Configure: configureNode}), t}
	nodes := f.ListNodes(localcluster.RoleMeta)
	f.requireHealthy()
	f.RequireCommand("node", "drain", nodes[3].Name, "--wait")
	require.NoError(t, f.KillNodes(nodes[:1]))
	f.waitUntil("meta3 is removed", func() bool { return f.RunCommand("node", "remove", nodes[3].Name).ExitCode == 0 })
	require.NoError(t, f.KillNodes(nodes))
	f.destroyNodes(nodes[1:3])
	f.startNodes(nodes[:3])
	f.waitUntilStatusContains("meta0 holds a group that has lost its majority")
	result := f.RunCommand("node", "declare-lost", nodes[1].Address, nodes[2].Address)
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, nodes[3].Address+" do not answer")
	f.RequireCommand("node", "declare-lost", nodes[1].Address, nodes[2].Address, nodes[3].Address)
}

func TestDeclarationFailsUnlessLeadersFollow(t *testing.T) {
	f := startFixture(t, 3)
	nodes := f.ListNodes(localcluster.RoleMeta)
	f.requireHealthy()
	require.NoError(t, f.KillNodes(f.Nodes))
	f.destroyNodes(nodes[1:])
	f.moveMetadataNode(1, f.Nodes)
	f.moveMetadataNode(2, f.Nodes)
	f.startNodes(f.Nodes)
	f.waitUntil("the declaration is made", func() bool {
		result := f.RunCommand("node", "declare-lost", nodes[1].Name, nodes[2].Name)
		require.NotZero(t, result.ExitCode, result.Stdout)
		return strings.Contains(result.Stderr, "start an empty node at the former address")
	})
}

func TestStorageNodesRevealTheSuccessorOfAReplacedNode(t *testing.T) {
	f := startFixture(t, 3)
	nodes, storage := f.ListNodes(localcluster.RoleMeta), f.ListNodes(localcluster.RoleStorage)
	writeFiles(t, f.Connect(t), "/before", 1)
	f.requireHealthy()
	require.NoError(t, f.KillNodes(nodes[:1]))
	f.growCluster(4, 3)
	successor := f.getNode("meta3")
	f.RequireCommand("node", "drain", nodes[0].Name, "--wait")
	writeFiles(t, f.Connect(t), "/after", 5)
	for _, node := range storage {
		f.waitUntilFileContains(f.getStatePath(node, ".metadata-nodes"), successor[0].Address)
	}
	require.NoError(t, f.KillNodes(f.Nodes))
	f.destroyNodes(nodes[1:])
	for _, node := range nodes[1:] {
		require.NoError(t, os.Remove(f.getStatePath(node, ".membership.json")))
	}
	f.startNodes(nodes)
	f.waitUntilStatusContains("meta0 holds a group that has lost its majority")
	requireRefusal := func(expectedMessage string) {
		result := f.RunCommand("node", "declare-lost", nodes[1].Address, nodes[2].Address)
		require.NotZero(t, result.ExitCode, result.Stdout)
		require.Contains(t, result.Stderr, expectedMessage)
	}
	requireRefusal("may know of newer metadata nodes")
	f.startNodes(storage)
	requireRefusal(successor[0].Address + " do not answer")
	f.startNodes(successor)
	f.waitUntilStatusContains("meta3 holds a group that has lost its majority")
	f.declareLostUntilRecovery(nodes[1:])
	f.requireFiles("/after", 5)
}

func TestDrainedPeersDoNotJustifyADeclaration(t *testing.T) {
	f := startFixture(t, 3)
	nodes := f.ListNodes(localcluster.RoleMeta)
	require.NoError(t, f.KillNodes(nodes[:1]))
	f.growCluster(6, 3)
	for _, node := range nodes {
		f.RequireCommand("node", "drain", node.Name, "--wait")
	}
	for _, node := range nodes[1:] {
		f.waitUntilFileContains(f.GetLogPath(node), "deleting a replica that was removed from its group")
	}
	writeFiles(t, f.Connect(t), "/after", 5)
	successors := f.ListNodes(localcluster.RoleMeta)[3:]
	require.NoError(t, f.KillNodes(successors))
	f.startNodes(nodes[:1])
	f.waitUntilStatusContains("do not answer, and may hold newer commits, so start them first")
	f.waitUntilStatusContains("only if their disks are lost too, meta0 holds a group that has lost its majority")
	result := f.RunCommand("node", "declare-lost", nodes[1].Address, nodes[2].Address)
	require.NotZero(t, result.ExitCode, result.Stdout)
	require.Contains(t, result.Stderr, successors[0].Address)
	f.startNodes(successors)
	f.requireFiles("/after", 5)
}
