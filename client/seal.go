package client

import (
	"context"
	"errors"
	"io/fs"

	"github.com/vulcan-fs/vulcan/internal/base/forkjoin"
	"github.com/vulcan-fs/vulcan/internal/fsclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/sealing"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
)

// SealResult counts the names in a sealed tree.
type SealResult = sealing.Result

// Seal makes the directory at path and everything below it immutable, for root too. Mounts then cache the tree.
//
// It fails with EBUSY if a file is open for writing or a part is sealed, with EMLINK if a file has a
// link outside the tree, with EXDEV if the tree spans projects, and with EPERM if anything belongs to
// another user and the caller is not root. If it is interrupted, repeat it or call Unseal.
func (c *Client) Seal(ctx context.Context, path string) (SealResult, error) {
	state, err := c.tree.ResolvePath(ctx, path, treeclient.FollowLink)
	if err != nil {
		return SealResult{}, treeclient.WrapPathError("seal", path, err)
	}
	result, err := c.newSealer().Seal(ctx, path, uint64(state.GetInode()))
	return result, wrapSealError("seal", path, err)
}

// Unseal makes a sealed tree mutable. It changes no inode number, owner, time or link. Only root and the user
// who has sealed the tree may call it. If it is interrupted, repeat it.
func (c *Client) Unseal(ctx context.Context, path string) error {
	state, err := c.tree.ResolvePath(ctx, path, treeclient.FollowLink)
	if err == nil {
		err = c.newSealer().Unseal(ctx, path, uint64(state.GetInode()))
	}
	return wrapSealError("unseal", path, err)
}

func (c *Client) newSealer() sealing.Sealer {
	return sealing.Sealer{
		Cluster: fsclient.SealCalls{
			Client: c.tree.Core,
		}, Caller: c.tree.Caller, Pool: forkjoin.NewPool(c.tree.Parallelism),
	}
}

// wrapSealError completes the error of a path inside the tree.
func wrapSealError(operation, path string, err error) error {
	if inner, hasPath := errors.AsType[*fs.PathError](err); hasPath {
		inner.Op, inner.Err = operation, treeclient.ConvertError(inner.Err)
	}
	return treeclient.WrapPathError(operation, path, err)
}
