package client

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/fsclient/metaclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/openfile"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// maxOpenAttempts bounds the retries of an open whose version was replaced and
// reclaimed before the client could protect it.
const maxOpenAttempts = 4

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
		return nil, wrapPathError("open", path, syscall.EINVAL)
	}
	for attemptCount := 1; ; attemptCount++ {
		file, err := c.openPath(ctx, path, flags, permissions)
		if !errors.Is(err, syscall.ESTALE) || attemptCount == maxOpenAttempts {
			return file, wrapPathError("open", path, err)
		}
	}
}

func (c *Client) openPath(ctx context.Context, path string, flags int, permissions fs.FileMode) (*File, error) {
	if flags&os.O_CREATE == 0 || path == "" {
		state, err := c.resolvePath(ctx, path, followLink)
		if err != nil {
			return nil, err
		}
		return c.openState(ctx, path, state, flags, false)
	}
	isCreated := false
	state, err := c.newPathWalk(path).walkToEnd(ctx, followLink,
		func(ctx context.Context, entry entryName) (metaclient.State, error) {
			create := &namespacepb.Create{
				Mode: syscall.S_IFREG | encodePermissions(permissions), OpenExisting: flags&os.O_EXCL == 0,
			}
			result, err := c.createEntry(ctx, entry, create)
			if errors.Is(err, syscall.EROFS) && flags&(syscall.O_ACCMODE|os.O_EXCL) == os.O_RDONLY {
				if existing, err := c.lookupEntry(ctx, entry); err == nil {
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

func getRequiredAccess(flags int) namespacepb.Access {
	switch flags & syscall.O_ACCMODE {
	case os.O_RDONLY:
		return namespacepb.AccessRead
	case os.O_WRONLY:
		return namespacepb.AccessWrite
	default:
		return namespacepb.AccessRead | namespacepb.AccessWrite
	}
}

// openState opens an inode. The creator of a file may open it whatever its mode.
func (c *Client) openState(
	ctx context.Context, path string, state metaclient.State, flags int, isCreated bool,
) (*File, error) {
	access := getRequiredAccess(flags)
	isWritable := access&namespacepb.AccessWrite != 0
	if err := checkRegularFile(state); err != nil && (isWritable || !state.IsDirectory()) {
		return nil, err
	}
	if err := c.checkAccess(state, access); err != nil && !isCreated {
		return nil, err
	}
	if !isWritable {
		flags &^= os.O_TRUNC
	}
	request := openfile.OpenRequest{Actor: openfile.Actor{Caller: c.caller}, Flags: flags, IsCreator: isCreated}
	handle, err := c.files.OpenState(ctx, state, request)
	if err != nil {
		return nil, err
	}
	file := &File{
		ctx: ctx, client: c, path: path, inode: state.GetInode(), handle: handle,
		access: access, isAppending: flags&os.O_APPEND != 0, lockOwner: rand.Uint64(),
	}
	file.lockWaitCtx, file.endLockWaits = context.WithCancel(ctx)
	if state.IsDirectory() {
		file.directory = &directoryReader{client: c, path: newTreePath(path), directory: file.inode}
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
		return nil, wrapPathError("read", path, err)
	}
	// A failed allocation would end the process.
	if uint64(file.getSize()) > (system.Totalram+system.Totalswap)*uint64(system.Unit) {
		return nil, wrapPathError("read", path, syscall.EFBIG)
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
