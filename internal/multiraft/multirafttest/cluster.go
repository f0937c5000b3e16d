// Package multirafttest runs multiraft hosts over loopback for tests.
package multirafttest

import (
	"cmp"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft"
	"github.com/vulcan-fs/vulcan/internal/rpc"
	"github.com/vulcan-fs/vulcan/internal/rpc/pki"
	"github.com/vulcan-fs/vulcan/internal/rpc/rpctest"
)

const (
	waitTimeout  = 30 * time.Second
	pollInterval = 2 * time.Millisecond
)

// Options configures a Cluster.
type Options struct {
	// NodeCount is the number of initial members. The default is 1.
	NodeCount int
	// GroupCount creates the groups 0 to GroupCount-1, with up to three replicas
	// each. The default is 1.
	GroupCount int
	// NewStateMachine is multiraft.Options.NewStateMachine of Nodes[nodeIndex].
	NewStateMachine func(nodeIndex int, group *multiraft.Group) multiraft.StateMachine
	// Configure, if not nil, is called before each start of a node, whose
	// Endpoint is then new. It may register handlers and change options.
	Configure func(nodeIndex int, node *Node, options *multiraft.Options)
}

// Node is one node of a Cluster. Host is nil while it is stopped.
type Node struct {
	Host      *multiraft.Host
	Endpoint  *rpc.Endpoint
	Address   string
	Directory string
}

// Cluster is a set of hosts that stop with the test.
type Cluster struct {
	Nodes   []*Node
	Network *rpctest.Network

	t       testing.TB
	options Options
}

// Start bootstraps a cluster and waits until every group has a leader.
func Start(t testing.TB, options Options) *Cluster {
	options.NodeCount, options.GroupCount = cmp.Or(options.NodeCount, 1), cmp.Or(options.GroupCount, 1)
	cluster := &Cluster{Network: rpctest.NewNetwork(t), t: t, options: options}
	for range options.NodeCount {
		cluster.AddNode()
	}
	for index := range cluster.Nodes {
		cluster.StartNode(index)
	}
	for group := range options.GroupCount {
		cluster.WaitForLeader(ids.GroupID(group))
	}
	return cluster
}

// AddNode adds a stopped node with an empty directory and returns its index.
func (c *Cluster) AddNode() int {
	index := len(c.Nodes)
	c.Nodes = append(c.Nodes, &Node{Address: reserveAddress(c.t), Directory: c.t.TempDir()})
	c.t.Cleanup(func() { c.StopNode(index) })
	return index
}

// StartNode starts a stopped node on whatever its directory holds.
func (c *Cluster) StartNode(index int) {
	node := c.Nodes[index]
	name := fmt.Sprintf("meta%d", index+1)
	node.Endpoint = c.Network.NewIdleEndpoint(pki.Principal{Name: name, Role: pki.RoleMeta})
	options := multiraft.Options{
		Directory:     node.Directory,
		Address:       node.Address,
		InitialGroups: PlanGroups(c.options.NodeCount, c.options.GroupCount, 3),
		NewStateMachine: func(group *multiraft.Group) multiraft.StateMachine {
			return c.options.NewStateMachine(index, group)
		},
		Logger: slog.New(slog.NewTextHandler(c.t.Output(),
			&slog.HandlerOptions{Level: slog.LevelWarn})).With("node", name),
		TickInterval:      25 * time.Millisecond,
		CacheBytes:        16 << 20,
		LogRetentionBytes: 2 << 20,
	}
	for _, initialMember := range c.Nodes[:c.options.NodeCount] {
		options.InitialMembers = append(options.InitialMembers, initialMember.Address)
	}
	if c.options.Configure != nil {
		c.options.Configure(index, node, &options)
	}
	var err error
	node.Host, err = multiraft.Open(node.Endpoint, options)
	require.NoError(c.t, err)
	go node.Endpoint.Server.Serve(c.Network.Listen(node.Address))
}

// StopNode stops a node if it runs.
func (c *Cluster) StopNode(index int) {
	if node := c.Nodes[index]; node.Host != nil {
		node.Endpoint.Close()
		require.NoError(c.t, node.Host.Close())
		node.Host = nil
	}
}

// WaitForLeader returns the group's handle on the running node that leads it.
func (c *Cluster) WaitForLeader(group ids.GroupID) *multiraft.Group {
	return c.Nodes[c.WaitForLeaderIndex(group)].Host.GetGroup(group)
}

// WaitForLeaderIndex returns the index of the running node that leads the group.
func (c *Cluster) WaitForLeaderIndex(group ids.GroupID) (leaderIndex int) {
	require.Eventually(c.t, func() bool {
		var leaderTerm uint64
		for index, node := range c.Nodes {
			if node.Host == nil || node.Host.GetGroup(group) == nil {
				continue
			}
			if status := node.Host.GetGroup(group).GetStatus(); status.IsLeader && status.Term > leaderTerm {
				leaderIndex, leaderTerm = index, status.Term
			}
		}
		return leaderTerm != 0
	}, waitTimeout, pollInterval, "group %d has no leader", group)
	return leaderIndex
}

// PlanGroups spreads groups 0 to groupCount-1 and their leaders evenly over the
// initial members, with min(replicaCount, initialMemberCount) replicas each.
func PlanGroups(initialMemberCount, groupCount, replicaCount int) []multiraft.GroupPlan {
	plans := make([]multiraft.GroupPlan, groupCount)
	for group := range plans {
		plans[group].Group = ids.GroupID(group)
		for replica := range min(replicaCount, initialMemberCount) {
			plans[group].Nodes = append(plans[group].Nodes, ids.NodeID((group+replica)%initialMemberCount+1))
		}
	}
	return plans
}
