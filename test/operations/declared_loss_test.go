package operations

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

// continueFromFirstDisk empties the disks of meta1 and meta2, and declares them lost.
func (f fixture) continueFromFirstDisk() {
	nodes := f.ListNodes(localcluster.RoleMeta)
	require.NoError(f.t, f.KillNodes(nodes))
	f.destroyNodes(nodes[1:3])
	f.startNodes(nodes)
	f.waitUntilStatusContains("holds a group that has lost its majority")
	// A declaration covers only the groups that have noticed the loss.
	f.waitUntil("the cluster is healthy", func() bool {
		f.RunCommand("node", "declare-lost", nodes[1].Address, nodes[2].Address)
		return f.RunCommand("status", "--wait", "3s").ExitCode == 0
	})
}

func (f fixture) listInodes(directory string, count int) (inodes []uint64) {
	files := f.Connect(f.t)
	for index := range count {
		info, err := files.Stat(f.t.Context(), fmt.Sprintf("%s/%d", directory, index))
		require.NoError(f.t, err)
		inodes = append(inodes, info.Sys().(*client.Attributes).Inode)
	}
	return inodes
}

func TestDeclaredLossReusesNoInodeAndRefusesOldClients(t *testing.T) {
	f := startFixture(t, 3)
	files := f.Connect(t)
	writeFiles(t, files, "/before", 1)
	f.requireHealthy()
	require.NoError(t, f.KillNodes(f.getNode("meta0")))
	require.NoError(t, files.WriteFile(t.Context(), "/0", []byte("lost"), 0o644))
	lostInode := f.listInodes("", 1)[0]

	f.continueFromFirstDisk()
	require.NoError(t, f.Connect(t).WriteFile(t.Context(), "/0", generateContents("/0"), 0o644))
	require.Greater(t, f.listInodes("", 1)[0], lostInode)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	require.Error(t, files.WriteFile(ctx, "/0", []byte("stale"), 0o644))
	f.requireFiles("", 1)
}

func TestDeclaredLossBesideAnOldDirectoryReusesNoInode(t *testing.T) {
	f := startFixture(t, 3)
	nodes := f.loseSavesOnOneDisk()
	f.startNodes(nodes[1:])
	f.waitUntilStatusContains("waits for the disks of " + nodes[0].Address + ";")
	f.RequireCommand("node", "declare-lost", nodes[0].Name)
	writeFiles(t, f.Connect(t), "/later", 1)
	require.Greater(t, f.listInodes("/later", 1)[0], uint64(1<<32))
}

func TestStorageNodesOfLostCommitsRegisterAgain(t *testing.T) {
	f := startFixture(t, 3)
	writeFiles(t, f.Connect(t), "/before", 20)
	f.requireHealthy()
	require.NoError(t, f.KillNodes(f.getNode("meta0")))
	f.growCluster(3, 6)

	f.continueFromFirstDisk()
	f.waitUntil("all nodes are registered", func() bool { return len(f.listNodes()) == 9 })
	writeFiles(t, f.Connect(t), "/later", 20)
	f.requireHealthy()
	f.requireFiles("/later", 20)
	f.requireFiles("/before", 20)
}

// With four nodes, the control group continues from meta0, and most shards from the current meta3.
func TestDeclaredLossLeavesNoFenceAboveTheEpoch(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{MetaCount: 4, StorageCount: 3, Configure: configureNode}), t}
	f.requireHealthy()
	require.NoError(t, f.KillNodes(f.getNode("meta0")))
	for range 4 {
		f.collectGarbage()
	}

	f.continueFromFirstDisk()
	files := f.Connect(t)
	for index := range 16 {
		writeFiles(t, files, fmt.Sprint("/later", index), 2)
	}
	f.requireHealthy()
}

func TestIntactDiskVotesAfterAStartWithAnEmptyDirectory(t *testing.T) {
	f := startFixture(t, 3)
	writeFiles(t, f.Connect(t), "/before", 5)
	nodes := f.ListNodes(localcluster.RoleMeta)
	f.waitUntilFileContains(f.getStatePath(nodes[1], ".membership.json"), "cluster_id")
	require.NoError(t, f.KillNodes(nodes))
	directory := f.GetDataDirectory(nodes[1])
	require.NoError(t, os.Rename(directory, directory+".intact"))
	f.startNodes(nodes[1:2])
	f.waitUntilFileContains(f.GetLogPath(nodes[1]), "start them with their disks")
	require.NoError(t, f.KillNodes(nodes[1:2]))
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(directory+".intact", directory))
	f.startNodes(nodes[:2])
	f.requireFiles("/before", 5)
}

// A paused mount validates its cache by version number before it learns that its session has ended.
func TestDeclaredLossReusesNoVersionNumber(t *testing.T) {
	f := startFixture(t, 3)
	saveVersion := func(contents string) uint64 {
		files := f.Connect(t)
		require.NoError(t, files.WriteFile(t.Context(), "/file", []byte(contents), 0o644))
		layout, err := files.Inspect(t.Context(), "/file")
		require.NoError(t, err)
		return layout.Version
	}
	saveVersion("kept")
	f.requireHealthy()
	require.NoError(t, f.KillNodes(f.getNode("meta0")))
	lostVersion := saveVersion("lost")
	f.continueFromFirstDisk()
	require.Greater(t, saveVersion("later"), lostVersion)
}
