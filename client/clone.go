package client

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// CopyResult counts what a Clone or Restore wrote.
type CopyResult struct {
	// FileCount includes symbolic links and special files.
	FileCount      int64 `json:"file_count"`
	DirectoryCount int64 `json:"directory_count"`
	Bytes          int64 `json:"bytes"`
}

// Clone copies a file or a tree to destination, which must not exist. The copy
// shares its blocks with the source, so no data moves. Modes, ACLs, modification times
// and extended attributes are kept, and owners too if the user is root. Hard
// links become separate files.
//
// Each file is one whole version, but the tree is not a snapshot. The destination
// appears when the copy is complete.
func (c *Client) Clone(ctx context.Context, source, destination string) (CopyResult, error) {
	state, err := c.resolveCurrentState(ctx, source, noFollowLink)
	if err != nil {
		return CopyResult{}, wrapPathError("clone", source, err)
	}
	entry, err := c.resolveNewEntryName(ctx, destination, state.IsDirectory())
	if err != nil {
		return CopyResult{}, wrapPathError("clone", destination, err)
	}
	copier := &treeCopy{treeWalk: c.newTreeWalk()}
	err = copier.copyNode(ctx, treeNode{path: source, state: state}, treeNode{path: destination, entry: entry}, false)
	return copier.getResult(), err
}

// treeCopy is one Clone or Restore.
type treeCopy struct {
	*treeWalk
	// isRestore also copies the entries deleted at or after since, merges into
	// existing directories, and skips other names that exist.
	isRestore bool
	since     time.Time

	// destinationRoot is the top directory of the copy. A copy into its own source skips it.
	destinationRoot                      atomic.Uint64
	fileCount, directoryCount, byteCount atomic.Int64
}

func (t *treeCopy) getResult() CopyResult {
	return CopyResult{FileCount: t.fileCount.Load(), DirectoryCount: t.directoryCount.Load(), Bytes: t.byteCount.Load()}
}

// resetProgress forgets a copy that was discarded.
func (t *treeCopy) resetProgress() {
	t.destinationRoot.Store(0)
	t.fileCount.Store(0)
	t.directoryCount.Store(0)
	t.byteCount.Store(0)
}

// copyNode copies source to the entry of destination, whose state is ignored.
// isUnpublished is set if that entry is below a temporary name.
func (t *treeCopy) copyNode(ctx context.Context, source, destination treeNode, isUnpublished bool) error {
	var err error
	switch {
	case source.state.Attributes.Inode == t.destinationRoot.Load():
	case t.isRestore && source.entry == destination.entry && !source.isDeleted:
		err = syscall.EEXIST
	case isUnpublished:
		err = t.createCopy(ctx, source, destination)
	default:
		err = t.client.publishEntry(ctx, destination.entry, func(temporary entryName) error {
			return t.createCopy(ctx, source, treeNode{path: destination.path, entry: temporary})
		})
	}
	if t.isRestore && errors.Is(err, syscall.EEXIST) {
		err = t.mergeDirectory(ctx, source, destination, isUnpublished)
	}
	return wrapPathError("copy", destination.path, err)
}

// mergeDirectory copies the children of source if both it and the existing
// destination are directories.
func (t *treeCopy) mergeDirectory(ctx context.Context, source, destination treeNode, isUnpublished bool) (err error) {
	if !source.state.IsDirectory() {
		return nil
	}
	if destination.state, err = t.client.lookupEntry(ctx, destination.entry); err != nil || !destination.state.IsDirectory() {
		return err
	}
	return t.copyChildren(ctx, source, destination, isUnpublished)
}

func (t *treeCopy) createCopy(ctx context.Context, source, destination treeNode) (err error) {
	if !source.state.IsDirectory() {
		return t.copyLeaf(ctx, source, destination)
	}
	if destination.state, err = t.createDirectory(ctx, destination.entry); err != nil {
		return err
	}
	t.directoryCount.Add(1)
	if err := t.copyChildren(ctx, source, destination, true); err != nil {
		return err
	}
	return t.copyAttributes(ctx, source.state, destination.state.GetInode())
}

// createDirectory makes a directory that is private and writable.
func (t *treeCopy) createDirectory(ctx context.Context, entry entryName) (metaclient.State, error) {
	result, err := t.client.createEntry(ctx, entry, &namespacepb.Create{Mode: syscall.S_IFDIR | 0o700})
	t.destinationRoot.CompareAndSwap(0, uint64(result.ToState().GetInode()))
	return result.ToState(), err
}

func (t *treeCopy) copyChildren(ctx context.Context, source, destination treeNode, isUnpublished bool) error {
	copyChild := func(ctx context.Context, child treeNode) error {
		if child.isDeleted && strings.HasPrefix(child.entry.name, temporaryPrefix) {
			return nil
		}
		return t.copyNode(ctx, child, destination.getChild(child.entry.name), isUnpublished)
	}
	var err error
	if !source.isDeleted {
		err = t.visitChildren(ctx, source, copyChild)
	}
	if err == nil && t.isRestore {
		err = t.visitDeletedChildren(ctx, source, t.since, copyChild)
	}
	return wrapPathError("copy", source.path, err)
}

func (t *treeCopy) copyLeaf(ctx context.Context, source, destination treeNode) error {
	var contents *File
	if isRegularFile(source.state) {
		var err error
		if contents, err = t.client.openState(ctx, source.path, source.state, os.O_RDONLY, false); err != nil {
			return wrapPathError("copy", source.path, err)
		}
		defer contents.Discard()
	}
	attributes := source.state.Attributes
	create := &namespacepb.Create{Mode: attributes.GetType() | 0o600, Device: attributes.Device, SymlinkTarget: source.state.SymlinkTarget}
	if isSymlink(source.state) {
		create.Mode = attributes.Mode
	}
	result, err := t.client.createEntry(ctx, destination.entry, create)
	if err != nil {
		return err
	}
	if destination.state = result.ToState(); contents != nil {
		if err := t.copyContents(ctx, contents, destination); err != nil {
			return err
		}
	}
	t.fileCount.Add(1)
	return t.copyAttributes(ctx, source.state, destination.state.GetInode())
}

// copyContents saves the contents of source as a new version of destination.
func (t *treeCopy) copyContents(ctx context.Context, source *File, destination treeNode) error {
	file, err := t.client.openState(ctx, destination.path, destination.state, os.O_WRONLY|os.O_TRUNC, false)
	if err != nil {
		return err
	}
	defer file.Discard()
	size := source.getSize()
	if _, err := file.CopyRange(source, 0, 0, size); err != nil {
		return err
	}
	t.byteCount.Add(size)
	return file.Close()
}

func (t *treeCopy) copyAttributes(ctx context.Context, source metaclient.State, destination ids.Inode) error {
	if err := t.copyXattrs(ctx, source, destination); err != nil {
		return err
	}
	attributes := source.Attributes
	changes := &namespacepb.AttributeChanges{AtimeNs: &attributes.AtimeNs, MtimeNs: &attributes.MtimeNs}
	permissions := attributes.Mode &^ syscall.S_IFMT
	if t.client.caller.Uid == 0 {
		changes.Uid, changes.Gid = &attributes.Uid, &attributes.Gid
	} else if !source.IsDirectory() {
		permissions &^= syscall.S_ISUID | syscall.S_ISGID
	}
	if !isSymlink(source) {
		changes.Mode = &permissions
		// An empty value removes the ACL that the copy inherited from its directory.
		changes.AccessAcl = &namespacepb.ACLChange{Value: attributes.AccessAcl}
		changes.DefaultAcl = &namespacepb.ACLChange{Value: attributes.DefaultAcl}
	}
	_, err := t.client.meta.SetAttributes(ctx, t.client.caller, destination, changes)
	return err
}

func (t *treeCopy) copyXattrs(ctx context.Context, source metaclient.State, destination ids.Inode) error {
	if source.Attributes.XattrCount == 0 {
		return nil
	}
	meta, caller := t.client.meta, t.client.caller
	names, err := meta.ListXattrs(ctx, source.GetInode())
	if err != nil {
		return err
	}
	for _, name := range names {
		if !posix.IsUserXattr(string(name)) {
			continue
		}
		value, err := meta.GetXattr(ctx, caller, source.GetInode(), string(name))
		if err == nil {
			_, err = meta.SetXattr(ctx, caller, &namespacepb.SetXattr{Inode: uint64(destination), Name: name, Value: value})
		}
		if err != nil && !errors.Is(err, syscall.ENODATA) {
			return err
		}
	}
	return nil
}
