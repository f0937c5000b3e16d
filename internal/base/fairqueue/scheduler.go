package fairqueue

import (
	"cmp"
	"container/heap"
	"maps"
	"time"
)

// idleTimeout is the least time for which the scheduler remembers a flow without calls.
const idleTimeout = 10 * time.Second

// scheduler is hierarchical start-time fair queueing over a tree of users, clients and classes. A node that starts to
// wait goes ahead of those that have been served, so a light flow waits for one call at most. The zero value is ready.
// Its owner serializes the calls.
type scheduler struct {
	root    node
	weights *Weights
	// activationCount orders the nodes with equal tags.
	activationCount uint64
	sweepTime       time.Time
}

// nodeKey has one field set, except below a client with a weight.
type nodeKey struct {
	user   User
	client string
}

type node struct {
	parent *node
	key    nodeKey
	weight float64
	// children is used above the clients, and classes by them.
	children map[nodeKey]*node
	classes  [classCount]*node

	// backlog has the children with isActive, which have waiters that may start.
	// virtualTime is the tag of the one that was served last.
	backlog     nodeHeap
	virtualTime float64
	// tag is the parent's virtual time at which the next waiter is due.
	tag             float64
	activationIndex uint64
	heapIndex       int
	// first and last are the waiters of a leaf.
	first, last *waiter
	// A leaf with isSuspended starts no waiter before pacedTime.
	isActive, isSuspended bool
	pacedTime             time.Time

	waiterCount int
	// outstandingCost is that of the waiting and the running calls, if the owner keeps it.
	outstandingCost int64
	// heaviestChild had the highest outstandingCost when that of a child last changed.
	heaviestChild *node
	waitTime      time.Duration
	// wasUsed is set by findLeaf, and cleared by a sweep.
	wasUsed bool
}

// waiter is a queued call.
type waiter struct {
	leaf           *node
	cost           int64
	previous, next *waiter
	isQueued       bool
	starter        Starter
}

// Starter continues a call that has waited. Start must not block, nor call its queue.
type Starter interface{ Start() }

// signal is the Starter of a goroutine that waits.
type signal chan struct{}

func (s signal) Start() { close(s) }

// findLeaf returns the node of flow, which stays valid while it has waiters or outstanding cost.
func (s *scheduler) findLeaf(flow Flow) *node {
	userKey, clientKey, weight := nodeKey{user: flow.User}, nodeKey{client: flow.Client}, 0.0
	if s.weights != nil {
		if weight = s.weights.Clients[flow.Client]; weight > 0 {
			userKey, clientKey.user = clientKey, flow.User
		} else {
			weight = s.weights.Users[flow.User]
		}
	}
	user := s.root.findChild(userKey)
	user.weight = cmp.Or(weight, 1)
	client := user.findChild(clientKey)
	if client.classes[flow.Class] == nil {
		client.classes[flow.Class] = &node{parent: client, weight: 1}
	}
	return client.classes[flow.Class]
}

func (n *node) findChild(key nodeKey) *node {
	child := n.children[key]
	if child == nil {
		if n.children == nil {
			n.children = make(map[nodeKey]*node)
		}
		child = &node{parent: n, key: key, weight: 1}
		n.children[key] = child
	}
	child.wasUsed = true
	return child
}

// sweepIdleNodes forgets the flows that have been idle for idleTimeout, at most once in that time.
func (s *scheduler) sweepIdleNodes(now time.Time) {
	if age := now.Sub(s.sweepTime); age >= idleTimeout {
		s.sweepTime = now
		s.root.sweepChildren(age >= 2*idleTimeout)
	}
}

func (n *node) sweepChildren(isUseOutdated bool) {
	maps.DeleteFunc(n.children, func(_ nodeKey, child *node) bool {
		child.sweepChildren(isUseOutdated)
		isIdle := (!child.wasUsed || isUseOutdated) && child.waiterCount == 0 && child.outstandingCost == 0
		child.wasUsed = false
		return isIdle
	})
}

func (s *scheduler) pushWaiter(w *waiter) {
	leaf := w.leaf
	if w.previous, w.isQueued = leaf.last, true; leaf.last == nil {
		leaf.first = w
	} else {
		leaf.last.next = w
	}
	leaf.last = w
	for n := leaf; n != nil; n = n.parent {
		n.waiterCount++
	}
	s.activateLeaf(leaf)
}

// activateLeaf puts leaf and its ancestors into their parents' backlogs, if it has a waiter that may start.
func (s *scheduler) activateLeaf(leaf *node) {
	if leaf.first == nil || leaf.isSuspended {
		return
	}
	for n := leaf; n.parent != nil && !n.isActive; n = n.parent {
		s.activationCount++
		n.isActive, n.tag, n.activationIndex = true, max(n.tag, n.parent.virtualTime), s.activationCount
		heap.Push(&n.parent.backlog, n)
	}
}

// deactivate is the inverse of activateLeaf.
func (n *node) deactivate() {
	for ; n.isActive && len(n.backlog) == 0; n = n.parent {
		n.isActive = false
		heap.Remove(&n.parent.backlog, n.heapIndex)
	}
}

// peekWaiter returns the waiter that is due next, or nil.
func (s *scheduler) peekWaiter() *waiter {
	n := &s.root
	for len(n.backlog) > 0 {
		n = n.backlog[0]
	}
	return n.first
}

// takeWaiter removes the result of peekWaiter, and charges its flow.
func (s *scheduler) takeWaiter(w *waiter) {
	for n := w.leaf; n.parent != nil; n = n.parent {
		n.parent.virtualTime = n.tag
	}
	w.removeFromQueue()
	w.leaf.chargeCost(w.cost)
}

func (w *waiter) removeFromQueue() {
	leaf := w.leaf
	if w.previous == nil {
		leaf.first = w.next
	} else {
		w.previous.next = w.next
	}
	if w.next == nil {
		leaf.last = w.previous
	} else {
		w.next.previous = w.previous
	}
	w.previous, w.next, w.isQueued = nil, nil, false
	for n := leaf; n != nil; n = n.parent {
		n.waiterCount--
	}
	if leaf.first == nil {
		leaf.deactivate()
	}
}

// chargeCost delays the next waiters of the leaf n and of its ancestors.
func (n *node) chargeCost(cost int64) {
	for ; n.parent != nil; n = n.parent {
		if n.tag += float64(cost) / n.weight; n.isActive {
			heap.Fix(&n.parent.backlog, n.heapIndex)
		}
	}
}

func (n *node) addOutstandingCost(cost int64) {
	for ; n != nil; n = n.parent {
		n.outstandingCost += cost
		if p := n.parent; p != nil && (p.heaviestChild == nil || n.outstandingCost > p.heaviestChild.outstandingCost) {
			p.heaviestChild = n
		}
	}
}

// nodeHeap implements heap.Interface.
type nodeHeap []*node

func (h *nodeHeap) Len() int { return len(*h) }

func (h *nodeHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return a.tag < b.tag || a.tag == b.tag && a.activationIndex < b.activationIndex
}

func (h *nodeHeap) Swap(i, j int) {
	nodes := *h
	nodes[i], nodes[j] = nodes[j], nodes[i]
	nodes[i].heapIndex, nodes[j].heapIndex = i, j
}

func (h *nodeHeap) Push(value any) {
	n := value.(*node)
	n.heapIndex, *h = len(*h), append(*h, n)
}

func (h *nodeHeap) Pop() any {
	last := len(*h) - 1
	n := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return n
}
