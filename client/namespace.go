package client

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"strings"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Mkdir creates a directory.
func (c *Client) Mkdir(ctx context.Context, path string, permissions fs.FileMode) error {
	return treeclient.WrapPathError("mkdir", path, c.createPath(ctx, path, &namespacepb.Create{
		Mode: syscall.S_IFDIR | treeclient.EncodePermissions(permissions),
	}))
}

// MkdirAll creates a directory and its missing ancestors. It succeeds if the
// directory exists.
func (c *Client) MkdirAll(ctx context.Context, directoryPath string, permissions fs.FileMode) error {
	err := c.Mkdir(ctx, directoryPath, permissions)
	if parent, _ := path.Split(strings.TrimRight(directoryPath, "/")); errors.Is(err, syscall.ENOENT) && parent != "" {
		if err := c.MkdirAll(ctx, parent, permissions); err != nil {
			return err
		}
		err = c.Mkdir(ctx, directoryPath, permissions)
	}
	if errors.Is(err, syscall.EEXIST) {
		if _, resolveErr := c.tree.ResolvePath(ctx, directoryPath+"/", treeclient.FollowLink); !errors.Is(
			resolveErr, syscall.ENOENT,
		) {
			return treeclient.WrapPathError("mkdir", directoryPath, resolveErr)
		}
	}
	return err
}

// Symlink creates a symbolic link to target at path.
func (c *Client) Symlink(ctx context.Context, target, path string) error {
	return wrapLinkError("symlink", target, path, c.createPath(ctx, path, &namespacepb.Create{
		Mode: syscall.S_IFLNK | 0o777, SymlinkTarget: []byte(target),
	}))
}

func (c *Client) createPath(ctx context.Context, path string, create *namespacepb.Create) error {
	entry, err := c.tree.ResolveNewEntryName(ctx, path, create.Mode&syscall.S_IFMT == syscall.S_IFDIR)
	if err == nil {
		_, err = c.tree.CreateEntry(ctx, entry, create)
	}
	return err
}

// Readlink returns the target of a symbolic link.
func (c *Client) Readlink(ctx context.Context, path string) (string, error) {
	state, err := c.tree.ResolvePath(ctx, path, treeclient.NoFollowLink)
	if err == nil && !treeclient.IsSymlink(state) {
		err = syscall.EINVAL
	}
	return string(state.GetSymlinkTarget()), treeclient.WrapPathError("readlink", path, err)
}

// Link creates newPath as a hard link to oldPath.
func (c *Client) Link(ctx context.Context, oldPath, newPath string) error {
	return wrapLinkError("link", oldPath, newPath, c.linkPath(ctx, oldPath, newPath))
}

func (c *Client) linkPath(ctx context.Context, oldPath, newPath string) error {
	if oldPath == "" {
		return syscall.ENOENT
	}
	walk := c.tree.NewPathWalk(oldPath)
	source, err := walk.WalkToEnd(ctx, treeclient.NoFollowLink, c.tree.LookupEntry)
	if err != nil {
		return err
	}
	destination, err := c.tree.ResolveNewEntryName(ctx, newPath, false)
	if err != nil {
		return err
	}
	_, err = c.tree.Meta.Link(ctx, c.tree.Caller, &namespacepb.Link{
		Directory: uint64(destination.Directory), Name: []byte(destination.Name),
		SourceDirectory: uint64(walk.GetDirectory()),
		Entry:           &namespacepb.Entry{Inode: source.Attributes.Inode, Type: source.Attributes.GetType()},
	})
	return err
}

// Rename moves oldPath to newPath atomically, and replaces what is there.
func (c *Client) Rename(ctx context.Context, oldPath, newPath string) error {
	return wrapLinkError("rename", oldPath, newPath, c.renamePath(ctx, oldPath, newPath, &namespacepb.Rename{}))
}

// RenameNoReplace is Rename that fails with EEXIST if newPath exists.
func (c *Client) RenameNoReplace(ctx context.Context, oldPath, newPath string) error {
	return wrapLinkError("rename", oldPath, newPath,
		c.renamePath(ctx, oldPath, newPath, &namespacepb.Rename{NoReplace: true}))
}

// Exchange swaps two existing paths atomically.
func (c *Client) Exchange(ctx context.Context, oldPath, newPath string) error {
	return wrapLinkError("exchange", oldPath, newPath,
		c.renamePath(ctx, oldPath, newPath, &namespacepb.Rename{Exchange: true}))
}

func (c *Client) renamePath(ctx context.Context, oldPath, newPath string, rename *namespacepb.Rename) error {
	source, err := c.tree.ResolveEntryName(ctx, oldPath, syscall.EBUSY)
	if err != nil {
		return err
	}
	destination, err := c.tree.ResolveEntryName(ctx, newPath, syscall.EBUSY)
	if err != nil {
		return err
	}
	if strings.HasSuffix(newPath, "/") && !rename.Exchange {
		if err := c.tree.CheckDirectoryOrAbsent(ctx, source); err != nil {
			return err
		}
	}
	rename.SourceDirectory, rename.SourceName = uint64(source.Directory), []byte(source.Name)
	rename.DestinationDirectory, rename.DestinationName = uint64(destination.Directory), []byte(destination.Name)
	_, err = c.tree.Meta.Rename(ctx, c.tree.Caller, rename)
	return err
}

// Remove removes a file or an empty directory.
func (c *Client) Remove(ctx context.Context, path string) error {
	entry, err := c.tree.ResolveEntryName(ctx, path, syscall.EINVAL)
	if err == nil {
		if err = c.tree.RemoveEntry(ctx, entry, false); errors.Is(err, syscall.EISDIR) {
			err = c.tree.RemoveEntry(ctx, entry, true)
		}
	}
	return treeclient.WrapPathError("remove", path, err)
}

// Unlink removes anything but a directory.
func (c *Client) Unlink(ctx context.Context, path string) error {
	entry, err := c.tree.ResolveEntryName(ctx, path, syscall.EISDIR)
	if err == nil {
		err = c.tree.RemoveEntry(ctx, entry, false)
	}
	return treeclient.WrapPathError("unlink", path, err)
}

// Rmdir removes an empty directory, and nothing else.
func (c *Client) Rmdir(ctx context.Context, path string) error {
	entry, err := c.tree.ResolveEntryName(ctx, path, syscall.EINVAL)
	if err == nil {
		err = c.tree.RemoveEntry(ctx, entry, true)
	}
	return treeclient.WrapPathError("rmdir", path, err)
}

// RemoveAll removes path and everything below it, in parallel. It does not
// follow a symbolic link at path, and succeeds if path does not exist. It stops
// removing from a directory when that is moved.
func (c *Client) RemoveAll(ctx context.Context, path string) error {
	entry, err := c.tree.ResolveEntryName(ctx, path, syscall.EINVAL)
	var state metaclient.State
	if err == nil {
		state, err = c.tree.LookupEntry(ctx, entry)
	}
	if err == nil {
		err = c.tree.NewWalk().
			RemoveTree(ctx, treeclient.Node{Path: treeclient.NewPath(path), Entry: entry, State: state}, nil)
	}
	if errors.Is(err, syscall.ENOENT) {
		return nil
	}
	return treeclient.WrapPathError("remove", path, err)
}
