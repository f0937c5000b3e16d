package fuse

import (
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel frees a node's pages with its last dentry, and drops a dentry as soon as a lookup
// of its name returns another node, as that of every writable open does. So a node with many
// cached pages gets an alias: a second dentry in the root directory, under a name that no
// listing shows. Memory pressure and pruning reclaim an alias like any other dentry.
//
// Only a lookup creates a dentry, and a child process makes it. A thread of the mount would wait
// uninterruptibly for the reply, so that a mount that was killed meanwhile could never exit.
const (
	// minRetainedBytes is the cached size from which reading the pages again costs far more than the child
	// process that creates an alias.
	minRetainedBytes = 64 << 20
	// After aliasRenewalInterval, the next use of a node creates its alias again.
	aliasRenewalInterval = time.Minute
	maxAliasProcessCount = 4
)

var (
	aliasPrefix = ".vulcan-" + rand.Text() + "-"
	aliasSlots  = make(chan struct{}, maxAliasProcessCount)
)

// pageRetention is the part of a node that concerns the lifetime of its cached pages.
type pageRetention struct {
	// readBytes counts the bytes that have entered the page cache.
	readBytes atomic.Int64
	// aliasTime is when the last alias was requested, or nil.
	aliasTime atomic.Pointer[time.Time]
	// scan is nil until a page of a large file is read.
	scan atomic.Pointer[sharedScan]
}

// getPruningRank returns the idle time of a node, divided by the cost of losing its pages.
func (r *pageRetention) getPruningRank(idleTime time.Duration) time.Duration {
	const bytesPerLookup = 256 << 10 // Reading this much again takes as long as a lookup.
	return idleTime / time.Duration(1+r.readBytes.Load()/bytesPerLookup)
}

// retainPages records that byteCount more bytes of n are cached, and starts to create an
// alias if n needs one. A failure only loses cached pages.
func (fs *fileSystem) retainPages(n *kernelNode, byteCount int) {
	if n.pages.readBytes.Add(int64(byteCount)) < minRetainedBytes {
		return
	}
	previous := n.pages.aliasTime.Load()
	isRecent := previous != nil && time.Since(*previous) < aliasRenewalInterval
	if isRecent || !n.pages.aliasTime.CompareAndSwap(previous, new(time.Now())) {
		return
	}
	go func() {
		aliasSlots <- struct{}{}
		defer func() { <-aliasSlots }()
		path := filepath.Join(fs.getRootPath(), aliasPrefix+strconv.FormatUint(uint64(n.id), 10))
		if err := lookUpInChildProcess(path); err != nil {
			fs.options.Logger.Debug("cannot create the alias that retains cached pages", "path", path, "error", err)
		} else {
			fs.metrics.aliasCount.Inc()
		}
	}()
}

// lookUpInChildProcess returns an error unless path exists. It ignores PATH, which may list a
// directory of this mount. Go keeps the forking thread's processor until execve has opened the
// program, so a garbage collection during that open would deadlock the mount.
func lookUpInChildProcess(path string) error {
	command := exec.Command("/bin/sh", "-c", `test -e "$1"`, "sh", path)
	command.Env = []string{}
	return command.Run()
}

// findAliasedNode returns the node whose alias a lookup names, or nil. Other users than
// the mount's must not use an alias, which bypasses the permissions of directories.
func (fs *fileSystem) findAliasedNode(header *fuse.InHeader, name string) *kernelNode {
	suffix, hasPrefix := strings.CutPrefix(name, aliasPrefix)
	if !hasPrefix || header.NodeId != fuse.FUSE_ROOT_ID && !fs.pageLoader.isCaller(header) ||
		int(header.Uid) != os.Geteuid() {
		return nil
	}
	if name == helperDirectoryName {
		return fs.helperDirectory.node
	}
	id, _ := strconv.ParseUint(suffix, 10, 64) // No node has the id that an error gives.
	if n := fs.nodes.get(nodeID(id)); n != nil && (n.pages.aliasTime.Load() != nil || fs.pageLoader.isCaller(header)) {
		return n
	}
	return nil
}

// replyWithAlias gives the kernel another reference to n, unless it has forgotten n. It changes no attribute.
func (n *kernelNode) replyWithAlias(out *fuse.EntryOut) fuse.Status {
	n.inode.mu.Lock()
	defer n.inode.mu.Unlock()
	if n.lookupCount == 0 {
		return fuse.ENOENT
	}
	n.lookupCount++
	out.NodeId = uint64(n.id)
	if n.view == nil { // The stat of lookUpInChildProcess must not wait for a shard.
		fillAttributes(n.loadAttributes(), &out.Attr)
		out.SetAttrTimeout(linkHelperTimeout)
	} else {
		fillAttributes(n.view.GetDiscardedAttributes(), &out.Attr)
	}
	return fuse.OK
}
