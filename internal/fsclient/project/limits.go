package project

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ErrNoQuota means that a directory is not the root of a project.
var ErrNoQuota = errors.New("the directory has no quota")

// QuotaUpdate has the limits to change. A nil field keeps its limit, and 0 is unlimited.
type QuotaUpdate struct {
	Bytes, Files *int64
}

// UpdateQuota makes path the root of a project, and changes the limits that update has.
func UpdateQuota(ctx context.Context, c *treeclient.Client, path string, update QuotaUpdate) error {
	if c.IsMountCall {
		return fmt.Errorf("%w without an administrator's credentials", syscall.EPERM)
	}
	root, err := ResolveProjectRoot(ctx, c, path)
	if err != nil {
		return err
	}
	if lowest := min(*cmp.Or(update.Bytes, new(int64)), *cmp.Or(update.Files, new(int64))); lowest < 0 {
		return fmt.Errorf("%w: the limit %d is negative", syscall.EINVAL, lowest)
	}
	return Change(ctx, c, root, update, false)
}

// RemoveQuota returns the project at path to the project of its parent.
func RemoveQuota(ctx context.Context, c *treeclient.Client, path string) error {
	root, err := ResolveProjectRoot(ctx, c, path)
	if err != nil {
		return err
	}
	if !IsRoot(root.State.Attributes) {
		// An interrupted removal has changed the root, but has left other inodes in its project.
		if inodeCount, err := c.Core.CountProjectInodes(ctx, root.State.Attributes.Inode); err != nil ||
			inodeCount == 0 {
			return cmp.Or(err, ErrNoQuota)
		}
	}
	return Change(ctx, c, root, QuotaUpdate{Bytes: new(int64), Files: new(int64)}, true)
}

// ResolveProjectRoot returns the directory at path.
func ResolveProjectRoot(ctx context.Context, c *treeclient.Client, path string) (treeclient.Node, error) {
	state, err := c.ResolveCurrentState(ctx, path, treeclient.FollowLink)
	if err == nil && !state.IsDirectory() {
		err = syscall.ENOTDIR
	}
	return treeclient.Node{Path: treeclient.NewPath(path), State: state}, err
}

// IsRoot reports whether attributes belong to the root of a project.
func IsRoot(attributes *namespacepb.Attributes) bool {
	return attributes.Project == attributes.Inode
}

// storeLimit updates the authoritative limit, and then the copies on the other
// shards, so that it applies before the control leader has distributed it.
func storeLimit(ctx context.Context, c *treeclient.Client, project ids.Inode, update QuotaUpdate) error {
	limit := &namespacepb.Usage{Bytes: *cmp.Or(update.Bytes, new(int64)), Inodes: *cmp.Or(update.Files, new(int64))}
	request := &namespacepb.SetQuotaRequest{
		Quota:           &namespacepb.Quota{Project: uint64(project), Limit: limit},
		KeepRemoteUsage: true, KeepByteLimit: update.Bytes == nil, KeepInodeLimit: update.Files == nil,
	}
	if err := sendQuota(ctx, c, GetRootShard(c), request); err != nil {
		return err
	}
	return c.Core.Control.ForEachShard(ctx, func(ctx context.Context, shard ids.GroupID) error {
		if shard == GetRootShard(c) {
			return nil
		}
		return sendQuota(ctx, c, shard, request)
	})
}

func sendQuota(
	ctx context.Context, c *treeclient.Client, shard ids.GroupID, request *namespacepb.SetQuotaRequest,
) error {
	request = request.CloneVT()
	request.Group = uint32(shard)
	_, err := leaderclient.Call(ctx, c.Core.Control.GetRouter(), shard, namespacepb.SetQuota, request)
	return err
}

// GetRootShard returns the shard whose limits are authoritative.
func GetRootShard(c *treeclient.Client) ids.GroupID {
	return c.Core.Control.GetMap().GetShard(ids.RootInode.Slot())
}
