package client

import (
	"context"
	"errors"
	"io/fs"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/sealing"
)

// SealResult counts the names in a sealed tree.
type SealResult = sealing.Result

// Seal makes the directory at path and everything below it immutable, for root too. Mounts then cache the tree.
//
// It fails with EBUSY if a file is open for writing or a part is sealed, with EMLINK if a file has a
// link outside the tree, with EXDEV if the tree spans projects, and with EPERM if anything belongs to
// another user and the caller is not root. If it is interrupted, repeat it or call Unseal.
func (c *Client) Seal(ctx context.Context, path string) (SealResult, error) {
	state, err := c.resolvePath(ctx, path, followLink)
	if err != nil {
		return SealResult{}, wrapPathError("seal", path, err)
	}
	result, err := c.newSealer().Seal(ctx, path, uint64(state.GetInode()))
	return result, wrapSealError("seal", path, err)
}

// Unseal makes a sealed tree mutable. It changes no inode number, owner, time or link. Only root and the user
// who has sealed the tree may call it. If it is interrupted, repeat it.
func (c *Client) Unseal(ctx context.Context, path string) error {
	state, err := c.resolvePath(ctx, path, followLink)
	if err == nil {
		err = c.newSealer().Unseal(ctx, path, uint64(state.GetInode()))
	}
	return wrapSealError("unseal", path, err)
}

func (c *Client) newSealer() sealing.Sealer {
	return sealing.Sealer{
		Cluster: fsclient.SealCalls{Client: c.core}, Caller: c.caller, Pool: forkjoin.NewPool(c.parallelism),
	}
}

// wrapSealError completes the error of a path inside the tree.
func wrapSealError(operation, path string, err error) error {
	if inner, hasPath := errors.AsType[*fs.PathError](err); hasPath {
		inner.Op, inner.Err = operation, convertError(inner.Err)
	}
	return wrapPathError(operation, path, err)
}
