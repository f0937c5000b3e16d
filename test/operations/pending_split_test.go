package operations

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/client"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/daemon/config"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/controlpb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/testing/testcluster"
	"github.com/vulcan-fs/vulcan/internal/tools/localcluster"
)

func (f fixture) setProjectChangePhase(files *client.Client, phase namespacepb.ProjectChange_Phase) {
	request := &namespacepb.SetQuotaRequest{Group: 1, ProjectChange: &namespacepb.ProjectChange{
		Root: uint64(ids.RootInode), NewProject: uint64(ids.RootInode), Phase: phase,
	}}
	router := clientcore.Get(files).Control.GetRouter()
	_, err := leaderclient.Call(f.t.Context(), router, 1, namespacepb.SetQuota, request)
	require.NoError(f.t, err)
}

// startPendingSplit writes files into a cluster with one shard, and plans a split that waits for finishPendingSplit.
func (f fixture) startPendingSplit() {
	files := f.Connect(f.t)
	defer files.Close()
	for index := range directoryCount {
		writeFiles(f.t, files, fmt.Sprint("/", index), 1)
	}
	f.requireHealthy()
	f.planPendingSplit(files)
}

func (f fixture) planPendingSplit(files *client.Client) {
	f.setProjectChangePhase(files, namespacepb.ProjectChange_PHASE_WALKING)
	request := &controlpb.GrowShardsRequest{ShardCount: 2}
	_, err := controlclient.Call(f.t.Context(), clientcore.Get(files).Control, controlpb.GrowShards, request)
	require.NoError(f.t, err)
	f.waitUntilStatusContains("a quota command is changing")
	f.waitUntil("the new shard has a leader", func() bool {
		return slices.ContainsFunc(f.ListNodes(localcluster.RoleMeta), func(node localcluster.Node) bool {
			return strings.Contains(f.readLog(node.Name), `"group":2`)
		})
	})
}

func (f fixture) finishPendingSplit(files *client.Client) {
	f.setProjectChangePhase(files, namespacepb.ProjectChange_PHASE_FINISHED)
	f.waitUntilStatusContains("nodes up, 2 shards")
}

func (f fixture) readLayout(files *client.Client) *controlpb.MetadataLayout {
	current, err := clientcore.Get(files).Control.RefreshMap(f.t.Context())
	require.NoError(f.t, err)
	return current.Record().Metadata
}

func (f fixture) findMetadataNodes(layout *controlpb.MetadataLayout, nodeIDs []uint32) (nodes []localcluster.Node) {
	for _, id := range nodeIDs {
		nodes = append(nodes, f.getNode(layout.FindNode(id).Name)...)
	}
	return nodes
}

func TestPendingSplitCausesNoSecondRecovery(t *testing.T) {
	f := startFixtureWithShards(t, 1)
	f.startPendingSplit()
	f.continueFromFirstDisk()
	files := f.Connect(t)
	f.finishPendingSplit(files)
	f.requireHealthy()
	for index := range directoryCount {
		require.NoError(t, files.WriteFile(t.Context(), fmt.Sprint("/", index, "/later"), nil, 0o644))
	}
}

func TestPendingSplitOutlastsItsFirstMembers(t *testing.T) {
	f := startFixtureWithShards(t, 1)
	f.startPendingSplit()
	for index, node := range f.ListNodes(localcluster.RoleMeta)[:2] {
		require.NoError(t, f.KillNodes([]localcluster.Node{node}))
		f.growCluster(4+index, 3)
		f.RequireCommand("node", "remove", node.Name, "--force")
		f.RequireCommand("status", "--wait", "1m")
	}
	f.finishPendingSplit(f.Connect(t))
	f.requireHealthy()
	for index := range directoryCount {
		f.requireFiles(fmt.Sprint("/", index), 1)
	}
}

// A drain gives the halves different nodes, so only the new shard continues from the node that missed the split.
func TestLostImportStopsRecoveryAndGarbageCollection(t *testing.T) {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{
		MetaCount: 6, StorageCount: 3,
		Configure: func(_ localcluster.Node, file *config.File) { file.Meta.ShardCount, file.Meta.ReplicaCount = 1, 3 },
	}), t}
	f.startPendingSplit()
	f.requireHealthy()
	files := f.Connect(t)
	layout := f.readLayout(files)
	members := f.findMetadataNodes(layout, layout.Groups[1].NodeIds)
	survivor, drained := members[0], members[1]
	require.NoError(t, f.KillNodes([]localcluster.Node{survivor}))
	f.finishPendingSplit(files)
	f.RequireCommand("node", "drain", drained.Name, "--wait")
	layout = f.readLayout(files)
	lost := slices.DeleteFunc(append(f.findMetadataNodes(layout, layout.Groups[2].NodeIds), drained),
		func(node localcluster.Node) bool { return node.Name == survivor.Name })

	f.destroyNodes(lost)
	f.startNodes(append(lost, survivor))
	f.waitUntilStatusContains("holds a group that has lost its majority")
	f.waitUntil("status reports the lost split", func() bool {
		f.RunCommand("node", "declare-lost", lost[0].Address, lost[1].Address, lost[2].Address)
		return strings.Contains(f.RunCommand("status", "--wait", "3s").Stdout, "part of a shard split was lost")
	})
}

// loseSplitPlan leaves the Raft group of a split that the control group has forgotten. No shard loses a replica.
// duringOutage runs while the control group has no majority.
func loseSplitPlan(t *testing.T, duringOutage func(fixture, *client.Client)) fixture {
	t.Parallel()
	f := fixture{testcluster.Start(t, testcluster.Options{
		MetaCount: 6, StorageCount: 3,
		Configure: func(_ localcluster.Node, file *config.File) { file.Meta.ShardCount, file.Meta.ReplicaCount = 1, 3 },
	}), t}
	files := f.Connect(t)
	var layout *controlpb.MetadataLayout
	f.waitUntil("the control group and the shard share no node", func() bool {
		layout = f.readLayout(files)
		nodeIDs := slices.Concat(layout.Groups[0].NodeIds, layout.Groups[1].NodeIds)
		return len(slices.Compact(slices.Sorted(slices.Values(nodeIDs)))) == 6
	})
	for index := range directoryCount {
		writeFiles(t, files, fmt.Sprint("/", index), 1)
	}
	f.requireHealthy()
	members := f.findMetadataNodes(layout, layout.Groups[0].NodeIds)
	require.NoError(t, f.KillNodes(members[:1]))
	f.planPendingSplit(files)
	f.destroyNodes(members[1:])
	duringOutage(f, files)
	f.startNodes(members)
	f.waitUntilStatusContains("holds a group that has lost its majority")
	f.waitUntil("the cluster is healthy", func() bool {
		f.RunCommand("node", "declare-lost", members[1].Address, members[2].Address)
		return f.RunCommand("status", "--wait", "3s").ExitCode == 0
	})
	return f
}

func TestSplitReusesTheGroupOfALostPlan(t *testing.T) {
	f := loseSplitPlan(t, func(fixture, *client.Client) {})
	files := f.Connect(t)
	layout := f.readLayout(files)
	require.Nil(t, layout.Split)
	members := f.findMetadataNodes(layout, layout.Groups[1].NodeIds)
	f.RequireCommand("node", "drain", members[0].Name, "--wait")

	f.planPendingSplit(files)
	require.Empty(t, f.readLayout(files).Split.NodeIds, "these nodes would create a second group 2")
	f.finishPendingSplit(files)
	f.requireHealthy()
	for index := range directoryCount {
		f.requireFiles(fmt.Sprint("/", index), 1)
	}
}

// The source copies during the outage, and waits for the control group before it freezes.
func TestSourceAbandonsTheAttemptOfALostPlan(t *testing.T) {
	f := loseSplitPlan(t, func(f fixture, files *client.Client) {
		f.setProjectChangePhase(files, namespacepb.ProjectChange_PHASE_FINISHED)
	})
	writeFiles(t, f.Connect(t), "/later", 5)
	f.RequireCommand("shard", "grow", "--count", "2")
	f.requireHealthy()
	f.requireFiles("/later", 5)
	for index := range directoryCount {
		f.requireFiles(fmt.Sprint("/", index), 1)
	}
}
