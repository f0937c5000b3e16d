// Package clone copies files and trees by sharing their blocks. A copy gets its name only once it is complete.
package clone

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/block"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/fsclient/history"
	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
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

// Clone implements the method of that name in package client.
func Clone(ctx context.Context, c *treeclient.Client, source, destination string) (CopyResult, error) {
	state, err := c.ResolveCurrentState(ctx, source, treeclient.NoFollowLink)
	if err != nil {
		return CopyResult{}, treeclient.WrapPathError("clone", source, err)
	}
	entry, err := c.ResolveNewEntryName(ctx, destination, state.IsDirectory())
	if err != nil {
		return CopyResult{}, treeclient.WrapPathError("clone", destination, err)
	}
	copier := NewCopier(c)
	sourceNode, cloneSource := treeclient.Node{Path: treeclient.NewPath(source), State: state}, copier.cloneNode
	if treeclient.IsRegularFile(state) {
		if sourceNode.Entry, err = c.ResolveEntryName(ctx, source, syscall.EINVAL); err != nil {
			return CopyResult{}, treeclient.WrapPathError("clone", source, err)
		}
		cloneSource = copier.cloneListedNode
	}
	err = copier.PublishEntry(ctx, entry, func(temporary treeclient.EntryName) error {
		return cloneSource(ctx, sourceNode, treeclient.Node{Path: treeclient.NewPath(destination), Entry: temporary})
	})
	return copier.GetResult(), treeclient.WrapPathError("copy", destination, err)
}

// Copier is one Clone or Restore.
type Copier struct {
	*treeclient.Walk
	// destinationRoot is the top directory of the copy. A copy into its own source skips it.
	destinationRoot                      atomic.Uint64
	FileCount, DirectoryCount, ByteCount atomic.Int64
	created                              creationSet
	// copiedBytes is the argument of block.WithCopiedBytes.
	copiedBytes atomic.Int64
	// ExpiredDirectories is the set of ids.Inode whose permissions at the restored instant are unknown.
	ExpiredDirectories sync.Map
}

// NewCopier returns a Copier that has copied nothing.
func NewCopier(c *treeclient.Client) *Copier {
	copier := &Copier{Walk: c.NewWalk()}
	copier.created.inodes, copier.created.uncertainEntries = make(
		map[ids.Inode]bool,
	), make(
		map[treeclient.EntryName]bool,
	)
	return copier
}

// GetResult returns what has been copied so far.
func (t *Copier) GetResult() CopyResult {
	return CopyResult{FileCount: t.FileCount.Load(), DirectoryCount: t.DirectoryCount.Load(), Bytes: t.ByteCount.Load()}
}

// ResetProgress forgets a copy that was discarded.
func (t *Copier) ResetProgress() {
	t.destinationRoot.Store(0)
	t.FileCount.Store(0)
	t.DirectoryCount.Store(0)
	t.ByteCount.Store(0)
}

// cloneNode copies source to an entry that is at or below a temporary name.
func (t *Copier) cloneNode(ctx context.Context, source, destination treeclient.Node) error {
	if source.State.Attributes.Inode == t.destinationRoot.Load() {
		return nil
	}
	err := t.CreateCopy(ctx, source, destination, func(directory treeclient.Node) error {
		cloneChild := func(ctx context.Context, child treeclient.Node) error {
			if namespacepb.IsTemporaryName([]byte(child.Entry.Name)) {
				return nil
			}
			return t.cloneListedNode(ctx, child, directory.GetChild(child.Entry.Name))
		}
		err := t.VisitChildren(ctx, source, cloneChild)
		if _, isFromChild := errors.AsType[*fs.PathError](err); !isFromChild && errors.Is(err, syscall.ENOENT) {
			return nil // The directory was emptied and removed during the listing.
		}
		return source.Path.WrapError("copy", err)
	})
	return destination.Path.WrapError("copy", err)
}

// cloneListedNode is cloneNode for an entry of a listing that may be old. It skips a file that has since
// been removed and reclaimed, and a directory that was removed or moved out of the user's reach.
func (t *Copier) cloneListedNode(ctx context.Context, source, destination treeclient.Node) error {
	var contents *openfile.Handle
	err := t.Client.RetryWhileReclaimed(ctx, source, func(current treeclient.Node) (err error) {
		source = current
		contents, err = t.openContents(ctx, source)
		return err
	})
	if err == nil && source.State.IsDirectory() {
		err = checkStillReachable(ctx, t.Client, source)
	}
	switch {
	case errors.Is(err, syscall.ENOENT):
		return nil
	case err != nil:
		return source.Path.WrapError("copy", err)
	case source.State.IsDirectory():
		return t.cloneNode(ctx, source, destination)
	default:
		return destination.Path.WrapError("copy", t.copyLeaf(ctx, source, destination, contents))
	}
}

// checkStillReachable returns ENOENT if directory was removed, or moved to where the user cannot reach it.
func checkStillReachable(ctx context.Context, c *treeclient.Client, directory treeclient.Node) error {
	if err := c.CheckUnmoved(ctx, &directory); !errors.Is(err, syscall.ENOENT) {
		return err
	}
	state, err := c.Meta.GetState(ctx, directory.State.GetInode())
	if err == nil {
		err = history.NewAccessChecker(c).CheckReachable(ctx, ids.Inode(state.Parent))
	}
	isRemoved := errors.Is(err, syscall.ESTALE) || err == nil && state.Attributes.LinkCount == 0
	if isRemoved || errors.Is(err, syscall.EACCES) {
		return syscall.ENOENT
	}
	return err
}

// CreateCopy copies source to the entry of destination, whose state is ignored.
// copyChildren fills the copy of a directory.
func (t *Copier) CreateCopy(
	ctx context.Context, source, destination treeclient.Node, copyChildren func(directory treeclient.Node) error,
) (err error) {
	if !source.State.IsDirectory() {
		contents, err := t.openContents(ctx, source)
		if err != nil {
			return err
		}
		return t.copyLeaf(ctx, source, destination, contents)
	}
	if destination.State, err = t.CreateDirectory(ctx, destination.Entry); err != nil {
		return err
	}
	t.DirectoryCount.Add(1)
	if err := copyChildren(destination); err != nil {
		return err
	}
	return t.copyAttributes(ctx, source, destination.State)
}

// CreateDirectory makes a directory that is private and writable.
func (t *Copier) CreateDirectory(ctx context.Context, entry treeclient.EntryName) (metaclient.State, error) {
	state, err := t.CreateInode(ctx, entry, &namespacepb.Create{Mode: syscall.S_IFDIR | 0o700})
	t.destinationRoot.CompareAndSwap(0, uint64(state.GetInode()))
	return state, err
}

// openContents returns nil unless source is a regular file.
func (t *Copier) openContents(ctx context.Context, source treeclient.Node) (*openfile.Handle, error) {
	if !treeclient.IsRegularFile(source.State) {
		return nil, nil
	}
	contents, err := t.Client.OpenHandle(ctx, source.State, os.O_RDONLY, false)
	return contents, source.Path.WrapError("copy", err)
}

// copyLeaf closes contents, which is the result of openContents.
func (t *Copier) copyLeaf(ctx context.Context, source, destination treeclient.Node, contents *openfile.Handle) error {
	if contents != nil {
		defer DiscardHandle(ctx, contents)
	}
	attributes := source.State.Attributes
	create := &namespacepb.Create{
		Mode: attributes.GetType() | 0o600, Device: attributes.Device, SymlinkTarget: source.State.SymlinkTarget,
	}
	if treeclient.IsSymlink(source.State) {
		create.Mode = attributes.Mode
	}
	state, err := t.CreateInode(ctx, destination.Entry, create)
	if err != nil {
		return err
	}
	if destination.State = state; contents != nil {
		if err := t.CopyContents(ctx, contents, int64(attributes.Size), destination); err != nil {
			return err
		}
	}
	t.FileCount.Add(1)
	return t.copyAttributes(ctx, source, destination.State)
}

// CopyContents saves the first size bytes of source as a new version of destination.
func (t *Copier) CopyContents(
	ctx context.Context, source *openfile.Handle, size int64, destination treeclient.Node,
) error {
	handle, err := t.Client.OpenHandle(ctx, destination.State, os.O_WRONLY|os.O_TRUNC, false)
	if err != nil {
		return err
	}
	t.Client.Meta.ReportUnleasedRead(source.GetInode())
	source.RecordAccess()
	actor, copyCtx := openfile.Actor{Caller: t.Client.Caller}, block.WithCopiedBytes(ctx, &t.copiedBytes)
	if _, err := handle.CopyRange(copyCtx, actor, source, 0, 0, size); err != nil {
		DiscardHandle(ctx, handle)
		return destination.Path.WrapError("copy", err)
	}
	if err := handle.Close(ctx); err != nil {
		return destination.Path.WrapError("close", err)
	}
	t.ByteCount.Add(size)
	return nil
}

func (t *Copier) copyAttributes(ctx context.Context, source treeclient.Node, destination metaclient.State) error {
	if err := t.copyXattrs(ctx, source.State, destination.GetInode()); err != nil {
		return err
	}
	if _, isExpired := t.ExpiredDirectories.Load(source.State.GetInode()); isExpired {
		source.WithheldMode |= syscall.S_IRWXG | syscall.S_IRWXO
	}
	changes := DescribeCopyPermissions(t.Client, source, destination)
	changes.AtimeNs, changes.MtimeNs = &source.State.Attributes.AtimeNs, &source.State.Attributes.MtimeNs
	_, err := t.Client.Meta.SetAttributes(ctx, t.Client.Caller, destination.GetInode(), changes)
	return err
}

func (t *Copier) copyXattrs(ctx context.Context, source metaclient.State, destination ids.Inode) error {
	if source.Attributes.XattrCount == 0 {
		return nil
	}
	meta, caller := t.Client.Meta, t.Client.Caller
	names, err := meta.ListXattrs(ctx, source.GetInode())
	if err != nil {
		return err
	}
	for _, name := range names {
		if posix.IsACLXattr(string(name)) || !caller.ToCredentials().MaySeeXattr(string(name)) {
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

// Deletion describes entries that were removed from a tree, or moved out of it, together.
type Deletion struct {
	// Instant precedes the deletion, so as RestoreOptions.At it undoes it.
	Instant time.Time `json:"instant"`
	// EntryCount is 0 if the history of the entries has been reclaimed.
	EntryCount int `json:"entry_count"`
	// ExamplePath is relative to the tree. It is empty unless the user could list it at Instant.
	ExamplePath string `json:"example_path,omitzero"`
}

// DiscardHandle closes handle, which holds no lock, without saving.
func DiscardHandle(ctx context.Context, handle *openfile.Handle) { _ = handle.Discard(ctx) }
