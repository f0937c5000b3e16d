package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	pathpkg "path"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/snapshottree"
	"github.com/vulcan-fs/vulcan/internal/fsclient/clientcore"
	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/snapshotpb"
)

func init() {
	clientcore.RestoreSnapshot = func(
		ctx context.Context, client any, source snapshot.Source, record *snapshotpb.Snapshot, destination string,
	) (any, error) {
		c := client.(*Client)
		if pathpkg.Join("/", destination) != "/" {
			return c.restoreSnapshotFrom(ctx, source, record, destination)
		}
		copier := c.newSnapshotCopy(source)
		err := copier.replaceEmptyRoot(ctx, record.Root)
		result := copier.GetResult()
		if err == nil && result.DirectoryCount == 0 { // An earlier command has copied the tree.
			result.FileCount, result.DirectoryCount = int64(record.FileCount), int64(record.DirectoryCount)
			result.Bytes = int64(record.AllocatedBytes)
		}
		return result, treeclient.WrapPathError("restore", "/", err)
	}
}

// replaceEmptyRoot builds the tree under a temporary name, renames it to a staging name, and then moves its entries
// into the root directory. The rename excludes the cleanup of abandoned copies, so a staging directory has a complete
// tree, and a repeated restore of that tree only moves the remaining entries.
func (s snapshotCopy) replaceEmptyRoot(ctx context.Context, tree *snapshotpb.Entry) error {
	encoded, err := tree.MarshalVT()
	if err != nil {
		return err
	}
	digest := sha256.Sum256(encoded)
	staging := treeclient.EntryName{Directory: ids.RootInode, Name: fmt.Sprintf(".vulcan-restore-%x", digest[:8])}
	if _, err = s.Client.LookupEntry(ctx, staging); errors.Is(err, syscall.ENOENT) {
		err = s.stageRoot(ctx, tree, staging)
	}
	if err != nil {
		return err
	}
	if err := s.publishRoot(ctx, tree, staging); err != nil {
		return &fs.PathError{Op: "restore", Path: "/", Err: fmt.Errorf("%w; the root directory is incomplete, and /%s "+
			"has the remaining entries; repeat the restore of this snapshot, or empty the root directory",
			err, staging.Name)}
	}
	return nil
}

func (s snapshotCopy) stageRoot(ctx context.Context, tree *snapshotpb.Entry, staging treeclient.EntryName) error {
	if err := s.checkRootIsEmpty(ctx); err != nil {
		return err
	}
	return s.PublishEntry(ctx, staging, func(temporary treeclient.EntryName) error {
		return s.copyEntry(ctx, tree, treeclient.Node{Path: treeclient.NewPath("/"), Entry: temporary})
	})
}

func (s snapshotCopy) checkRootIsEmpty(ctx context.Context) error {
	entries, err := s.api.ReadDir(ctx, "/")
	for _, entry := range entries {
		if !namespacepb.IsTemporaryName([]byte(entry.Name())) {
			return fmt.Errorf("%w: it has the entry %q; name a new directory", syscall.ENOTEMPTY, entry.Name())
		}
	}
	return err
}

func (s snapshotCopy) publishRoot(ctx context.Context, tree *snapshotpb.Entry, staging treeclient.EntryName) error {
	c := s.Client
	staged, err := c.LookupEntry(ctx, staging)
	root, rootErr := c.Meta.GetState(ctx, ids.RootInode)
	if err := cmp.Or(err, rootErr); err != nil {
		return err
	}
	for entry, err := range snapshottree.Entries.ReadItems(ctx, s.source.ReadNode, tree, nil) {
		if err != nil {
			return err
		}
		destination := treeclient.EntryName{Directory: ids.RootInode, Name: string(entry.Name)}
		source := treeclient.EntryName{Directory: staged.GetInode(), Name: destination.Name}
		if err = c.RenameEntry(ctx, source, destination, false); errors.Is(err, syscall.ENOENT) {
			_, err = c.LookupEntry(ctx, destination) // An earlier command has moved it.
		}
		if err != nil {
			return fmt.Errorf("move the entry %q: %w", destination.Name, treeclient.ConvertError(err))
		}
	}
	// The staging directory is removed last, because only it lets a repeated command continue.
	if err := s.copyStoredAttributes(ctx, tree, root); err != nil {
		return err
	}
	_, err = c.Meta.Remove(ctx, c.Caller, &namespacepb.Remove{
		Directory: uint64(ids.RootInode), Name: []byte(staging.Name), IsDirectory: true,
		Remover: &namespacepb.Remover{ProcessId: namespacepb.DiscardProcessID},
	})
	if err == nil {
		changes := &namespacepb.AttributeChanges{MtimeNs: &tree.MtimeNs}
		_, err = c.Meta.SetAttributes(ctx, c.Caller, ids.RootInode, changes)
	}
	return err
}
