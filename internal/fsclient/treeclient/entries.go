package treeclient

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// CreateEntry creates an inode at entry. It sets the directory and the name of create.
func (c *Client) CreateEntry(
	ctx context.Context, entry EntryName, create *namespacepb.Create,
) (metaclient.Result, error) {
	create.Directory, create.Name = uint64(entry.Directory), []byte(entry.Name)
	result, err := c.Meta.Create(ctx, c.Caller, create)
	// A scope refuses a create before the shard can find that the name exists.
	if (errors.Is(err, syscall.EACCES) || errors.Is(err, syscall.EROFS)) && !create.OpenExisting {
		if _, lookupErr := c.LookupEntry(ctx, entry); lookupErr == nil {
			err = syscall.EEXIST
		}
	}
	return result, err
}

// RemoveEntry is unlink or, with isDirectory, rmdir.
func (c *Client) RemoveEntry(ctx context.Context, entry EntryName, isDirectory bool) error {
	_, err := c.Meta.Remove(ctx, c.Caller, &namespacepb.Remove{
		Directory: uint64(entry.Directory), Name: []byte(entry.Name), IsDirectory: isDirectory,
	})
	return err
}

// maxCheckedAncestors keeps the removal of a deep tree linear. Half of them are the top directories of
// the tree, and half the nearest ones.
const maxCheckedAncestors = 64

// RemoveTree removes node while ancestors, the directories through which it was reached, have their names.
func (w *Walk) RemoveTree(ctx context.Context, node Node, ancestors []*Node) (err error) {
	if node.State.IsDirectory() {
		if ancestors = append(slices.Clip(ancestors), &node); len(ancestors) > maxCheckedAncestors {
			ancestors = slices.Delete(ancestors, maxCheckedAncestors/2, maxCheckedAncestors/2+1)
		}
		if err = w.Client.CheckUnmoved(ctx, ancestors...); err == nil {
			err = w.VisitChildren(ctx, node, func(ctx context.Context, child Node) error {
				return w.RemoveTree(ctx, child, ancestors)
			})
		}
	}
	if err == nil {
		err = w.Client.CheckUnmoved(ctx, ancestors...)
	}
	if err == nil {
		err = w.Client.RemoveEntry(ctx, node.Entry, node.State.IsDirectory())
	}
	if errors.Is(err, syscall.ENOENT) {
		return nil
	}
	return node.Path.WrapError("remove", err)
}

// CheckUnmoved returns ENOENT unless the entry of each node still names its inode. Leases usually answer.
func (c *Client) CheckUnmoved(ctx context.Context, nodes ...*Node) error {
	for _, node := range nodes {
		state, err := c.LookupEntry(ctx, node.Entry)
		if err != nil {
			return err
		}
		if state.GetInode() != node.State.GetInode() {
			return syscall.ENOENT
		}
	}
	return nil
}

// IgnoreRemoval returns nil for the errors about an inode that was removed meanwhile.
func IgnoreRemoval(err error) error {
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) {
		return nil
	}
	return err
}

// RenameEntry fails with EEXIST if destination exists, unless mayReplace is set.
func (c *Client) RenameEntry(ctx context.Context, source, destination EntryName, mayReplace bool) error {
	_, err := c.Meta.Rename(ctx, c.Caller, &namespacepb.Rename{
		SourceDirectory: uint64(source.Directory), SourceName: []byte(source.Name),
		DestinationDirectory: uint64(destination.Directory), DestinationName: []byte(destination.Name),
		NoReplace: !mayReplace,
	})
	return err
}
