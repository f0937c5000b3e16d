// Package raftcluster runs the production Raft core, log and database of several
// nodes in a simulated world, injects faults, and checks Raft's own invariants:
// one leader per term, one command per index, and equal replicas in the end.
package raftcluster

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/multiraft/core"
	"github.com/vulcan-fs/vulcan/internal/multiraft/multirafttest"
	"github.com/vulcan-fs/vulcan/internal/multiraft/statestore"
	"github.com/vulcan-fs/vulcan/internal/testing/simulation/world"
)

const (
	callTimeout = 500 * time.Millisecond
	// recoveryTimeout is how long a cluster without faults may take to settle.
	recoveryTimeout = 60 * time.Second
)

// Options configures a Cluster. The seed chooses everything else.
type Options struct {
	GroupCount int
	// InitialMemberCount, if not 0, is the number of nodes, all of which are initial members.
	InitialMemberCount int
	// ReplicaCount, if not 0, is the initial size of each group.
	ReplicaCount    int
	NewStateMachine func(*Replica) statestore.StateMachine
}

// Cluster is a set of simulated metadata nodes.
type Cluster struct {
	world          *world.World
	options        Options
	nodes          []*Node
	nodesByAddress map[string]*Node
	initialMembers []string
	plans          []core.GroupPlan
	// groups has those of plans, and the arguments of AddGroup.
	groups []ids.GroupID

	segmentBytes     int64
	maxDiskLatency   time.Duration
	maxRoundDuration time.Duration
	// refusesConnections is true if a crashed node is not merely unresponsive.
	refusesConnections bool

	leaders  map[groupTerm]string
	commands map[groupIndex][]byte
	// leaderHints has the node that last served each group for a machine.
	leaderHints map[hintKey]*Node
	faults      faultState
}

type hintKey struct {
	machine string
	group   ids.GroupID
}

// New returns a cluster of three or five initial members and up to two spare nodes.
func New(w *world.World, options Options) *Cluster {
	initialMemberCount := cmp.Or(options.InitialMemberCount, world.DrawElement(w, 3, 3, 5))
	nodeCount := cmp.Or(options.InitialMemberCount, initialMemberCount+w.Random.IntN(3))
	c := &Cluster{
		world: w, options: options,
		nodesByAddress:     map[string]*Node{},
		segmentBytes:       world.DrawElement[int64](w, 8<<10, 16<<10, 64<<10),
		maxDiskLatency:     world.DrawElement(w, time.Millisecond, 5*time.Millisecond, 30*time.Millisecond),
		maxRoundDuration:   world.DrawElement(w, 0, 200*time.Microsecond, 5*time.Millisecond),
		refusesConnections: w.DrawChance(0.5),
		leaders:            map[groupTerm]string{},
		commands:           map[groupIndex][]byte{},
		leaderHints:        map[hintKey]*Node{},
	}
	c.plans = multirafttest.PlanGroups(initialMemberCount, options.GroupCount,
		cmp.Or(options.ReplicaCount, world.DrawElement(w, 3, initialMemberCount)))
	for _, plan := range c.plans {
		c.AddGroup(plan.Group)
	}
	for index := range nodeCount {
		if node := c.addNode(); index < initialMemberCount {
			c.initialMembers = append(c.initialMembers, node.address)
		}
	}
	return c
}

func (c *Cluster) addNode() *Node {
	id := ids.NodeID(len(c.nodes) + 1)
	node := &Node{cluster: c, id: id, address: fmt.Sprintf("meta%d", id), disk: newDisk(c.world, vfs.NewCrashableMem())}
	c.nodes, c.nodesByAddress[node.address] = append(c.nodes, node), node
	return node
}

// Start starts every node.
func (c *Cluster) Start() {
	for _, node := range c.nodes {
		node.start()
	}
}

// Close releases the databases after the world's run.
func (c *Cluster) Close() {
	for _, node := range c.nodes {
		if node.host != nil {
			node.stop()
		}
	}
}

// CallLeader makes one attempt to run handler on the group's leader. As a real
// client does, each machine keeps calling a node until that fails.
func CallLeader[T any](c *Cluster, group ids.GroupID, handler func(*Replica) (T, error)) (T, error) {
	key := hintKey{c.world.GetCurrentProcess().Machine, group}
	node := c.leaderHints[key]
	if node == nil {
		node = world.DrawElement(c.world, c.nodes...)
	}
	result, err := callReplica(node, group, handler)
	c.leaderHints[key] = node
	if IsTransient(err) {
		c.leaderHints[key] = c.nodesByAddress[fserr.Classify(err).Redirect]
	}
	return result, err
}

// CallRandomNode makes one attempt to run handler on any node's replica of the group.
func CallRandomNode[T any](c *Cluster, group ids.GroupID, handler func(*Replica) (T, error)) (T, error) {
	return callReplica(world.DrawElement(c.world, c.nodes...), group, handler)
}

func callReplica[T any](node *Node, group ids.GroupID, handler func(*Replica) (T, error)) (T, error) {
	return world.Call(node.cluster.world, node, callTimeout, func() (result T, err error) {
		replica := node.GetReplica(group)
		if replica == nil {
			return result, fserr.New(fserr.NotLeader, "%s has no replica of group %d", node.address, group)
		}
		return handler(replica)
	})
}

// CallLeaderUntilDone repeats CallLeader until the outcome is definite.
func CallLeaderUntilDone[T any](c *Cluster, group ids.GroupID, handler func(*Replica) (T, error)) (T, error) {
	for {
		if result, err := CallLeader(c, group, handler); !IsTransient(err) {
			return result, err
		}
		c.world.Sleep(c.world.DrawDuration(0, 40*time.Millisecond))
	}
}

// IsTransient reports whether a call that failed with err should be repeated.
func IsTransient(err error) bool {
	return err != nil &&
		slices.Contains([]fserr.Kind{fserr.NotLeader, fserr.Unavailable, fserr.Overloaded}, fserr.Classify(err).Kind)
}

// FindLeader returns the replica that leads in the highest term, or nil.
func (c *Cluster) FindLeader(group ids.GroupID) (leader *Replica) {
	for _, node := range c.nodes {
		if r := node.GetReplica(group); r != nil && r.status.IsLeader &&
			(leader == nil || r.status.Term > leader.status.Term) {
			leader = r
		}
	}
	return leader
}

// findSettledReplicas returns the group's replicas if all agree that exactly the
// members vote, under one leader. Otherwise it returns nil.
func (c *Cluster) findSettledReplicas(group ids.GroupID) (replicas []*Replica) {
	leader := c.FindLeader(group)
	if leader == nil {
		return nil
	}
	for _, member := range leader.status.Members {
		r := c.nodesByAddress[member.Address].GetReplica(group)
		if r == nil || !r.status.IsSettled || r.status.Leader != leader.status.Leader ||
			r.status.Term != leader.status.Term ||
			r.status.MembersVersion != leader.status.MembersVersion {
			return nil
		}
		replicas = append(replicas, r)
	}
	return replicas
}

// isDurablySettled reports whether every group is settled, and would be after a
// power loss.
func (c *Cluster) isDurablySettled() bool {
	isWriting := slices.ContainsFunc(c.nodes, func(n *Node) bool {
		return n.host != nil && (n.host.appendRecord != nil || n.host.isRoundScheduled)
	})
	return !isWriting && !slices.ContainsFunc(c.groups, func(group ids.GroupID) bool {
		return c.findSettledReplicas(group) == nil
	})
}

// CheckConvergence requires that every group regains all of its replicas, and
// that they become equal. The faults and the workload must have ended.
func (c *Cluster) CheckConvergence() {
	for _, group := range c.groups {
		var replicas []*Replica
		isConverged := c.world.WaitUntil(recoveryTimeout, func() bool {
			replicas = c.findSettledReplicas(group)
			return replicas != nil && !slices.ContainsFunc(replicas, func(r *Replica) bool {
				return r.getAppliedIndex() != replicas[0].getAppliedIndex()
			})
		})
		c.world.Requiref(isConverged, "group %d did not converge:%s", group, c.describeGroup(group))
		for _, r := range replicas {
			c.world.Requiref(r.hashKeys() == replicas[0].hashKeys(), "%s and %s differ in group %d",
				r.Node.address, replicas[0].Node.address, group)
		}
	}
}

func (c *Cluster) describeGroup(group ids.GroupID) (description string) {
	for _, node := range c.nodes {
		if r := node.GetReplica(group); r != nil {
			description += fmt.Sprintf("\n%s: applied %d, %+v", node.address, r.getAppliedIndex(), r.status)
		}
	}
	return description
}
