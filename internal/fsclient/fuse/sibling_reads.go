package fuse

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/statahead"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// tar, grep -r and an interpreter wait for one get per small file. Once a thread has read two such files of
// a listed directory, the mount fetches the following ones into the block cache. It likewise leases
// the states that ls -l would read one by one.

const (
	// Each file that is read starts the prefetch of siblingGrowthFactor further ones, up to maxSiblingWindow ahead.
	siblingGrowthFactor = 4
	maxSiblingWindow    = 32
	// maxSiblingInterval is the longest time between two reads of one series.
	maxSiblingInterval = time.Second
)

// siblingReads is a series of reads of the files in one directory.
type siblingReads struct {
	thread threadID

	mu           sync.Mutex
	lastFile     ids.Inode
	lastReadTime time.Time
	// remaining has the files that were not prefetched. It is nil until the entries are known.
	remaining []ids.Inode
	// windowLength is the number of prefetched files beyond the number of reads.
	windowLength int
}

// prefetchSiblings runs before a READ of the start of n, whose size is sizeBytes.
func (fs *fileSystem) prefetchSiblings(ctx *requestContext, n *kernelNode, sizeBytes int64) {
	// The thread has usually just opened n. Otherwise the directory lacks it, and nothing is prefetched.
	parent := fs.threads.get(ctx.thread).lookupPosition.parent
	if parent == nil || sizeBytes > filedata.MaxSmallFileBytes {
		return
	}
	for _, sibling := range fs.extendSeries(ctx, parent.inode, &parent.inode.dataReads, n.inode.number) {
		fs.client.Meta.PrefetchState(sibling, func(state metaclient.State) {
			fs.client.Files.PrefetchSmallFile(filedata.NewVersion(state.InodeState, state.Epoch))
		})
	}
}

// prefetchSiblingStates runs after a LOOKUP has found a regular file in directory. A lease on the
// contents lacks the states on other shards, which hard links and renamed files have.
func (fs *fileSystem) prefetchSiblingStates(ctx *requestContext, directory *inode, found metaclient.State) {
	if found.IsCached() && !directory.stateReads.Load().isContinuedBy(ctx.thread, ctx.startTime) {
		return
	}
	for _, sibling := range fs.extendSeries(ctx, directory, &directory.stateReads, found.GetInode()) {
		fs.client.Meta.PrefetchState(sibling, func(metaclient.State) {})
	}
}

// prefetchListedNames runs after a LOOKUP has found an inode at a dentry key.
func (fs *fileSystem) prefetchListedNames(thread threadID, at dentryKey, found ids.Inode) {
	key := statahead.Key{Thread: thread, Directory: at.parent.inode.number}
	if names := fs.largeListings.RecordLookup(key, at.name, found); names != nil {
		fs.client.Meta.PrefetchNames(key.Directory, names)
	}
}

// extendSeries adds a read of file to the latest series or starts another, and returns the files to prefetch.
func (fs *fileSystem) extendSeries(
	ctx *requestContext, directory *inode, latest *atomic.Pointer[siblingReads], file ids.Inode,
) []ids.Inode {
	series := latest.Load()
	if !series.isContinuedBy(ctx.thread, ctx.startTime) {
		latest.Store(&siblingReads{thread: ctx.thread, lastFile: file, lastReadTime: ctx.startTime})
		return nil
	}
	listEntries := func() []*namespacepb.DirectoryEntry { return fs.client.Meta.ListLeasedEntries(directory.number) }
	return series.recordRead(file, ctx.startTime, listEntries)
}

// isContinuedBy is false if s is nil.
func (s *siblingReads) isContinuedBy(thread threadID, now time.Time) bool {
	if s == nil || s.thread != thread {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return now.Sub(s.lastReadTime) <= maxSiblingInterval
}

// recordRead notes a read of file, and returns the files to prefetch.
func (s *siblingReads) recordRead(
	file ids.Inode, now time.Time, listEntries func() []*namespacepb.DirectoryEntry,
) (prefetched []ids.Inode) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if file == s.lastFile {
		return nil
	}
	if s.lastFile, s.lastReadTime = file, now; s.remaining == nil {
		s.remaining = listFollowingFiles(listEntries(), file)
	}
	s.windowLength = max(s.windowLength-1, 0)
	count := min(siblingGrowthFactor, maxSiblingWindow-s.windowLength, len(s.remaining))
	s.windowLength += count
	prefetched, s.remaining = s.remaining[:count], s.remaining[count:]
	return prefetched
}

// listFollowingFiles returns the regular files after file and then those before it, or nil if entries lacks it.
func listFollowingFiles(entries []*namespacepb.DirectoryEntry, file ids.Inode) (following []ids.Inode) {
	namesFile := func(entry *namespacepb.DirectoryEntry) bool { return entry.Entry.Inode == uint64(file) }
	index := slices.IndexFunc(entries, namesFile)
	if index < 0 {
		return nil
	}
	for _, entry := range slices.Concat(entries[index+1:], entries[:index]) {
		if entry.Entry.Type == syscall.S_IFREG {
			following = append(following, ids.Inode(entry.Entry.Inode))
		}
	}
	return following
}
