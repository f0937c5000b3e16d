package core

import (
	"maps"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/multiraftpb"
)

// A node's id is its identity, and its address may change. The addresses in a
// configuration can be corrected only by a majority, which must first find its
// members. So the address from which a node sends takes precedence, and a node
// that lacks a leader probes the addresses in Options.InitialMembers.

const (
	// peerExpiryTicks is the time without an envelope after which a peerNode is deleted.
	peerExpiryTicks        = 60
	discoveryIntervalTicks = 10
)

// peerNode is what a node said about itself in its last envelope.
type peerNode struct {
	address     string
	receiveTick uint64
	isStalled   bool
	isStopping  bool
	fullness    Fullness
	// admittedBootID is 0 if the node was refused, because its disk is out of date.
	admittedBootID uint64
}

// recordPeerNode reports false if the sender has the id of a node that runs elsewhere.
func (node *Node) recordPeerNode(envelope *multiraftpb.Envelope) bool {
	id := ids.NodeID(envelope.Node)
	if id == 0 || envelope.ClusterId != node.identity.ClusterId {
		return true
	}
	runningAddress := node.resolveAddress(id, envelope.Address)
	if id == node.GetID() {
		runningAddress = node.options.Address
	}
	if runningAddress != envelope.Address {
		node.options.Logger.Warn("ignoring a second process with the id of a running node",
			"node", id, "running_address", runningAddress, "ignored_address", envelope.Address)
		return false
	}
	node.peerNodes[id] = peerNode{
		envelope.Address, node.tickCount, envelope.IsStalled, envelope.IsStopping,
		Fullness(envelope.Fullness), envelope.BootId,
	}
	return true
}

// resolveAddress returns the address of a node, given the one that is otherwise known.
func (node *Node) resolveAddress(id ids.NodeID, knownAddress string) string {
	if peer, isKnown := node.peerNodes[id]; isKnown {
		return peer.address
	}
	return knownAddress
}

func (node *Node) tickPeerNodes() {
	maps.DeleteFunc(node.peerNodes, func(_ ids.NodeID, peer peerNode) bool {
		return node.tickCount-peer.receiveTick > peerExpiryTicks
	})
	if node.tickCount%discoveryIntervalTicks != 0 {
		return
	}
	node.probeClusterNodes()
	if node.lacksLeader() {
		for _, address := range node.options.InitialMembers {
			node.sendProbe(address)
		}
	}
}

func (node *Node) lacksLeader() bool {
	return slices.ContainsFunc(node.sortedGroups,
		func(g *group) bool { return g.replica != nil && g.replica.leaderID == 0 })
}
