package raftcluster

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

const maxFaultDuration = 4 * time.Second

type faultState struct {
	// hasIntactDisks is true if no group is short of a replica that a disk loss
	// destroyed. A second loss could otherwise destroy a majority.
	hasIntactDisks bool
	membersVersion uint64
}

// InjectFaults runs the cluster's faults and those of the caller at random for
// duration. It returns when all of them have ended. Each
// seed enables its own subset, because some faults hide the effects of others.
func (c *Cluster) InjectFaults(duration time.Duration, extraFaults ...func()) {
	w := c.world
	faults := []func(){c.crashNode}
	for _, fault := range append(extraFaults,
		c.crashAllNodes, c.pauseNode, c.slowDisk, c.isolateNode, c.cutLinks, c.loseDisk, c.loseDisk, c.changeMembers,
		c.jumpClock, c.hangDisk, c.truncateLog, c.impairNode, c.damageLastRecord,
	) {
		if w.DrawChance(0.7) {
			faults = append(faults, fault)
		}
	}
	w.Network.FaultProbability = world.DrawElement(w, 0, 0.002, 0.03)
	maxInterval := world.DrawElement(w, 500*time.Millisecond, 2*time.Second, 4*time.Second)
	for end := w.Now() + duration; w.Now() < end; {
		next := w.Now() + w.DrawDuration(0, maxInterval)
		for ; w.Now() < next; w.Sleep(w.DrawDuration(0, 50*time.Millisecond)) {
			c.faults.hasIntactDisks = c.faults.hasIntactDisks || c.isDurablySettled()
		}
		world.DrawElement(w, faults...)()
	}
	w.Network.FaultProbability = 0
	w.Sleep(maxFaultDuration)
}

// DrawFaultDuration returns how long a fault lasts.
func (c *Cluster) DrawFaultDuration() time.Duration {
	return c.world.DrawDuration(0, world.DrawElement(c.world, 20*time.Millisecond, time.Second, maxFaultDuration))
}

// drawTarget prefers leaders.
func (c *Cluster) drawTarget() *Node {
	if leader := c.FindLeader(world.DrawElement(c.world, c.groups...)); leader != nil && c.world.DrawChance(0.5) {
		return leader.Node
	}
	return world.DrawElement(c.world, c.nodes...)
}

func (c *Cluster) restartNode(node *Node) {
	if node.host != nil {
		node.crash()
		c.world.After(c.DrawFaultDuration(), node.start)
	}
}

func (c *Cluster) crashNode() { c.restartNode(c.drawTarget()) }

func (c *Cluster) crashAllNodes() {
	for _, node := range c.nodes {
		c.restartNode(node)
	}
}

func (c *Cluster) pauseNode() {
	if node := c.drawTarget(); node.host != nil {
		duration := c.DrawFaultDuration()
		c.world.Tracef("%s: pause for %s", node.address, duration)
		node.host.process.Pause(duration)
	}
}

func (c *Cluster) slowDisk() {
	node := c.drawTarget()
	node.slowUntil = c.world.Now() + c.DrawFaultDuration()
	c.world.Tracef("%s: slow disk until %s", node.address, node.slowUntil)
}

func (c *Cluster) hangDisk() {
	node := c.drawTarget()
	node.hungUntil = c.world.Now() + c.DrawFaultDuration()
	c.world.Tracef("%s: hung disk until %s", node.address, node.hungUntil)
}

// truncateLog restarts a node with a damaged log, which counts as a lost disk (N6).
func (c *Cluster) truncateLog() {
	if node := c.drawTarget(); c.faults.hasIntactDisks && node.host != nil {
		c.faults.hasIntactDisks = false
		c.restartNode(node)
		c.world.Counters["truncated log"]++
		node.disk.truncateLog()
	}
}

// impairNode tells some nodes that one is impaired. They need not agree, and it may be wrong.
func (c *Cluster) impairNode() {
	impaired := c.drawTarget()
	for _, node := range c.nodes {
		if h := node.host; h != nil && c.world.DrawChance(0.7) {
			c.world.Tracef("%s: considers %s impaired", node.address, impaired.address)
			h.setImpairedNodesAfter(0, impaired.id)
			h.setImpairedNodesAfter(c.world.DrawDuration(time.Second, maxFaultDuration))
		}
	}
}

func (h *host) setImpairedNodesAfter(delay time.Duration, nodeIDs ...ids.NodeID) {
	h.process.After(delay, func() { h.submitInput(func() { h.core.SetImpairedNodes(nodeIDs) }) })
}

func (c *Cluster) jumpClock() {
	c.drawTarget().clockOffset = c.world.DrawDuration(-time.Hour, time.Hour)
}

func (c *Cluster) blockLink(source, destination *Node, duration time.Duration) {
	c.world.Tracef("%s: cannot reach %s for %s", source.address, destination.address, duration)
	c.world.After(duration, c.world.Network.Block(source.address, destination.address))
}

// isolateNode cuts a node off from its peers. Clients still reach it.
func (c *Cluster) isolateNode() { c.isolate(c.drawTarget()) }

func (c *Cluster) isolate(isolated *Node) {
	duration := c.DrawFaultDuration()
	for _, peer := range c.nodes {
		c.blockLink(isolated, peer, duration)
		c.blockLink(peer, isolated, duration)
	}
}

// cutLinks blocks random directions of random links.
func (c *Cluster) cutLinks() {
	duration := c.DrawFaultDuration()
	for _, source := range c.nodes {
		for _, destination := range c.nodes {
			if c.world.DrawChance(0.3) {
				c.blockLink(source, destination, duration)
			}
		}
	}
}

// loseDisk restarts a node with an empty directory or an old copy (N6). It often
// crashes the other nodes too, which then may have forgotten its last messages.
func (c *Cluster) loseDisk() {
	w, node := c.world, c.drawTarget()
	if !c.faults.hasIntactDisks || node.host == nil {
		return
	}
	c.faults.hasIntactDisks = false
	files, description := vfs.NewCrashableMem(), "empty disk"
	switch choice := w.Random.IntN(3); {
	case choice == 0 && len(node.oldDisks) > 0:
		files, description = world.DrawElement(w, node.oldDisks...).CrashClone(vfs.CrashCloneCfg{}), "old disk"
	case choice == 1:
		// The copy lacks a few entries that another node may never have had.
		c.crashNode()
		files, description = node.disk.cloneDurableFiles(), "slightly old disk"
		w.Sleep(w.DrawDuration(0, 200*time.Millisecond))
	}
	if w.DrawChance(0.5) {
		c.crashAllNodes()
	}
	c.restartNode(node)
	w.Counters[description]++
	w.Tracef("%s: %s", node.address, description)
	if w.DrawChance(0.5) {
		node.disk.MemFS = files // A restore in place keeps the fingerprint.
	} else {
		node.disk = newDisk(w, files)
	}
}

// damageLastRecord flips a bit in a record that may be acknowledged. A power loss has
// erased the latest high-water mark, and often the other nodes' memory of the record.
func (c *Cluster) damageLastRecord() {
	if node := c.drawTarget(); c.faults.hasIntactDisks && node.host != nil && node.host.appendRecord == nil {
		c.faults.hasIntactDisks = false
		if c.world.DrawChance(0.5) {
			c.crashAllNodes()
		}
		c.restartNode(node)
		c.world.Counters["damaged last record"]++
		c.world.Tracef("%s: damaged last record", node.address)
		node.flipLastBit()
	}
}

func (c *Cluster) changeMembers() {
	w := c.world
	leader := c.FindLeader(ids.GroupID(w.Random.IntN(len(c.groups))))
	if leader == nil {
		return
	}
	var members []core.Member
	for _, index := range w.Random.Perm(len(c.nodes))[:min(world.DrawElement(w, 3, 3, 5), len(c.nodes))] {
		members = append(members, core.Member{Node: c.nodes[index].id, Address: c.nodes[index].address})
	}
	c.faults.membersVersion++
	version := c.faults.membersVersion
	w.Tracef("group %d: set members %v", leader.Group, members)
	leader.host.process.Go(func() {
		leader.runRequest(func(w waiter) { leader.host.core.SetMembers(leader.Group, version, members, w) })
	})
}
