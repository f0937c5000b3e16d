package client

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ErrNoQuota means that a directory is not the root of a project.
var ErrNoQuota = errors.New("the directory has no quota")

// QuotaAmount is a limit or a usage. A limit of 0 is unlimited.
type QuotaAmount struct {
	// Bytes counts the current versions of files, without holes.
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
}

// SetQuota makes a directory the root of a project and sets its limit. Writes
// beyond it fail with EDQUOT, and renames across its boundary with EXDEV. Nested
// projects keep their own accounting. It needs an administrator's credentials,
// and can be repeated after an interruption.
func (c *Client) SetQuota(ctx context.Context, path string, limit QuotaAmount) error {
	if limit.Bytes < 0 || limit.Files < 0 {
		return wrapPathError("quota", path, syscall.EINVAL)
	}
	root, err := c.resolveProjectRoot(ctx, path)
	if err == nil {
		err = c.changeProject(ctx, root, root.state.Attributes.Inode, limit)
	}
	return wrapPathError("quota", path, err)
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
		return ErrNoQuota
	}
	var parentProject uint64
	if root.state.GetInode() != ids.RootInode {
		parent, err := c.meta.GetState(ctx, ids.Inode(root.state.Parent))
		if err != nil {
			return err
		}
		parentProject = parent.Attributes.Project
	}
	return c.changeProject(ctx, root, parentProject, QuotaAmount{})
}

func (c *Client) resolveProjectRoot(ctx context.Context, path string) (treeNode, error) {
	state, err := c.resolveCurrentState(ctx, path, followLink)
	if err == nil && !state.IsDirectory() {
		err = syscall.ENOTDIR
	}
	return treeNode{path: path, state: state}, err
}

func isProjectRoot(attributes *namespacepb.Attributes) bool {
	return attributes.Project == attributes.Inode
}

// changeProject stores the limit of root, and moves its tree to project. The
// first step fails without an administrator's certificate, which is what
// authorizes the second, whoever the user is.
func (c *Client) changeProject(ctx context.Context, root treeNode, project uint64, limit QuotaAmount) error {
	shard := c.getRootShard()
	_, err := leaderclient.Call(ctx, c.core.Control.Router(), shard, namespacepb.SetQuota, &namespacepb.SetQuotaRequest{
		Group:           uint32(shard),
		Quota:           &namespacepb.Quota{Project: root.state.Attributes.Inode, Limit: &namespacepb.Usage{Bytes: limit.Bytes, Inodes: limit.Files}},
		KeepRemoteUsage: true,
	})
	if err != nil {
		return err
	}
	walk := c.WithUser(User{}).newTreeWalk()
	var assignTree func(context.Context, treeNode) error
	assignTree = func(ctx context.Context, node treeNode) (err error) {
		if node.state.GetInode() != root.state.GetInode() && isProjectRoot(node.state.Attributes) {
			return nil
		}
		// A directory changes before it is listed, so that concurrent creates inherit the project.
		if node.state.Attributes.Project != project {
			_, err = c.meta.SetAttributes(ctx, nil, node.state.GetInode(), &namespacepb.AttributeChanges{Project: &project})
		}
		if err == nil {
			err = walk.visitChildren(ctx, node, assignTree)
		}
		if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ESTALE) {
			return nil // Removed during the walk.
		}
		return wrapPathError("quota", node.path, err)
	}
	return assignTree(ctx, root)
}

// getRootShard returns the shard whose limits are authoritative.
func (c *Client) getRootShard() ids.GroupID {
	return c.core.Control.Map().GetShard(ids.RootInode.Slot())
}

// ListQuotas returns every project that has a limit, sorted by path.
func (c *Client) ListQuotas(ctx context.Context) ([]Quota, error) {
	var quotas []Quota
	usages := make(map[uint64]QuotaAmount)
	for _, shard := range c.core.Control.Map().GetShards() {
		response, err := leaderclient.Call(ctx, c.core.Control.Router(), shard, namespacepb.GetUsage, &namespacepb.GetUsageRequest{Group: uint32(shard)})
		if err != nil {
			return nil, convertError(err)
		}
		for _, quota := range response.Quotas {
			usage := usages[quota.Project]
			usages[quota.Project] = QuotaAmount{Bytes: usage.Bytes + quota.LocalUsage.GetBytes(), Files: usage.Files + quota.LocalUsage.GetInodes()}
			limit := QuotaAmount{Bytes: quota.Limit.GetBytes(), Files: quota.Limit.GetInodes()}
			if shard == c.getRootShard() && limit != (QuotaAmount{}) {
				quotas = append(quotas, Quota{Inode: quota.Project, Limit: limit})
			}
		}
	}
	listed := []Quota{}
	for _, quota := range quotas {
		// The cluster deletes the limit of a removed directory in the background.
		state, err := c.meta.GetState(ctx, ids.Inode(quota.Inode))
		if errors.Is(err, syscall.ESTALE) || err == nil && state.Attributes.LinkCount == 0 {
			continue
		}
		if err == nil {
			quota.Path, err = c.findDirectoryPath(ctx, state.GetInode())
		}
		if err != nil && !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ESTALE) && !errors.Is(err, syscall.EACCES) {
			return nil, convertError(err)
		}
		quota.Usage = usages[quota.Inode]
		listed = append(listed, quota)
	}
	slices.SortFunc(listed, func(a, b Quota) int { return cmp.Compare(a.Path, b.Path) })
	return listed, nil
}

// findDirectoryPath searches each ancestor of directory for its name.
func (c *Client) findDirectoryPath(ctx context.Context, directory ids.Inode) (string, error) {
	if directory == ids.RootInode {
		return "/", nil
	}
	state, err := c.meta.GetState(ctx, directory)
	if err != nil {
		return "", err
	}
	for reader := (&directoryReader{client: c, directory: ids.Inode(state.Parent)}); !reader.isAtEnd; {
		siblings, err := reader.readPage(ctx, 0)
		if err != nil {
			return "", err
		}
		if index := slices.IndexFunc(siblings, func(node treeNode) bool { return node.state.GetInode() == directory }); index >= 0 {
			parentPath, err := c.findDirectoryPath(ctx, reader.directory)
			if err != nil {
				return "", err
			}
			return path.Join(parentPath, siblings[index].entry.name), nil
		}
	}
	return "", syscall.ENOENT
}
