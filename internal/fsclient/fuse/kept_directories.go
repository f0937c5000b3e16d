package fuse

import (
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
)

// The files of a database must be in one process, and any two files of a directory may belong to one. So a predecessor
// serves all files of a directory in which it has a possible database file at the reload. Once it has none there, the
// directory moves to the successor permanently.

// keptDirectory is the state of such a directory. keptFiles.mu guards it.
type keptDirectory struct {
	// files has those that may keep the directory.
	files map[ids.Inode]bool
	// offerCount is the number of accepted offers in progress.
	offerCount int
	// retryingThreads may be repeating an open that this process has refused. The kernel can forget all nodes of that
	// file between two LOOKUPs of the repetition, and the successor would refuse the open again.
	retryingThreads []threadID
}

// findKeptDirectories runs while the reading of requests is paused, after fs.kept is set.
func (fs *fileSystem) findKeptDirectories() map[ids.Inode]*keptDirectory {
	directories := make(map[ids.Inode]*keptDirectory)
	for number, i := range fs.inodes.All {
		if !fs.mayBelongToDatabase(number) {
			continue
		}
		for _, directory := range i.listDirectories() {
			if directories[directory] == nil {
				directories[directory] = &keptDirectory{files: make(map[ids.Inode]bool)}
			}
			directories[directory].files[number] = true
		}
	}
	return directories
}

// listDirectories returns the directories in which the kernel has found the file i, possibly repeated.
func (i *inode) listDirectories() (directories []ids.Inode) {
	i.mu.Lock()
	defer i.mu.Unlock()
	for _, n := range i.nodes {
		if parent := n.lastEntry.parent; parent != nil {
			directories = append(directories, parent.inode.number)
		}
	}
	for _, dentry := range i.dentries {
		directories = append(directories, dentry.parent.inode.number)
	}
	return directories
}

// mayBelongToDatabase reports whether the file number stays in this process, and may be used with its neighbours. An
// output does not count, because the logs of overlapping jobs would keep their directory permanently. Nor does a file
// that has only O_PATH descriptors or bind mounts, unless its name or size fits a database.
func (fs *fileSystem) mayBelongToDatabase(number ids.Inode) bool {
	i := fs.inodes.get(number)
	if i == nil {
		return false
	}
	i.mu.Lock()
	isUsed := slices.ContainsFunc(i.nodes, func(n *kernelNode) bool {
		return n.wasOpened.Load() || n.mayHaveUpdateOpen() || n.watch != nil
	})
	mayBeBound := slices.ContainsFunc(i.nodes, func(n *kernelNode) bool { return n.mayBeBound })
	i.mu.Unlock()
	return (isUsed || mayBeBound && i.file.HasDatabaseNameOrSize()) && i.file.MayBelongToDatabase() &&
		fs.needsOwnNode(number)
}

// recordUpdateOpen notes the LOOKUP or OPEN of an open with flags, if that is read-write. The kernel repeats an open
// only once, so its requests must reach one process.
func (n *kernelNode) recordUpdateOpen(flags int) {
	if flags&syscall.O_ACCMODE == syscall.O_RDWR {
		n.lastUpdateOpen.Store(new(time.Now()))
	}
}

func (n *kernelNode) mayHaveUpdateOpen() bool {
	last := n.lastUpdateOpen.Load()
	return last != nil && time.Since(*last) < threadIdleTimeout
}

// admitToDirectoryLocked reports whether this process keeps the directory number. If so, the caller must call finish,
// under kept.mu, with the file that has got a node, or 0.
func (fs *fileSystem) admitToDirectoryLocked(
	kept *keptFiles, number ids.Inode, thread threadID,
) (finish func(ids.Inode), isKept bool) {
	directory := kept.directories[number]
	if directory == nil {
		return nil, false
	}
	for file := range directory.files {
		if fs.mayBelongToDatabase(file) {
			break
		}
		delete(directory.files, file)
	}
	if !slices.Contains(directory.retryingThreads, thread) {
		directory.retryingThreads = append(directory.retryingThreads, thread)
	}
	directory.retryingThreads = slices.DeleteFunc(directory.retryingThreads, func(other threadID) bool {
		return !fs.threads.get(other).isRetry()
	})
	if len(directory.files) == 0 && directory.offerCount == 0 && len(directory.retryingThreads) == 0 {
		delete(kept.directories, number)
		return nil, false
	}
	directory.offerCount++
	return func(file ids.Inode) {
		if directory.offerCount--; file != 0 {
			directory.files[file] = true
		}
	}, true
}

func (kept *keptFiles) listDirectories() []ids.Inode {
	kept.mu.Lock()
	defer kept.mu.Unlock()
	return slices.Collect(maps.Keys(kept.directories))
}
