package fuse

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/entrycache"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	// replyProcessingTime is how long a thread is assumed to need, at most, to
	// finish the system call in which it received a node's attributes.
	replyProcessingTime = time.Second

	// maxNodeCount is the number of nodes above which the mount asks the kernel
	// to forget the oldest quarter. The kernel alone would keep them until the
	// machine's memory is full.
	maxNodeCount   = 200_000
	pruneBatchSize = 1024
)

// nodeID identifies a kernel inode.
type nodeID uint64

// node is the daemon's side of a kernel inode. inode.mu guards its fields.
type node struct {
	id    nodeID
	inode *inode

	// lookupCount is the kernel's reference count.
	lookupCount uint64
	handles     []*fileHandle

	// position and entry belong to a directory other than the root. Reading
	// position needs no lock.
	position atomic.Pointer[position]
	entry    entrycache.Entry

	// workingCopy is set for a writer node, and then len(handles) > 0.
	workingCopy *workingCopy
	// content is what a version node shows.
	content content
	// isPrivate is set if an ordinary LOOKUP must not return the node.
	isPrivate bool
	// hasCachedPages is set once the kernel may have pages of content.
	hasCachedPages bool
	// hasCachedWrites is set once a writer node has a handle without direct I/O.
	hasCachedWrites bool
	// isSizeUnsent is set when a notification has voided the reply that carried
	// the size of content, or by markSizeUnsent. A version node's next GETATTR repeats that size.
	isSizeUnsent bool

	// contentMu is held by each request that may change content or tell the kernel
	// its size, until the pages from stalePageOffset, if set, are invalidated.
	contentMu       sync.Mutex
	stalePageOffset *int64

	// replyThread last received the node's attributes, at replyTime. It is 0 if
	// that thread has since opened the node. Until contendedUntil, some other
	// thread may be processing an earlier reply.
	replyThread    threadID
	replyTime      time.Time
	contendedUntil time.Time
	replyCtime     int64

	// readerMu guards previewReader and the handles' readers against
	// replacement. Writing them also needs inode.mu.
	readerMu sync.RWMutex
	// previewReader serves all handles while content is a preview.
	previewReader *filedata.Reader
}

// addNode returns a new node without references. The caller holds i.mu.
func (fs *fileSystem) addNode(i *inode) *node {
	n := &node{id: nodeID(fs.lastID.Add(1)), inode: i}
	i.nodes = append(i.nodes, n)
	return fs.nodes.add(n.id, n)
}

// Forget drops kernel references to a node. It must not block: go-fuse starts no
// other reader during a FORGET, and the holder of inode.mu may be waiting for a shard.
func (fs *fileSystem) Forget(id, count uint64) {
	n := fs.nodes.get(nodeID(id))
	dropAndUnlock := func() {
		defer n.inode.mu.Unlock()
		n.lookupCount -= count
		fs.removeIfUnused(n)
	}
	if n.inode.mu.TryLock() {
		dropAndUnlock()
		return
	}
	// The kernel's references bound the number of these goroutines.
	go func() {
		n.inode.mu.Lock()
		dropAndUnlock()
	}()
}

// removeIfUnused deletes an unreferenced node. The caller holds inode.mu.
func (fs *fileSystem) removeIfUnused(n *node) {
	if n.lookupCount > 0 || len(n.handles) > 0 {
		return
	}
	i := n.inode
	fs.nodes.remove(n.id)
	if at := n.position.Load(); at != nil {
		fs.positions.removeValue(*at, n)
	}
	i.nodes = removeElement(i.nodes, n)
	if i.sharedWriterNode == n {
		i.sharedWriterNode = nil
	}
	if len(i.nodes) == 0 {
		i.isRemoved = true
		fs.inodes.remove(i.number)
	}
}

// isExclusiveTo reports whether no other thread can be between receiving the
// node's attributes and using them. The caller holds inode.mu.
func (n *node) isExclusiveTo(thread threadID, now time.Time) bool {
	return !now.Before(n.contendedUntil) && !n.isReplyPending(thread, now)
}

func (n *node) isReplyPending(exceptThread threadID, now time.Time) bool {
	return n.replyThread != 0 && n.replyThread != exceptThread && now.Sub(n.replyTime) < replyProcessingTime
}

// recordReply notes that thread receives attributes. The caller holds inode.mu.
func (n *node) recordReply(thread threadID, attributes *namespacepb.Attributes, now time.Time) {
	if n.isReplyPending(thread, now) {
		n.contendedUntil = n.replyTime.Add(replyProcessingTime)
	}
	n.replyThread, n.replyTime, n.replyCtime = thread, now, attributes.CtimeNs
}

// invalidateAttributes makes the kernel send GETATTR before it next uses the
// node's attributes. It never blocks.
func (fs *fileSystem) invalidateAttributes(n *node) {
	fs.invalidatePages(n, -1, 0)
}

// invalidatePages also drops cached pages. A length of 0 means all from offset.
// The only possible error is that the kernel has already evicted the node.
func (fs *fileSystem) invalidatePages(n *node, offset, length int64) {
	fs.kernel.InodeNotify(uint64(n.id), offset, length)
}

// pruneNodes asks the kernel to forget the least recently used nodes. Kernels
// before protocol 7.45 cannot, and forget nodes only under memory pressure.
func (fs *fileSystem) pruneNodes() {
	if fs.nodes.size.Load() <= maxNodeCount {
		return
	}
	type candidate struct {
		id       nodeID
		idleTime time.Duration
	}
	var candidates []candidate
	now := time.Now()
	for id, n := range fs.nodes.All {
		n.inode.mu.Lock()
		candidates = append(candidates, candidate{id, now.Sub(n.replyTime)})
		n.inode.mu.Unlock()
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.idleTime, a.idleTime) })
	for batch := range slices.Chunk(candidates[:max(0, len(candidates)-maxNodeCount*3/4)], pruneBatchSize) {
		nodeIDs := make([]uint64, len(batch))
		for index, c := range batch {
			nodeIDs[index] = uint64(c.id)
		}
		if !fs.kernel.PruneNotify(nodeIDs).Ok() {
			return
		}
	}
}

func removeElement[T comparable](elements []T, element T) []T {
	return slices.DeleteFunc(elements, func(candidate T) bool { return candidate == element })
}
