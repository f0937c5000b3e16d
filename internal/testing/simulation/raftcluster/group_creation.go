package raftcluster

import (
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

// ListNodes returns the nodes in order of id.
func (c *Cluster) ListNodes() []*Node { return c.nodes }

// GetDiskID is core.Node.GetDiskID, or 0 while the node is down.
func (n *Node) GetDiskID() uint64 {
	if n.host == nil {
		return 0
	}
	return n.host.core.GetDiskID()
}

// AddGroup subjects a group that CreateGroup will create to the faults and the checks.
func (c *Cluster) AddGroup(group ids.GroupID) {
	if !slices.Contains(c.groups, group) {
		c.groups = append(c.groups, group)
	}
}

// CreateGroup is multiraft.Host.CreateGroup, if the node runs.
func (n *Node) CreateGroup(creation core.GroupCreation) {
	if h := n.host; h != nil {
		h.process.After(0, func() { h.submitInput(func() { world.Check(h.core.CreateGroup(creation)) }) })
	}
}

// CrashLeader cuts the power of the node that leads group, and reports whether there is one. It starts again later.
func (c *Cluster) CrashLeader(group ids.GroupID) bool {
	leader := c.FindLeader(group)
	if leader != nil {
		c.restartNode(leader.Node)
	}
	return leader != nil
}

// CrashAllNodes cuts the power of all nodes. They start again later.
func (c *Cluster) CrashAllNodes() { c.crashAllNodes() }

// IsolateLeader cuts the node that leads group off from its peers for a while, and reports whether there is one.
func (c *Cluster) IsolateLeader(group ids.GroupID) bool {
	leader := c.FindLeader(group)
	if leader != nil {
		c.isolate(leader.Node)
	}
	return leader != nil
}
