package client

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// Open opens a file or a directory for reading.
func (c *Client) Open(ctx context.Context, path string) (*File, error) {
	return c.OpenFile(ctx, path, os.O_RDONLY, 0)
}

// Create opens an empty working copy of path, which is created with mode 0644
// if it does not exist. Readers see the previous contents until Sync or Close.
func (c *Client) Create(ctx context.Context, path string) (*File, error) {
	return c.OpenFile(ctx, path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o644)
}

// OpenFile opens path. flags is O_RDONLY, O_WRONLY or O_RDWR, with any of
// O_CREATE, O_EXCL, O_TRUNC and O_APPEND. O_SYNC gives EINVAL: call Sync instead.
// ctx applies to all calls on the File.
func (c *Client) OpenFile(ctx context.Context, path string, flags int, permissions fs.FileMode) (*File, error) {
	if flags&os.O_SYNC != 0 {
		return nil, treeclient.WrapPathError("open", path, syscall.EINVAL)
	}
	for attemptCount := 1; ; attemptCount++ {
		file, err := c.openPath(ctx, path, flags, permissions)
		if !errors.Is(err, syscall.ESTALE) || attemptCount == treeclient.MaxOpenAttempts {
			return file, treeclient.WrapPathError("open", path, err)
		}
	}
}

func (c *Client) openPath(ctx context.Context, path string, flags int, permissions fs.FileMode) (*File, error) {
	if flags&os.O_CREATE == 0 || path == "" {
		state, err := c.tree.ResolvePath(ctx, path, treeclient.FollowLink)
		if err != nil {
			return nil, err
		}
		return c.openState(ctx, path, state, flags, false)
	}
	isCreated := false
	state, err := c.tree.NewPathWalk(path).WalkToEnd(ctx, treeclient.FollowLink,
		func(ctx context.Context, entry treeclient.EntryName) (metaclient.State, error) {
			create := &namespacepb.Create{
				Mode: syscall.S_IFREG | treeclient.EncodePermissions(permissions), OpenExisting: flags&os.O_EXCL == 0,
			}
			result, err := c.tree.CreateEntry(ctx, entry, create)
			if errors.Is(err, syscall.EROFS) && flags&(syscall.O_ACCMODE|os.O_EXCL) == os.O_RDONLY {
				if existing, err := c.tree.LookupEntry(ctx, entry); err == nil {
					return existing, nil
				}
			}
			isCreated = !result.GetExisted()
			return result.ToState(), err
		})
	if err != nil {
		return nil, err
	}
	if state.IsDirectory() {
		return nil, syscall.EISDIR
	}
	return c.openState(ctx, path, state, flags, isCreated)
}

// OpenState opens an inode. The creator of a file may open it whatever its mode.
func (c *Client) openState(
	ctx context.Context, path string, state metaclient.State, flags int, isCreated bool,
) (*File, error) {
	handle, err := c.tree.OpenHandle(ctx, state, flags, isCreated)
	if err != nil {
		return nil, err
	}
	file := &File{
		ctx: c.addUser(ctx), client: c, path: path, inode: state.GetInode(), handle: handle,
		access: treeclient.GetRequiredAccess(flags), isAppending: flags&os.O_APPEND != 0, lockOwner: rand.Uint64(),
	}
	file.lockWaitCtx, file.endLockWaits = context.WithCancel(ctx)
	if state.IsDirectory() {
		file.directory = &treeclient.DirectoryReader{
			Client: c.tree, Path: treeclient.NewPath(path), Directory: file.inode,
		}
	}
	return file, nil
}

// ReadFile returns one whole version of a file, or EFBIG if that exceeds the machine's memory.
func (c *Client) ReadFile(ctx context.Context, path string) ([]byte, error) {
	file, err := c.Open(ctx, path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var system syscall.Sysinfo_t
	if err := syscall.Sysinfo(&system); err != nil {
		return nil, treeclient.WrapPathError("read", path, err)
	}
	// A failed allocation would end the process.
	if uint64(file.getSize()) > (system.Totalram+system.Totalswap)*uint64(system.Unit) {
		return nil, treeclient.WrapPathError("read", path, syscall.EFBIG)
	}
	contents := make([]byte, file.getSize())
	if _, err := file.ReadAt(contents, 0); err != nil {
		return nil, err
	}
	return contents, nil
}

// WriteFile saves contents as the new version of path. If path does not exist,
// it is first created, empty and with the given permissions.
func (c *Client) WriteFile(ctx context.Context, path string, contents []byte, permissions fs.FileMode) error {
	file, err := c.OpenFile(ctx, path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, permissions)
	if err != nil {
		return err
	}
	defer file.Discard()
	if _, err := file.Write(contents); err != nil {
		return err
	}
	return file.Close()
}
