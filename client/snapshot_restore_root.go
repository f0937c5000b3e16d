package client

import (
	"cmp"
	"context"
	"fmt"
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
		return copier.GetResult(), treeclient.WrapPathError("restore", "/", err)
	}
}

// replaceEmptyRoot builds the tree under a temporary name, and then moves its entries into the root directory.
func (s snapshotCopy) replaceEmptyRoot(ctx context.Context, tree *snapshotpb.Entry) error {
	c := s.api
	entries, err := c.ReadDir(ctx, "/")
	for _, entry := range entries {
		if !namespacepb.IsTemporaryName([]byte(entry.Name())) {
			return fmt.Errorf("%w: it has the entry %q; name a new directory", syscall.ENOTEMPTY, entry.Name())
		}
	}
	root, stateErr := c.tree.Meta.GetState(ctx, ids.RootInode)
	if err := cmp.Or(err, stateErr); err != nil {
		return err
	}
	temporary := treeclient.EntryName{Directory: ids.RootInode, Name: namespacepb.NewTemporaryName()}
	defer func() { _ = s.DiscardEntry(context.WithoutCancel(ctx), temporary) }() // A failure only leaves the name.
	if err := s.copyEntry(ctx, tree, treeclient.Node{Path: treeclient.NewPath("/"), Entry: temporary}); err != nil {
		return err
	}
	built, err := c.tree.LookupEntry(ctx, temporary)
	if err != nil {
		return err
	}
	for entry, err := range snapshottree.Entries.ReadItems(ctx, s.source.ReadNode, tree, nil) {
		if name := string(entry.GetName()); err == nil {
			err = c.tree.RenameEntry(
				ctx, treeclient.EntryName{Directory: built.GetInode(), Name: name},
				treeclient.EntryName{Directory: ids.RootInode, Name: name}, false,
			)
		}
		if err != nil {
			return fmt.Errorf("the root directory is incomplete; empty it and restore again: %w", err)
		}
	}
	return cmp.Or(s.DiscardEntry(ctx, temporary), s.copyStoredAttributes(ctx, tree, root))
}
