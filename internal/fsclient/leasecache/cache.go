// Package leasecache is the client side of the lease protocol (N5 in docs/user/guarantees.md). Package lease, the
// leader side, states the protocol's invariants.
//
// The cache never returns a stale value, because:
//
//   - a shard's values expire one lease duration after the latest answered
//     request was sent, on a clock that keeps running during a suspend;
//   - a recalled key is dropped before the recall is acknowledged, and before
//     the response that carried it extends the other leases;
//   - a grant is ignored if a later recall of its key arrived first, or if its
//     call overlapped a mutation of the key by this client;
//   - the keys of this client's own mutation have no value until its outcome is known.
//
// Cache does no I/O and starts no goroutine, so the simulator runs it. Holder adds the calls.
package leasecache

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/leasepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// maxValueCount bounds the names and states in a cache to about 50 MiB.
const maxValueCount = 1 << 17

// Options configures a Cache. Its functions must not block or call the cache.
type Options struct {
	// HolderID is random, and not 0.
	HolderID  uint64
	GetShard  func(ids.Slot) ids.GroupID
	ReadClock func() time.Duration
	// RequestExtension reports that a lease of the shard is in use and about to expire.
	RequestExtension func(ids.GroupID)
	// RequestBatch is RequestExtension for a long lease. BeginBatch and FinishBatch must follow.
	RequestBatch func()
	// ObserveExtension reports that the shard's leader may wait for acknowledgements until expiry.
	// hasUnreleasedKeys means that ReleaseRecalledKeys is due.
	ObserveExtension func(group ids.GroupID, expiry time.Duration, hasUnreleasedKeys bool)
}

// Cache holds the leases of one client. It is safe for concurrent use.
type Cache struct {
	options     Options
	releaseHook atomic.Pointer[func(leasepb.Key)]
	isFileOpen  atomic.Pointer[func(ids.Inode) bool]
	// isBatchRequested is set from RequestBatch until FinishBatch.
	isBatchRequested atomic.Bool
	// examinedDirectories is a hash table of the latest arguments of RecordDirectoryStat.
	examinedDirectories [61]atomic.Uint64
	// releaseMutex serializes ReleaseRecalledKeys. It is acquired before mu.
	releaseMutex sync.Mutex

	mu     sync.RWMutex
	shards map[ids.GroupID]*shardLeases
	// suspendedCounts is shared by all of shards, because a split can move a key during its mutation.
	suspendedCounts map[leasepb.Key]int
	// mutationCount is the number of ended mutations. It orders calls against them.
	mutationCount uint64
	// missCounts has the lookups that needed a call since the last grant, by entry key and by contents key.
	missCounts map[leasepb.Key]uint32
	// pendingContents has the directories whose contents a lookup in flight has asked for.
	pendingContents map[ids.Inode]bool
	// addedCount is the number of values that were stored since the size was last checked.
	addedCount int
	isClosed   bool
}

// inodeLeases holds the leased values of one inode.
type inodeLeases struct {
	directory, state leasedState
	// names is nil unless directory is set.
	names map[string]leasedName
	// hasContents means that every name outside names is absent.
	hasContents, isContentsLong bool
	// hasShortGrant means that a short lease was granted since they last became long.
	hasShortGrant bool
}

type leasedState struct {
	// value is nil if there is no lease.
	value  *namespacepb.InodeState
	isLong bool
	// growthExpiry ends value.GrowthGrantBytes, which depends on the project's usage and is not recalled.
	growthExpiry time.Duration
	// isWritten means that value is the result of this client's mutation.
	isWritten bool
}

type leasedName struct {
	// entry is nil for an absent name. It is valid only if isKnown.
	entry   *namespacepb.Entry
	isKnown bool
	// hasEntryLease is false if only the lease on the contents covers the name.
	hasEntryLease bool
	isLong        bool
	// writer, if not nil, is the only mutation of the name since it was last known. The
	// result of that mutation makes it known again.
	writer *Mutation
}

// getName returns a value that is not known if l is nil or does not cover name.
func (l *inodeLeases) getName(name string) leasedName {
	if l == nil {
		return leasedName{}
	}
	if leased, isFound := l.names[name]; isFound {
		return leased
	}
	return leasedName{isKnown: l.hasContents, isLong: l.isContentsLong}
}

// setName stores a value, unless getName implies it.
func (l *inodeLeases) setName(name string, leased leasedName) {
	if leased.isKnown == l.hasContents && leased.entry == nil && !leased.hasEntryLease && leased.writer == nil {
		delete(l.names, name)
	} else {
		l.names[name] = leased
	}
}

// NewCache returns an empty cache.
func NewCache(options Options) *Cache {
	return &Cache{
		options: options, shards: make(map[ids.GroupID]*shardLeases), missCounts: make(map[leasepb.Key]uint32),
		pendingContents: make(map[ids.Inode]bool), suspendedCounts: make(map[leasepb.Key]int),
	}
}

func (c *Cache) getShardLocked(group ids.GroupID) *shardLeases {
	if c.shards[group] == nil {
		c.shards[group] = newShardLeases(group, c.suspendedCounts)
	}
	return c.shards[group]
}

// findInodeLocked returns the leases of inode and of its shard. Each result is nil if the cache does not have
// it. A read lock is sufficient.
func (c *Cache) findInodeLocked(inode ids.Inode) (*shardLeases, *inodeLeases) {
	shard := c.shards[c.options.GetShard(inode.Slot())]
	if shard == nil {
		return nil, nil
	}
	return shard, shard.inodes[inode]
}

// trimLocked drops arbitrary inodes from a full cache. Their leaders need not know.
func (c *Cache) trimLocked(addedCount int) {
	if c.addedCount += addedCount; c.addedCount < maxValueCount/4 {
		return
	}
	c.addedCount = 0
	keptCount := 0
	for _, shard := range c.shards {
		for inode, leases := range shard.inodes {
			if size := 1 + len(leases.names); keptCount+size > maxValueCount*3/4 {
				delete(shard.inodes, inode)
			} else {
				keptCount += size
			}
		}
	}
}

// SetReleaseHook sets a function that runs after a key has left the cache and
// before its value can change, unless the lease expires first. The hook may block
// until copies of the value are gone. The zero key stands for all keys.
func (c *Cache) SetReleaseHook(hook func(leasepb.Key)) {
	c.releaseHook.Store(&hook)
}

// SetOpenFileCheck sets a function that reports whether a file needs a reader lease. A mutation of such a file asks
// its leader for one, and runs no release hook for the state key, which would have to make that call.
func (c *Cache) SetOpenFileCheck(isFileOpen func(ids.Inode) bool) { c.isFileOpen.Store(&isFileOpen) }

func (c *Cache) runReleaseHook(keys ...leasepb.Key) {
	if hook := c.releaseHook.Load(); hook != nil {
		for _, key := range keys {
			(*hook)(key)
		}
	}
}

// ReleaseRecalledKeys runs the release hook for the recalls so far, and returns
// the cursors that acknowledge them, for each shard that has issued one.
func (c *Cache) ReleaseRecalledKeys() map[uint32]*namespacepb.RecallCursor {
	c.releaseMutex.Lock()
	defer c.releaseMutex.Unlock()
	cursors := make(map[uint32]*namespacepb.RecallCursor)
	var keys []leasepb.Key
	c.mu.Lock()
	for group, shard := range c.shards {
		if shard.cursor != nil {
			cursors[uint32(group)] = shard.cursor.CloneVT()
			keys, shard.unreleased = append(keys, shard.unreleased...), nil
		}
	}
	c.mu.Unlock()
	c.runReleaseHook(keys...)
	c.mu.Lock()
	defer c.mu.Unlock()
	for group, cursor := range cursors {
		shard := c.shards[ids.GroupID(group)]
		cursor.UnreportedReadTimeNs = shard.unreportedReadTimeNs
		if shard.acknowledged = cursor; cursor.Sequence == 0 {
			delete(cursors, group)
		}
	}
	return cursors
}

// dropAllLeases empties the cache permanently.
func (c *Cache) dropAllLeases() {
	c.mu.Lock()
	c.isClosed = true
	for _, shard := range c.shards {
		clear(shard.inodes)
	}
	c.mu.Unlock()
	c.runReleaseHook(leasepb.Key{})
}
