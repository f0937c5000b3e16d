package fuse

import (
	"cmp"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/fsclient/fuse/systemcall"
	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Mkdir creates a directory.
func (fs *fileSystem) Mkdir(_ <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	create := &namespacepb.Create{Mode: syscall.S_IFDIR | input.Mode, Umask: input.Umask}
	return fs.createInode(&input.InHeader, name, create, out)
}

// Mknod creates a FIFO, a socket, a device or an empty regular file.
func (fs *fileSystem) Mknod(_ <-chan struct{}, input *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	create := &namespacepb.Create{Mode: input.Mode, Umask: input.Umask, Device: input.Rdev}
	return fs.createInode(&input.InHeader, name, create, out)
}

// Symlink creates a symbolic link.
func (fs *fileSystem) Symlink(
	_ <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut,
) fuse.Status {
	return fs.createInode(header, name, &namespacepb.Create{
		Mode: syscall.S_IFLNK | 0o777, SymlinkTarget: []byte(target),
	}, out)
}

func (fs *fileSystem) createInode(
	header *fuse.InHeader, name string, create *namespacepb.Create, out *fuse.EntryOut,
) fuse.Status {
	ctx, parent := fs.beginRequest(header)
	defer ctx.finish()
	if err := fs.checkSealedCreate(ctx, header, parent); err != nil {
		return fs.toStatus(err)
	}
	create.Directory, create.Name = uint64(parent.inode.number), []byte(name)
	caller := fs.getCaller(header)
	result, err := fs.client.Meta.Create(ctx, caller, create)
	if err != nil {
		return fs.toStatus(err)
	}
	if !result.Entry.IsDirectory() {
		fs.creators.recordCreator(result.ToState().GetInode(), threadID(header.Pid))
	} else if err := fs.completeDotLock(ctx, header, dentryKey{parent, name}); err != nil {
		remove := &namespacepb.Remove{Directory: create.Directory, Name: create.Name, IsDirectory: true}
		_, removeErr := fs.client.Meta.Remove(ctx, caller, remove)
		return fs.toStatus(cmp.Or(removeErr, err))
	}
	at := dentryKey{parent, name}
	return fs.toStatus(
		fs.replyWithEntry(ctx, threadID(header.Pid), systemcall.Call{}, caller, at, result.ToState(), out))
}

// Readlink returns the target of a symbolic link, which never changes.
func (fs *fileSystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	ctx, n := fs.beginRequest(header)
	defer ctx.finish()
	fs.recordRead(n, syscall.O_RDONLY)
	return n.inode.file.GetState().SymlinkTarget, fuse.OK
}

// Link adds a name for an inode.
func (fs *fileSystem) Link(_ <-chan struct{}, input *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	ctx, parent := fs.beginRequest(&input.InHeader)
	defer ctx.finish()
	fs.finishPathWalk(threadID(input.Pid), requestVersionNode)
	n := fs.nodes.get(nodeID(input.Oldnodeid))
	if err := cmp.Or(n.checkCachedPath(ctx), parent.checkCachedPath(ctx)); err != nil {
		return fs.toStatus(err)
	}
	result, err := fs.client.Meta.Link(ctx, fs.getCaller(&input.InHeader), &namespacepb.Link{
		Directory:       uint64(parent.inode.number),
		Name:            []byte(name),
		Entry:           &namespacepb.Entry{Inode: uint64(n.inode.number), Type: n.inode.fileType},
		SourceDirectory: uint64(n.getLookupDirectory()),
	})
	if err != nil {
		return fs.toStatus(err)
	}
	n.inode.file.Observe(result.ToState())
	return fs.toStatus(fs.replyWithLink(ctx, n, threadID(input.Pid), out))
}

func (n *kernelNode) getLookupDirectory() ids.Inode {
	n.inode.mu.Lock()
	defer n.inode.mu.Unlock()
	return n.lookupDirectory
}

// Unlink removes a name of a file.
func (fs *fileSystem) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.removeEntry(header, name, false)
}

// Rmdir removes an empty directory.
func (fs *fileSystem) Rmdir(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.removeEntry(header, name, true)
}

func (fs *fileSystem) removeEntry(header *fuse.InHeader, name string, isDirectory bool) fuse.Status {
	ctx, parent, err := fs.beginPathRequest(header)
	defer ctx.finish()
	previous := fs.finishPathWalk(threadID(header.Pid), requestVersionNode)
	if err != nil {
		return fs.toStatus(err)
	}
	if err := fs.files.CheckUnlink(ctx, parent.inode.number, name); err != nil {
		return fs.toStatus(err)
	}
	if err := fs.checkSelfMove(ctx, header, dentryKey{parent, name}, previous); err != nil {
		return fs.toStatus(err)
	}
	if err := fs.checkSelfCopy(ctx, ctx.thread, dentryKey{parent, name}, previous); err != nil {
		return fs.toStatus(err)
	}
	prepareRemoval := fs.files.PrepareJournalUnlink
	if isDirectory {
		prepareRemoval = fs.files.PrepareDotUnlock
	}
	if err := prepareRemoval(ctx, ctx.thread, parent.inode.number, name); err != nil {
		return fs.toStatus(err)
	}
	remove := &namespacepb.Remove{Directory: uint64(parent.inode.number), Name: []byte(name), IsDirectory: isDirectory}
	remove.Remover = fs.describeRemover(threadID(header.Pid), dentryKey{parent, name}, previous)
	if isDirectory {
		remove.ExpectedInode = fs.getExpectedDirectory(dentryKey{parent, name}, previous)
	}
	finishRemoval := fs.beginNameRemoval(threadID(header.Pid), dentryKey{parent, name}, previous)
	result, err := fs.client.Meta.Remove(ctx, fs.getCaller(header), remove)
	finishRemoval(err)
	fs.prepareRemovalRetry(threadID(header.Pid), dentryKey{parent, name}, remove.ExpectedInode, err)
	if err == nil {
		fs.recordRemovedName(ids.Inode(result.Entry.GetInode()))
	}
	return fs.toStatus(err)
}

// describeRemover describes thread, whose state was previous when it began to remove the entry at.
func (fs *fileSystem) describeRemover(thread threadID, at dentryKey, previous threadState) *namespacepb.Remover {
	process := procfs.FindProcess(thread)
	remover := &namespacepb.Remover{ProcessId: uint32(process)}
	if n := fs.nodes.get(previous.lookupNode); n != nil && previous.lookupPosition == at {
		creator := fs.creators.findCreator(n.inode.number)
		remover.IsCreator = creator != 0 && (creator == thread || procfs.HasThread(process, creator))
	}
	return remover
}

// Rename serves rename and renameat2.
func (fs *fileSystem) Rename(_ <-chan struct{}, input *fuse.RenameIn, sourceName, destinationName string) fuse.Status {
	header := &input.InHeader
	ctx, sourceParent, err := fs.beginPathRequest(header)
	defer ctx.finish()
	source := dentryKey{sourceParent, sourceName}
	destination := dentryKey{fs.nodes.get(nodeID(input.Newdir)), destinationName}
	previous := fs.finishPathWalk(threadID(input.Pid), requestVersionNode)
	if input.Flags&^(unix.RENAME_NOREPLACE|unix.RENAME_EXCHANGE) != 0 {
		return fuse.EINVAL
	}
	if err := cmp.Or(err, destination.parent.checkCachedPath(ctx)); err != nil {
		return fs.toStatus(err)
	}
	source.parent.inode.lastRename.Store(new(ctx.startTime))
	destination.parent.inode.lastRename.Store(new(ctx.startTime))
	isExchange := input.Flags&unix.RENAME_EXCHANGE != 0
	var expectedDirectory uint64
	if input.Flags == 0 {
		expectedDirectory = fs.getExpectedDirectory(destination, previous)
	}
	finishRemoval := fs.beginNameRemoval(threadID(input.Pid), destination, previous)
	result, err := fs.client.Meta.Rename(ctx, fs.getCaller(header), &namespacepb.Rename{
		SourceDirectory:      uint64(source.parent.inode.number),
		SourceName:           []byte(sourceName),
		DestinationDirectory: uint64(destination.parent.inode.number),
		DestinationName:      []byte(destinationName),
		NoReplace:            input.Flags&unix.RENAME_NOREPLACE != 0,
		Exchange:             isExchange,
		SourceHint:           fs.guessSourceEntry(source, previous),
		ExpectedTarget:       expectedDirectory,
	})
	finishRemoval(err)
	fs.prepareRemovalRetry(threadID(input.Pid), destination, expectedDirectory, err)
	if err == nil {
		fs.mirrorRename(source, destination, isExchange)
		for _, id := range [...]nodeID{previous.lookupNode, previous.earlierNode} {
			fs.moveFileDentry(fs.nodes.get(id), source, destination)
		}
		if !isExchange {
			fs.recordRemovedName(ids.Inode(result.Replaced.GetInode()))
		}
	}
	return fs.toStatus(err)
}

// guessSourceEntry returns what the rename's own lookup found at source, or nil.
// It saves a round trip between shards under the kernel's rename lock.
func (fs *fileSystem) guessSourceEntry(source dentryKey, previous threadState) *namespacepb.Entry {
	n := fs.nodes.get(previous.lookupNode)
	if previous.lookupPosition != source {
		n = cmp.Or(fs.directoryNodes.get(source), fs.nodes.get(previous.earlierNode))
	}
	if n == nil {
		return nil
	}
	return &namespacepb.Entry{Inode: uint64(n.inode.number), Type: n.inode.fileType}
}
