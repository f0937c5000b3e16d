package fuse

import (
	"cmp"
	"context"
	"os"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ctxtime"
	"github.com/vulcan-fs/vulcan/internal/base/memorybudget"
)

const (
	// maxNodeCount is the number of nodes above which the mount asks the kernel
	// to forget the oldest quarter. The kernel alone would keep them until the
	// machine's memory is full.
	maxNodeCount   = 200_000
	pruneBatchSize = 1024
	// forgetDelay is the time that the kernel gets for its FORGET requests.
	forgetDelay = time.Second
)

// chooseMaxNodeCount lowers maxNodeCount so that the nodes and the states of their files take an eighth of budget.
func chooseMaxNodeCount(budget memorybudget.Budget) int {
	const nodeBytes = 3 << 10
	return int(min(int64(budget)/8/nodeBytes, maxNodeCount))
}

// runNodePruning bounds the number of nodes until ctx ends. It can wait for the kernel's lock of a directory.
func (fs *fileSystem) runNodePruning(ctx context.Context) {
	for ctxtime.SleepUntilTick(ctx, maintenanceInterval) {
		budget, _ := memorybudget.ReadBudget() // WatchBudget logs the error.
		maxCount := chooseMaxNodeCount(budget)
		if fs.nodes.size.Load() <= int64(maxCount) {
			continue
		}
		nodes := fs.listNodesInPruningOrder()
		if fs.isReplaced.Load() { // It never forgets a directory.
			nodes = slices.DeleteFunc(nodes, func(n *kernelNode) bool { return n.inode.isDirectory() })
		}
		excessCount := max(0, len(nodes)-maxCount*3/4)
		if fs.kernel.KernelSettings().SupportsNotify(fuse.NOTIFY_PRUNE) {
			fs.pruneNodes(nodes[:excessCount])
		} else if !fs.isReplaced.Load() { // A predecessor does not know the present names.
			fs.invalidateUnusedEntries(nodes, excessCount)
		}
		if !ctxtime.Sleep(ctx, forgetDelay) || fs.isStopping.Load() {
			continue
		}
		// Directories can remain with either method.
		nodes = slices.DeleteFunc(nodes, func(n *kernelNode) bool { return fs.nodes.get(n.id) == nil })
		if len(nodes) <= maxCount {
			continue
		}
		if err := dropUnusedDentries(fs.getRootPath()); err != nil {
			fs.options.Logger.Warn("the kernel's cached directories exceed the mount's memory limit; "+
				"raise the limit, or mount as root", "node_count", len(nodes), "error", err)
			ctxtime.Sleep(ctx, time.Minute)
		}
	}
}

// listNodesInPruningOrder returns the least recently used nodes first, and those with many cached pages last.
func (fs *fileSystem) listNodesInPruningOrder() []*kernelNode {
	type candidate struct {
		node *kernelNode
		rank time.Duration
	}
	var candidates []candidate
	now := time.Now()
	for _, n := range fs.nodes.All {
		n.inode.mu.Lock()
		candidates = append(candidates, candidate{n, n.pages.getPruningRank(now.Sub(n.replyTime))})
		n.inode.mu.Unlock()
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.rank, a.rank) })
	nodes := make([]*kernelNode, len(candidates))
	for index, c := range candidates {
		nodes[index] = c.node
	}
	return nodes
}

// pruneNodes asks the kernel to forget those nodes that are unused. It needs protocol 7.45.
func (fs *fileSystem) pruneNodes(nodes []*kernelNode) {
	for batch := range slices.Chunk(nodes, pruneBatchSize) {
		nodeIDs := make([]uint64, len(batch))
		for index, n := range batch {
			nodeIDs[index] = uint64(n.id)
		}
		if !fs.kernel.PruneNotify(nodeIDs).Ok() {
			return
		}
	}
}

// invalidateUnusedEntries drops the dentries of up to maxCount of nodes. An invalidation
// also affects a dentry that is in use, so it spares directories, open files and possible mount points.
func (fs *fileSystem) invalidateUnusedEntries(nodes []*kernelNode, maxCount int) {
	count := 0
	for _, n := range nodes {
		if count == maxCount {
			break
		}
		n.inode.mu.Lock()
		at := n.lastEntry
		isUnused := at.parent != nil && !n.mayBeBound && (n.view == nil || !n.view.HasHandles())
		n.inode.mu.Unlock()
		dentry := fs.findFileDentry(n.inode.number, at)
		if isUnused && fs.directoryNodes.get(at) == nil && cmp.Or(fs.coveredFiles.get(at), n) == n &&
			(dentry.node == nil || !fs.isCovered(dentry)) &&
			fs.kernel.EntryNotify(uint64(at.parent.id), at.name).Ok() {
			count++
		}
	}
}

// dropUnusedDentries reconfigures the file system at path without a change, before which the kernel frees all its
// unused dentries. That includes the cached pages of closed files.
func dropUnusedDentries(path string) error {
	configuration, err := unix.Fspick(unix.AT_FDCWD, path, unix.FSPICK_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("fspick", err)
	}
	defer unix.Close(configuration)
	return os.NewSyscallError("fsconfig", unix.FsconfigReconfigure(configuration))
}
