package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ErrNoQuota means that a directory is not the root of a project.
var ErrNoQuota = errors.New("the directory has no quota")

// QuotaAmount is a limit or a usage. A limit of 0 is unlimited.
type QuotaAmount struct {
	// Bytes counts the current versions of files without holes, extended attributes,
	// and what is reserved for files that are being written.
	Bytes int64 `json:"bytes"`
	// Files counts inodes of every type.
	Files int64 `json:"files"`
}

// Quota is the limit and the usage of a project directory.
type Quota struct {
	// Path is empty if the user cannot reach the directory, or it is being moved.
	Path  string      `json:"path"`
	Inode uint64      `json:"inode"`
	Limit QuotaAmount `json:"limit"`
	Usage QuotaAmount `json:"usage"`
	// SnapshotBytes is what the snapshots of the project's directories pin. It is 0 for scoped credentials.
	SnapshotBytes int64 `json:"snapshot_bytes,omitzero"`
}

// SetQuota makes a directory the root of a project and sets its limit. Writes
// beyond it fail with EDQUOT, and renames across its boundary with EXDEV. Nested
// projects keep their own accounting. It needs an administrator's credentials,
// and can be repeated after an interruption.
func (c *Client) SetQuota(ctx context.Context, path string, limit QuotaAmount) error {
	return c.UpdateQuota(ctx, path, QuotaUpdate{Bytes: &limit.Bytes, Files: &limit.Files})
}

// QuotaUpdate has the limits to change. A nil field keeps its limit, and 0 is unlimited.
type QuotaUpdate struct {
	Bytes, Files *int64
}

// UpdateQuota is like SetQuota, but can change one limit and keep the other.
func (c *Client) UpdateQuota(ctx context.Context, path string, update QuotaUpdate) error {
	return wrapPathError("quota", path, c.updateQuota(ctx, path, update))
}

func (c *Client) updateQuota(ctx context.Context, path string, update QuotaUpdate) error {
	if c.isMountCall {
		return fmt.Errorf("%w without an administrator's credentials", syscall.EPERM)
	}
	root, err := c.resolveProjectRoot(ctx, path)
	if err != nil {
		return err
	}
	if lowest := min(*cmp.Or(update.Bytes, new(int64)), *cmp.Or(update.Files, new(int64))); lowest < 0 {
		return fmt.Errorf("%w: the limit %d is negative", syscall.EINVAL, lowest)
	}
	return c.changeProject(ctx, root, update, false)
}

// RemoveQuota returns a project directory to the project of its parent.
func (c *Client) RemoveQuota(ctx context.Context, path string) error {
	return wrapPathError("quota", path, c.removeQuota(ctx, path))
}

func (c *Client) removeQuota(ctx context.Context, path string) error {
	root, err := c.resolveProjectRoot(ctx, path)
	if err != nil {
		return err
	}
	if !isProjectRoot(root.state.Attributes) {
		// An interrupted removal has changed the root, but has left other inodes in its project.
		if inodeCount, err := c.core.CountProjectInodes(ctx, root.state.Attributes.Inode); err != nil ||
			inodeCount == 0 {
			return cmp.Or(err, ErrNoQuota)
		}
	}
	return c.changeProject(ctx, root, QuotaUpdate{Bytes: new(int64), Files: new(int64)}, true)
}

// resolveProjectRoot returns the directory at path.
func (c *Client) resolveProjectRoot(ctx context.Context, path string) (treeNode, error) {
	state, err := c.resolveCurrentState(ctx, path, followLink)
	if err == nil && !state.IsDirectory() {
		err = syscall.ENOTDIR
	}
	return treeNode{path: newTreePath(path), state: state}, err
}

func isProjectRoot(attributes *namespacepb.Attributes) bool {
	return attributes.Project == attributes.Inode
}

// storeLimit updates the authoritative limit, and then the copies on the other
// shards, so that it applies before the control leader has distributed it.
func (c *Client) storeLimit(ctx context.Context, project ids.Inode, update QuotaUpdate) error {
	limit := &namespacepb.Usage{Bytes: *cmp.Or(update.Bytes, new(int64)), Inodes: *cmp.Or(update.Files, new(int64))}
	request := &namespacepb.SetQuotaRequest{
		Quota:           &namespacepb.Quota{Project: uint64(project), Limit: limit},
		KeepRemoteUsage: true, KeepByteLimit: update.Bytes == nil, KeepInodeLimit: update.Files == nil,
	}
	if err := c.sendQuota(ctx, c.getRootShard(), request); err != nil {
		return err
	}
	return c.core.Control.ForEachShard(ctx, func(ctx context.Context, shard ids.GroupID) error {
		if shard == c.getRootShard() {
			return nil
		}
		return c.sendQuota(ctx, shard, request)
	})
}

func (c *Client) sendQuota(ctx context.Context, shard ids.GroupID, request *namespacepb.SetQuotaRequest) error {
	request = request.CloneVT()
	request.Group = uint32(shard)
	_, err := leaderclient.Call(ctx, c.core.Control.GetRouter(), shard, namespacepb.SetQuota, request)
	return err
}

// getRootShard returns the shard whose limits are authoritative.
func (c *Client) getRootShard() ids.GroupID {
	return c.core.Control.GetMap().GetShard(ids.RootInode.Slot())
}

// ListQuotas returns every project, sorted by path.
func (c *Client) ListQuotas(ctx context.Context) ([]Quota, error) {
	usages, limits := make(map[uint64]QuotaAmount), make(map[uint64]QuotaAmount)
	for _, shard := range c.core.Control.GetMap().GetShards() {
		response, err := leaderclient.Call(ctx, c.core.Control.GetRouter(), shard, namespacepb.GetUsage,
			&namespacepb.GetUsageRequest{Group: uint32(shard)})
		if err != nil {
			return nil, convertError(err)
		}
		for _, quota := range response.Quotas {
			usage := usages[quota.Project]
			usages[quota.Project] = QuotaAmount{
				Bytes: usage.Bytes + quota.GetChargedBytes(), Files: usage.Files + quota.LocalUsage.GetInodes(),
			}
			if shard == c.getRootShard() {
				limits[quota.Project] = QuotaAmount{Bytes: quota.Limit.GetBytes(), Files: quota.Limit.GetInodes()}
			}
		}
	}
	pinnedBytes, err := snapshot.NewStore(c.core).CountPinnedBytes(ctx)
	if err != nil && !fserr.Is(err, fserr.Denied) {
		return nil, convertError(err)
	}
	listed := []Quota{}
	for _, project := range slices.Sorted(maps.Keys(usages)) {
		quota := Quota{Inode: project, Limit: limits[project], SnapshotBytes: int64(pinnedBytes[project])}
		// The cluster deletes the limit of a removed directory in the background.
		state, err := c.meta.GetState(ctx, ids.Inode(quota.Inode))
		if errors.Is(err, syscall.ESTALE) || err == nil && state.Attributes.LinkCount == 0 {
			continue
		}
		if err == nil && !isProjectRoot(state.Attributes) && quota.Limit == (QuotaAmount{}) {
			continue // RemoveQuota has not finished.
		}
		if err == nil {
			quota.Path, err = c.findReachablePath(ctx, state.GetInode())
		}
		if err != nil && !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ESTALE) &&
			!errors.Is(err, syscall.EACCES) {
			return nil, convertError(err)
		}
		// A scope refuses the listings that lead to a path, also for its own projects.
		if c.isMountCall && quota.Path == "" {
			if err := c.checkProjectReachable(ctx, quota.Inode); errors.Is(err, syscall.EACCES) {
				continue
			} else if err != nil {
				return nil, convertError(err)
			}
		}
		quota.Usage = usages[quota.Inode]
		listed = append(listed, quota)
	}
	slices.SortFunc(listed, func(a, b Quota) int { return cmp.Compare(a.Path, b.Path) })
	return listed, nil
}

// findReachablePath returns the path of project, if the user can look it up. The project
// that contains the client's root has the path of that root.
func (c *Client) findReachablePath(ctx context.Context, project ids.Inode) (string, error) {
	root, err := c.meta.GetState(ctx, c.root.inode)
	if err != nil {
		return "", err
	}
	if root.Attributes.Project == uint64(project) {
		project = c.root.inode
	}
	// The user may be allowed to search an ancestor but not to list it.
	projectPath, err := c.WithUser(User{}).findDirectoryPath(ctx, project)
	if err != nil {
		return "", err
	}
	if _, err := c.resolvePath(ctx, projectPath, noFollowLink); err != nil {
		return "", err
	}
	return projectPath, nil
}

// checkProjectReachable returns EACCES unless project is in the client's scope, and the user can look it up.
func (c *Client) checkProjectReachable(ctx context.Context, project uint64) error {
	// No entry has the name ".", so this reads nothing.
	if _, err := c.WithUser(User{}).readDirectoryHistory(ctx, entryName{ids.Inode(project), "."}); err != nil {
		return err
	}
	state, err := c.meta.GetState(ctx, ids.Inode(project))
	if err != nil {
		return err
	}
	return c.newPastAccessChecker().checkReachable(ctx, ids.Inode(state.Parent))
}

// findDirectoryPath searches each ancestor of directory for its name.
func (c *Client) findDirectoryPath(ctx context.Context, directory ids.Inode) (string, error) {
	switch directory {
	case c.root.inode:
		return cmp.Or(c.root.prefix, "/"), nil
	case ids.RootInode:
		return "", syscall.ENOENT
	}
	state, err := c.meta.GetState(ctx, directory)
	if err != nil {
		return "", err
	}
	for reader := (&directoryReader{client: c, directory: ids.Inode(state.Parent)}); !reader.isAtEnd; {
		siblings, err := reader.readPage(ctx)
		if err != nil {
			return "", err
		}
		if index := slices.IndexFunc(siblings, func(node treeNode) bool {
			return node.state.GetInode() == directory
		}); index >= 0 {
			parentPath, err := c.findDirectoryPath(ctx, reader.directory)
			if err != nil {
				return "", err
			}
			return path.Join(parentPath, siblings[index].entry.name), nil
		}
	}
	return "", syscall.ENOENT
}
