package procfs

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// forkPruneInterval is the period at which the fork tree deletes the ids of exited processes.
const forkPruneInterval = 2 * time.Second

// maxForkDepth bounds the memory of a process that replaces itself by a child again and again.
const maxForkDepth = 256

// forkNode is an immutable record of a process. Its descendants keep it after the process has exited.
type forkNode struct {
	process ThreadID
	// instant is the start of the process or, if parent is nil, that of its first recorded child.
	instant Instant
	// parent created the process. It is nil if that fork was not recorded.
	parent *forkNode
	depth  int
}

// forkTree records which process created which. /proc shows only the process that has adopted an orphan.
type forkTree struct {
	mu      sync.Mutex
	sources []forkSource
	nodes   map[ThreadID]*forkNode
}

// forks stays empty unless WatchForks succeeds.
var forks = forkTree{nodes: make(map[ThreadID]*forkNode)}

// WatchForks records the forks in this PID namespace, from its first call until this process exits.
var WatchForks = sync.OnceValue(func() error {
	if ReadBootTimeOffset() != "" {
		return errors.New("perf events do not use the boottime offset of this time namespace")
	}
	sources, err := openForkSources()
	if err != nil {
		return err
	}
	forks.mu.Lock()
	defer forks.mu.Unlock()
	forks.sources = sources
	go forks.pollSources()
	return nil
})

func (t *forkTree) pollSources() {
	descriptors := make([]unix.PollFd, len(t.sources))
	for index, source := range t.sources {
		descriptors[index] = unix.PollFd{Fd: int32(source.getDescriptor()), Events: unix.POLLIN}
	}
	for pruneTime := time.Now(); ; {
		_, _ = unix.Poll(descriptors, int(forkPruneInterval.Milliseconds())) // EINTR causes an early read.
		descriptors = slices.DeleteFunc(descriptors, func(d unix.PollFd) bool {
			return d.Revents&^(unix.POLLIN|unix.POLLERR) != 0 // POLLERR is an overflow of the connector.
		})
		var exited []*forkNode
		if time.Since(pruneTime) >= forkPruneInterval {
			exited, pruneTime = t.listExitedNodes(), time.Now()
		}
		t.mu.Lock()
		t.readSourcesLocked() // The last forks of the exited processes need their nodes.
		for _, node := range exited {
			if t.nodes[node.process] == node {
				delete(t.nodes, node.process)
			}
		}
		t.mu.Unlock()
	}
}

func (t *forkTree) listExitedNodes() []*forkNode {
	t.mu.Lock()
	nodes := slices.Collect(maps.Values(t.nodes))
	t.mu.Unlock()
	return slices.DeleteFunc(nodes, func(node *forkNode) bool { return !HasExited(node.process) })
}

// readSourcesLocked adds the forks that precede the call. A later one could be read before the fork of its parent.
func (t *forkTree) readSourcesLocked() {
	endTimeNs := readBootTimeNs()
	completeTimeNs := endTimeNs
	var events []forkEvent
	for _, source := range t.sources {
		sourceEvents, sourceTimeNs := source.readEvents(endTimeNs)
		events, completeTimeNs = append(events, sourceEvents...), min(completeTimeNs, sourceTimeNs)
	}
	slices.SortStableFunc(events, func(a, b forkEvent) int { return cmp.Compare(a.bootTimeNs, b.bootTimeNs) })
	for _, event := range events {
		if event.bootTimeNs <= completeTimeNs {
			t.addForkLocked(event)
		}
	}
	if completeTimeNs < endTimeNs {
		t.deleteReusedIDsLocked()
	}
}

// deleteReusedIDsLocked keeps only the nodes of running processes, because a dropped fork may have reused any other id.
// It keeps none if an execve, which may be waiting for mu, holds an exec lock for startTimeout.
func (t *forkTree) deleteReusedIDsLocked() {
	nodes, verified := t.nodes, make(chan struct{})
	go func() {
		defer close(verified)
		maps.DeleteFunc(nodes, func(process ThreadID, node *forkNode) bool {
			start := ReadStart(process)
			return start == Instant{} || start.Tick > node.instant.Tick
		})
	}()
	select {
	case <-verified:
	case <-time.After(startTimeout):
		t.nodes = make(map[ThreadID]*forkNode)
	}
}

func (t *forkTree) addForkLocked(event forkEvent) {
	if event.parent == 0 { // It is outside this PID namespace.
		delete(t.nodes, event.child)
		return
	}
	instant := Instant{Tick: event.bootTimeNs / nanosecondsPerTick, LastID: event.child}
	parent := t.nodes[event.parent]
	if parent == nil {
		parent = &forkNode{process: event.parent, instant: instant}
	} else if parent.depth >= maxForkDepth {
		parent = parent.copyWithDepth(maxForkDepth / 2)
	}
	t.nodes[event.parent] = parent
	t.nodes[event.child] = &forkNode{event.child, instant, parent, parent.depth + 1}
}

// copyWithDepth returns a copy of n with only its nearest depth ancestors.
func (n *forkNode) copyWithDepth(depth int) *forkNode {
	copied := &forkNode{process: n.process, instant: n.instant, depth: depth}
	if depth > 0 {
		copied.parent = n.parent.copyWithDepth(depth - 1)
	}
	return copied
}

// findNode returns nil if process has no record.
func (t *forkTree) findNode(process ThreadID) *forkNode {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.readSourcesLocked()
	return t.nodes[process]
}

// FindBranchStarts finds the child of ancestor that is one of processes, or from which one was forked, even through
// processes that have exited. Each result is the zero Instant if WatchForks has not recorded it.
func FindBranchStarts(ancestor ThreadID, processes ...ThreadID) (ancestorStart, childStart Instant) {
	forks.mu.Lock()
	defer forks.mu.Unlock()
	forks.readSourcesLocked()
	for _, process := range processes {
		for node := forks.nodes[process]; node != nil && node.parent != nil; node = node.parent {
			if node.parent.process == ancestor {
				if node.parent.parent != nil {
					ancestorStart = node.parent.instant
				}
				return ancestorStart, node.instant
			}
		}
	}
	return Instant{}, Instant{}
}

// excludesAdoption reports whether the recorded forks show that child is no orphan of a or of its descendants,
// given that FindBranchStarts does not link them: its present parent created it, or its ancestry is recorded back to
// a process that is older than a.
func (a Ancestor) excludesAdoption(child processStatus) bool {
	node := forks.findNode(child.id)
	if node != nil && node.parent != nil && node.parent.process == child.parent {
		return true
	}
	for node != nil && !a.Start.IsAfter(node.instant) {
		node = node.parent
	}
	return node != nil
}

// WasAdopted reports whether the recorded forks show that another process than parent created child.
func WasAdopted(child, parent ThreadID) bool {
	node := forks.findNode(child)
	return node != nil && node.parent != nil && node.parent.process != parent
}
