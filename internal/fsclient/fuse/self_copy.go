package fuse

import (
	"bytes"
	"context"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/filedata"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// A library moves a file between two mounts by copying it and removing the source.
// If both paths name one entry, that removes the copy too.

// comparedPrefixBytes is how much of two versions with one size must be equal for the later to count as a copy.
const comparedPrefixBytes = 1 << 20

// checkSelfCopy returns EBUSY, once, if thread removes the file that it has opened last, and a copy has replaced
// that file since. previous is the thread's state after its LOOKUP of the dentry key.
func (fs *fileSystem) checkSelfCopy(ctx context.Context, thread threadID, at dentryKey, previous threadState) error {
	n, original := fs.nodes.get(previous.lookupNode), previous.openedState
	if n == nil || previous.lookupPosition != at || original.GetAttributes().GetInode() != uint64(n.inode.number) {
		return nil
	}
	current := n.inode.file.GetState()
	if current.Version.GetLastRewrite() <= original.Version.GetNumber() || n.inode.file.IsNewestSavedLocally() ||
		current.Version.GetSize() != original.Version.GetSize() ||
		len(procfs.ListMountPointsByDevice(thread, "fuse."+fileSystemName)) < 2 ||
		!fs.haveEqualPrefixes(ctx, original, current) {
		return nil
	}
	tracked := fs.threads.get(thread)
	tracked.openedState = metaclient.State{}
	fs.threads.set(thread, tracked)
	fs.logSelfMove(at)
	return syscall.EBUSY
}

// haveEqualPrefixes reports false if either version is unreadable, because a removal needs no storage node.
func (fs *fileSystem) haveEqualPrefixes(ctx context.Context, first, second metaclient.State) bool {
	ctx, cancel := context.WithTimeout(ctx, selfMoveCheckTimeout)
	defer cancel()
	var prefixes [2][]byte
	for index, state := range [...]metaclient.State{first, second} {
		reader, err := fs.client.Files.OpenReader(ctx, filedata.NewVersion(state.InodeState, state.Epoch))
		if err != nil {
			return false
		}
		prefixes[index] = make([]byte, min(reader.Size(), comparedPrefixBytes))
		_, err = reader.ReadAt(ctx, prefixes[index], 0)
		if reader.Close(); err != nil {
			return false
		}
	}
	return bytes.Equal(prefixes[0], prefixes[1])
}

func (fs *fileSystem) logSelfMove(at dentryKey) {
	fs.options.Logger.Warn("refused to delete a file that is being moved onto itself through two mounts; "+
		"use the paths of one mount", "path", at.getPath())
}
