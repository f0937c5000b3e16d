package fuse

import (
	"sync"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/limits"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

const (
	threadShardCount = 64
	// maxLookupAge bounds the time between the LOOKUP and the next request of one
	// system call. A slower call reads the inode's state again.
	maxLookupAge = 50 * time.Millisecond
	// threadIdleTimeout exceeds the longest path walk, so that a thread's
	// retry request survives until its OPEN.
	threadIdleTimeout = 5 * time.Minute
	// maxThreadsPerShard is the size above which a shard also drops the
	// threads that have no retry in progress.
	maxThreadsPerShard = 1024
)

type threadID = procfs.ThreadID

// nodeRequest is the kind of node that a thread's next LOOKUP must return.
type nodeRequest = openfile.ViewKind

const (
	// requestVersionNode leaves the choice to the LOOKUP.
	requestVersionNode = openfile.SharedView
	// requestPrivateNode is a new node that no other thread can reach.
	requestPrivateNode = openfile.PrivateView
)

// threadState connects the requests of one system call. FUSE does not say why
// a LOOKUP was sent, nor whether an OPEN followed one.
type threadState struct {
	// lookupNode is the last node other than a directory that the thread looked
	// up, or 0 if the thread has since sent the request that ends a path walk.
	lookupNode     nodeID
	lookupPosition dentryKey
	lookupTime     time.Time
	// lookupCall tells an open by name from a stat that is followed by an open of
	// /proc/self/fd/N or of a bind mount, which must see any save in between.
	lookupCall systemcall.Call
	// unleasedRead is the result of the thread's last LOOKUP if that read a regular file from a shard, or nil.
	unleasedRead *nameRead
	// earlyRead is what the thread's last LOOKUP has read for its next one, or nil.
	earlyRead *earlyRead
	// earlierNode is the last lookupNode with another dentry key.
	earlierNode nodeID
	// lastEntry is what the thread's last LOOKUP found, of any type, at entryTime.
	// earlierEntry is the last one with another dentry key.
	lastEntry, earlierEntry foundEntry
	entryTime               time.Time
	descent                 descent
	// staleParent is the directory for which checkWorkingDirectory has refused the last request, or 0.
	staleParent nodeID
	// unsealedRequest is the last request that checkCachedPathOnce has refused, or nil.
	unsealedRequest *refusedRequest
	// request is set when an OPEN, RENAME or RMDIR is answered with ESTALE, which
	// makes the kernel repeat the path walk and the request once.
	request nodeRequest
	// requestCall is the call that has set request.
	requestCall systemcall.Call
	// contestedEntry is the directory whose removal has caused that ESTALE, if any.
	contestedEntry dentryKey
	// sambaStat is the first fstat by a thread of Samba since its last LOOKUP of a file.
	sambaStat sambaStat
	// openedState is that of the file that the thread last opened by name, if it did so only for reading.
	openedState metaclient.State
	// examinedInode is the last inode other than a directory whose LOOKUP may have been part of a stat, or 0.
	examinedInode ids.Inode
	// hasExaminedLink is set if a symbolic link, which a stat may merely have followed, has replaced examinedInode.
	hasExaminedLink bool
	// admission is the last result of admitNameChange, or nil.
	admission *limits.Admission
	// commandLine is nil before the thread's first removal.
	commandLine *commandLine
	// caller caches the supplementary groups that were read at callerTime. A thread can change
	// them between any two requests, so it is valid only for the one with the id callerRequest.
	caller        *namespacepb.Caller
	callerTime    time.Time
	callerRequest uint64
}

// threadTable holds the state of recently active threads.
type threadTable struct {
	shards [threadShardCount]struct {
		mu      sync.Mutex
		threads map[threadID]threadState
	}
}

func (t *threadTable) get(id threadID) threadState {
	shard := &t.shards[id%threadShardCount]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	return shard.threads[id]
}

// set needs no read-modify-write lock, because a thread has one request in flight.
func (t *threadTable) set(id threadID, state threadState) {
	shard := &t.shards[id%threadShardCount]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if shard.threads == nil {
		shard.threads = make(map[threadID]threadState)
	}
	shard.threads[id] = state
}

// removeIdle drops the state of threads that have probably exited.
func (t *threadTable) removeIdle(now time.Time) {
	for index := range t.shards {
		shard := &t.shards[index]
		shard.mu.Lock()
		isFull := len(shard.threads) > maxThreadsPerShard
		for id, state := range shard.threads {
			idleTime := min(now.Sub(state.lookupTime), now.Sub(state.entryTime), now.Sub(state.callerTime))
			if idleTime > threadIdleTimeout || isFull && !state.isRetry() && idleTime > time.Second {
				delete(shard.threads, id)
				if state.examinedInode != 0 && !procfs.HasExited(id) { // It may be waiting at the prompt of mv -i.
					shard.threads[id] = threadState{
						examinedInode: state.examinedInode, hasExaminedLink: state.hasExaminedLink, entryTime: now,
					}
				}
			}
		}
		shard.mu.Unlock()
	}
}

// dropAbandonedRetry runs before a LOOKUP. A repeated path walk that fails or leaves the mount
// sends no request that ends it, and the thread's next call must not continue it.
func (t *threadTable) dropAbandonedRetry(id threadID) {
	if state := t.get(id); state.isRetry() && state.requestCall != systemcall.Wait(int(id)) {
		state.request = requestVersionNode
		t.set(id, state)
	}
}

// isRetry reports whether the kernel is repeating the thread's system call.
func (state threadState) isRetry() bool {
	return state.request != requestVersionNode
}

// hasJustLookedUp reports whether the thread's last LOOKUP returned n, recently
// enough to be part of its current system call.
func (state threadState) hasJustLookedUp(n *kernelNode) bool {
	return state.lookupNode == n.id && time.Since(state.lookupTime) < maxLookupAge
}
