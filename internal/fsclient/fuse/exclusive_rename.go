package fuse

import (
	"context"
	"path"
	"strings"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
)

// foundEntry is the result of a LOOKUP.
type foundEntry struct {
	dentryKey
	inode ids.Inode
	ctime int64
}

func newFoundEntry(at dentryKey, state metaclient.State) foundEntry {
	return foundEntry{at, state.GetInode(), state.Attributes.GetCtimeNs()}
}

// recordFoundEntry returns the last entry that thread found at another dentry key,
// which is the source if found is the destination of a rename.
func (fs *fileSystem) recordFoundEntry(thread threadID, found foundEntry) foundEntry {
	tracked := fs.threads.get(thread)
	tracked.recordFoundEntry(found, time.Now())
	fs.threads.set(thread, tracked)
	return tracked.earlierEntry
}

func (state *threadState) recordFoundEntry(found foundEntry, now time.Time) {
	if state.lastEntry.dentryKey != found.dentryKey {
		state.earlierEntry = state.lastEntry
	}
	state.lastEntry, state.entryTime = found, now
}

// shouldHideRenameDestination records found, and reports whether it is the destination
// of a RENAME_NOREPLACE whose source may have been removed since its own LOOKUP.
//
// The kernel gives EEXIST by itself if it finds both names, even if they never
// existed at once. If the destination is reported absent, it sends RENAME, and the
// shards decide.
func (fs *fileSystem) shouldHideRenameDestination(
	ctx context.Context, thread threadID, call systemcall.Call, found foundEntry,
) bool {
	source := fs.recordFoundEntry(thread, found)
	if source.inode == found.inode && call == (systemcall.Call{}) {
		call = systemcall.Wait(int(thread))
	}
	sourcePath, destinationPath := call.ReadExclusiveRenamePaths()
	if path.Base(sourcePath) != source.name || !found.isDestination(source.dentryKey, sourcePath, destinationPath) {
		return false
	}
	// An absent name would make the kernel drop its directory there, with any mounts.
	if fs.directoryNodes.get(found.dentryKey) != nil {
		return false
	}
	if source.inode == found.inode {
		return true
	}
	state, err := fs.client.Meta.Lookup(ctx, nil, source.parent.inode.number, source.name)
	return err != nil || newFoundEntry(source.dentryKey, state) != source
}

// isDestination reports whether the dentry key's name, alone or after that of its
// parent, ends destinationPath and occurs nowhere else in the two paths. The
// second form also needs the parent of source in sourcePath, because a path can
// call a directory by another name, such as that of the mount point.
func (at dentryKey) isDestination(source dentryKey, sourcePath, destinationPath string) bool {
	paths := "/" + sourcePath + "//" + destinationPath + "/"
	isOnlyAtEnd := func(components string) bool {
		_, rest, isFound := strings.Cut(paths, "/"+components+"/")
		return isFound && strings.Trim(rest, "/") == ""
	}
	if isOnlyAtEnd(at.name) {
		return true
	}
	parent, sourceParent := at.parent.dentryKey.Load(), source.parent.dentryKey.Load()
	return parent != nil && sourceParent != nil && isOnlyAtEnd(parent.name+"/"+at.name) &&
		strings.HasSuffix(path.Join("/", sourcePath), "/"+sourceParent.name+"/"+source.name)
}
