package client

import (
	"context"
	"io/fs"
	"math"
	"syscall"
	"time"

	"github.com/vulcan-fs/vulcan/internal/base/posix"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Stat describes the file at path.
func (c *Client) Stat(ctx context.Context, path string) (fs.FileInfo, error) {
	return c.statPath(ctx, "stat", path, treeclient.FollowLink)
}

// Lstat is Stat that describes a symbolic link itself.
func (c *Client) Lstat(ctx context.Context, path string) (fs.FileInfo, error) {
	return c.statPath(ctx, "lstat", path, treeclient.NoFollowLink)
}

func (c *Client) statPath(
	ctx context.Context, operation, path string, policy treeclient.LinkPolicy,
) (fs.FileInfo, error) {
	state, err := c.tree.ResolveCurrentState(ctx, path, policy)
	if err != nil {
		return nil, treeclient.WrapPathError(operation, path, err)
	}
	return describeState(path, state), nil
}

// Chmod sets the permission, setuid, setgid and sticky bits.
func (c *Client) Chmod(ctx context.Context, path string, mode fs.FileMode) error {
	return c.setAttributes(
		ctx, "chmod", path, &namespacepb.AttributeChanges{Mode: new(treeclient.EncodePermissions(mode))},
	)
}

// Chown sets the owner and the group. A negative id is left unchanged, and one above 4294967294 gives EINVAL.
func (c *Client) Chown(ctx context.Context, path string, uid, gid int) error {
	if int64(max(uid, gid)) >= math.MaxUint32 {
		return treeclient.WrapPathError("chown", path, syscall.EINVAL)
	}
	changes := new(namespacepb.AttributeChanges)
	if uid >= 0 {
		changes.Uid = new(uint32(uid))
	}
	if gid >= 0 {
		changes.Gid = new(uint32(gid))
	}
	return c.setAttributes(ctx, "chown", path, changes)
}

// Chtimes sets the access and modification times. A zero time is left unchanged, and others are
// clamped to the years 1677 to 2262.
func (c *Client) Chtimes(ctx context.Context, path string, accessTime, modificationTime time.Time) error {
	changes := new(namespacepb.AttributeChanges)
	if !accessTime.IsZero() {
		changes.AtimeNs = new(posix.ToNanoseconds(accessTime.Unix(), uint32(accessTime.Nanosecond())))
	}
	if !modificationTime.IsZero() {
		changes.MtimeNs = new(posix.ToNanoseconds(modificationTime.Unix(), uint32(modificationTime.Nanosecond())))
	}
	return c.setAttributes(ctx, "chtimes", path, changes)
}

func (c *Client) setAttributes(
	ctx context.Context, operation, path string, changes *namespacepb.AttributeChanges,
) error {
	state, err := c.tree.ResolvePath(ctx, path, treeclient.FollowLink)
	if err != nil {
		return treeclient.WrapPathError(operation, path, err)
	}
	file := c.tree.Files.AcquireFile(state)
	defer file.Release()
	return treeclient.WrapPathError(operation, path, file.SetAttributes(ctx, c.tree.Caller, changes))
}

// Truncate saves a version of the file that is cut or zero-extended to size.
func (c *Client) Truncate(ctx context.Context, path string, size int64) error {
	return treeclient.WrapPathError("truncate", path, c.truncatePath(ctx, path, size))
}

func (c *Client) truncatePath(ctx context.Context, path string, size int64) error {
	if size < 0 {
		return syscall.EINVAL
	}
	state, err := c.tree.ResolvePath(ctx, path, treeclient.FollowLink)
	if err != nil {
		return err
	}
	if err := treeclient.CheckRegularFile(state); err != nil {
		return err
	}
	if err := c.tree.CheckAccess(state, namespacepb.AccessWrite); err != nil {
		return err
	}
	file := c.tree.Files.AcquireFile(state)
	defer file.Release()
	return file.Truncate(ctx, c.tree.Caller, size, nil)
}

// GetXattr returns the value of an extended attribute, or ENODATA.
func (c *Client) GetXattr(ctx context.Context, path, name string) ([]byte, error) {
	var value []byte
	state, err := c.tree.ResolvePath(ctx, path, treeclient.FollowLink)
	if err == nil {
		value, err = c.tree.Meta.GetXattr(ctx, c.tree.Caller, state.GetInode(), name)
	}
	return value, treeclient.WrapPathError("getxattr", path, err)
}

// ListXattrs returns the names of the extended attributes, sorted.
func (c *Client) ListXattrs(ctx context.Context, path string) ([]string, error) {
	var rawNames [][]byte
	state, err := c.tree.ResolvePath(ctx, path, treeclient.FollowLink)
	if err == nil {
		rawNames, err = c.tree.Meta.ListXattrs(ctx, state.GetInode())
	}
	var names []string
	for _, name := range rawNames {
		if !posix.IsRootXattr(string(name)) || c.GetUID() == 0 {
			names = append(names, string(name))
		}
	}
	return names, treeclient.WrapPathError("listxattr", path, err)
}

// SetXattr creates or replaces an extended attribute.
func (c *Client) SetXattr(ctx context.Context, path, name string, value []byte) error {
	return c.changeXattr(ctx, "setxattr", path, &namespacepb.SetXattr{Name: []byte(name), Value: value})
}

// RemoveXattr removes an extended attribute, or fails with ENODATA.
func (c *Client) RemoveXattr(ctx context.Context, path, name string) error {
	return c.changeXattr(ctx, "removexattr", path, &namespacepb.SetXattr{Name: []byte(name), Remove: true})
}

func (c *Client) changeXattr(ctx context.Context, operation, path string, change *namespacepb.SetXattr) error {
	state, err := c.tree.ResolvePath(ctx, path, treeclient.FollowLink)
	if err == nil {
		change.Inode = state.Attributes.Inode
		_, err = c.tree.Meta.SetXattr(ctx, c.tree.Caller, change)
	}
	return treeclient.WrapPathError(operation, path, err)
}

// GetXattr is Client.GetXattr for the open inode. An attribute belongs to the inode, and not to one version.
func (f *File) GetXattr(name string) (value []byte, err error) {
	err = f.useHandle(func() (err error) {
		value, err = f.client.tree.Meta.GetXattr(f.ctx, f.client.tree.Caller, f.inode, name)
		return err
	})
	return value, f.wrapError("getxattr", err)
}

// SetXattr is Client.SetXattr for the open inode. It takes effect immediately, without a save.
func (f *File) SetXattr(name string, value []byte) error {
	return f.wrapError("setxattr", f.useHandle(func() error {
		change := &namespacepb.SetXattr{Inode: uint64(f.inode), Name: []byte(name), Value: value}
		_, err := f.client.tree.Meta.SetXattr(f.ctx, f.client.tree.Caller, change)
		return err
	}))
}
