package client

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync"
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
	// Instant is when a restored tree had this state.
	Instant time.Time `json:"instant,omitzero"`
	// EarlierRemovalCount is the number of entries in OmittedDeletions.
	EarlierRemovalCount int64 `json:"earlier_removal_count,omitzero"`
	// OmittedDeletions has, newest first, what a tree lacks because Restore chose Instant. Unless it
	// is empty, a deletion by several commands may be undone only in part. The last of at most ten
	// elements includes all older ones. Files that a process created and removed by name do not count.
	OmittedDeletions []Deletion `json:"omitted_deletions,omitzero"`
}

// Clone copies a file or a tree to destination, which must not exist. The copy
// shares its blocks with the source, so no data moves. Modes, ACLs, modification times
// and extended attributes are kept, as are groups that the user is in, and owners if the
// user is root. Another group keeps its rights through an ACL entry. Hard links become separate files.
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
	copier := c.newTreeCopy()
	sourceNode, cloneSource := treeNode{path: newTreePath(source), state: state}, copier.cloneNode
	if isRegularFile(state) {
		if sourceNode.entry, err = c.resolveEntryName(ctx, source, syscall.EINVAL); err != nil {
			return CopyResult{}, wrapPathError("clone", source, err)
		}
		cloneSource = copier.cloneListedNode
	}
	err = copier.publishEntry(ctx, entry, func(temporary entryName) error {
		return cloneSource(ctx, sourceNode, treeNode{path: newTreePath(destination), entry: temporary})
	})
	return copier.getResult(), wrapPathError("copy", destination, err)
}

// treeCopy is one Clone or Restore.
type treeCopy struct {
	*treeWalk
	// destinationRoot is the top directory of the copy. A copy into its own source skips it.
	destinationRoot                      atomic.Uint64
	fileCount, directoryCount, byteCount atomic.Int64
	created                              creationSet
	// expiredDirectories is the set of ids.Inode whose permissions at the restored instant are unknown.
	expiredDirectories sync.Map
}

func (c *Client) newTreeCopy() *treeCopy {
	copier := &treeCopy{treeWalk: c.newTreeWalk()}
	copier.created.inodes, copier.created.uncertainEntries = make(map[ids.Inode]bool), make(map[entryName]bool)
	return copier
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

// cloneNode copies source to an entry that is at or below a temporary name.
func (t *treeCopy) cloneNode(ctx context.Context, source, destination treeNode) error {
	if source.state.Attributes.Inode == t.destinationRoot.Load() {
		return nil
	}
	err := t.createCopy(ctx, source, destination, func(directory treeNode) error {
		cloneChild := func(ctx context.Context, child treeNode) error {
			if namespacepb.IsTemporaryName([]byte(child.entry.name)) {
				return nil
			}
			return t.cloneListedNode(ctx, child, directory.getChild(child.entry.name))
		}
		err := t.visitChildren(ctx, source, cloneChild)
		if _, isFromChild := errors.AsType[*fs.PathError](err); !isFromChild && errors.Is(err, syscall.ENOENT) {
			return nil // The directory was emptied and removed during the listing.
		}
		return source.path.wrapError("copy", err)
	})
	return destination.path.wrapError("copy", err)
}

// cloneListedNode is cloneNode for an entry of a listing that may be old. It skips a file that has since
// been removed and reclaimed, and a directory that was removed or moved out of the user's reach.
func (t *treeCopy) cloneListedNode(ctx context.Context, source, destination treeNode) error {
	var contents *File
	err := t.client.retryWhileReclaimed(ctx, source, func(current treeNode) (err error) {
		source = current
		contents, err = t.openContents(ctx, source)
		return err
	})
	if err == nil && source.state.IsDirectory() {
		err = t.client.checkStillReachable(ctx, source)
	}
	switch {
	case errors.Is(err, syscall.ENOENT):
		return nil
	case err != nil:
		return source.path.wrapError("copy", err)
	case source.state.IsDirectory():
		return t.cloneNode(ctx, source, destination)
	default:
		return destination.path.wrapError("copy", t.copyLeaf(ctx, source, destination, contents))
	}
}

// checkStillReachable returns ENOENT if directory was removed, or moved to where the user cannot reach it.
func (c *Client) checkStillReachable(ctx context.Context, directory treeNode) error {
	if err := c.checkUnmoved(ctx, &directory); !errors.Is(err, syscall.ENOENT) {
		return err
	}
	state, err := c.meta.GetState(ctx, directory.state.GetInode())
	if err == nil {
		err = c.newPastAccessChecker().checkReachable(ctx, ids.Inode(state.Parent))
	}
	isRemoved := errors.Is(err, syscall.ESTALE) || err == nil && state.Attributes.LinkCount == 0
	if isRemoved || errors.Is(err, syscall.EACCES) {
		return syscall.ENOENT
	}
	return err
}

// createCopy copies source to the entry of destination, whose state is ignored.
// copyChildren fills the copy of a directory.
func (t *treeCopy) createCopy(
	ctx context.Context, source, destination treeNode, copyChildren func(directory treeNode) error,
) (err error) {
	if !source.state.IsDirectory() {
		contents, err := t.openContents(ctx, source)
		if err != nil {
			return err
		}
		return t.copyLeaf(ctx, source, destination, contents)
	}
	if destination.state, err = t.createDirectory(ctx, destination.entry); err != nil {
		return err
	}
	t.directoryCount.Add(1)
	if err := copyChildren(destination); err != nil {
		return err
	}
	return t.copyAttributes(ctx, source, destination.state)
}

// createDirectory makes a directory that is private and writable.
func (t *treeCopy) createDirectory(ctx context.Context, entry entryName) (metaclient.State, error) {
	state, err := t.createInode(ctx, entry, &namespacepb.Create{Mode: syscall.S_IFDIR | 0o700})
	t.destinationRoot.CompareAndSwap(0, uint64(state.GetInode()))
	return state, err
}

// openContents returns nil unless source is a regular file.
func (t *treeCopy) openContents(ctx context.Context, source treeNode) (*File, error) {
	if !isRegularFile(source.state) {
		return nil, nil
	}
	contents, err := t.client.openState(ctx, source.path.String(), source.state, os.O_RDONLY, false)
	return contents, source.path.wrapError("copy", err)
}

// copyLeaf closes contents, which is the result of openContents.
func (t *treeCopy) copyLeaf(ctx context.Context, source, destination treeNode, contents *File) error {
	if contents != nil {
		defer contents.Discard()
	}
	attributes := source.state.Attributes
	create := &namespacepb.Create{
		Mode: attributes.GetType() | 0o600, Device: attributes.Device, SymlinkTarget: source.state.SymlinkTarget,
	}
	if isSymlink(source.state) {
		create.Mode = attributes.Mode
	}
	state, err := t.createInode(ctx, destination.entry, create)
	if err != nil {
		return err
	}
	if destination.state = state; contents != nil {
		if err := t.copyContents(ctx, contents, int64(attributes.Size), destination); err != nil {
			return err
		}
	}
	t.fileCount.Add(1)
	return t.copyAttributes(ctx, source, destination.state)
}

// copyContents saves the first size bytes of source as a new version of destination.
func (t *treeCopy) copyContents(ctx context.Context, source *File, size int64, destination treeNode) error {
	file, err := t.client.openState(ctx, destination.path.String(), destination.state, os.O_WRONLY|os.O_TRUNC, false)
	if err != nil {
		return err
	}
	defer file.Discard()
	if _, err := file.CopyRange(source, 0, 0, size); err != nil {
		return err
	}
	if err := file.Close(); err != nil {
		return err
	}
	t.byteCount.Add(size)
	return nil
}

func (t *treeCopy) copyAttributes(ctx context.Context, source treeNode, destination metaclient.State) error {
	if err := t.copyXattrs(ctx, source.state, destination.GetInode()); err != nil {
		return err
	}
	if _, isExpired := t.expiredDirectories.Load(source.state.GetInode()); isExpired {
		source.withheldMode |= syscall.S_IRWXG | syscall.S_IRWXO
	}
	changes := t.client.describeCopyPermissions(source, destination)
	changes.AtimeNs, changes.MtimeNs = &source.state.Attributes.AtimeNs, &source.state.Attributes.MtimeNs
	_, err := t.client.meta.SetAttributes(ctx, t.client.caller, destination.GetInode(), changes)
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
			_, err = meta.SetXattr(ctx, caller, &namespacepb.SetXattr{
				Inode: uint64(destination), Name: name, Value: value,
			})
		}
		if err != nil && !errors.Is(err, syscall.ENODATA) {
			return err
		}
	}
	return nil
}
