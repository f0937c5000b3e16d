package fuse

import (
	"errors"
	"syscall"
)

// After a successful RMDIR, or a RENAME onto a directory, the kernel marks the node of its own LOOKUP as
// removed, and answers all calls on it as for an empty directory. So the shard refuses the change, with
// ESTALE, if another mount has moved that directory away since. The kernel then repeats the call once.

// getExpectedDirectory returns the directory that the kernel will mark as removed if the entry at a dentry
// key is, or 0 if any entry may be removed. previous is the state of the calling thread.
func (fs *fileSystem) getExpectedDirectory(at dentryKey, previous threadState) uint64 {
	n := fs.directoryNodes.get(at)
	if n == nil && previous.lastEntry.dentryKey != at || previous.isRetry() && previous.contestedEntry == at {
		return 0
	}
	if previous.lastEntry.dentryKey != at {
		return uint64(n.inode.number) // The kernel has used a cached entry.
	}
	if found := fs.inodes.get(previous.lastEntry.inode); found == nil || !found.isDirectory() {
		return 0
	}
	return uint64(previous.lastEntry.inode)
}

// prepareRemovalRetry runs after a removal of the entry at a dentry key has returned err. The repeated call
// cannot be refused again, so its LOOKUP gets a new node, which no older descriptor or working directory has.
func (fs *fileSystem) prepareRemovalRetry(thread threadID, at dentryKey, expectedDirectory uint64, err error) {
	if expectedDirectory == 0 || !errors.Is(err, syscall.ESTALE) {
		return
	}
	fs.directoryNodes.remove(at)
	fs.finishPathWalk(thread, requestPrivateNode)
	tracked := fs.threads.get(thread)
	tracked.contestedEntry = at
	fs.threads.set(thread, tracked)
}
