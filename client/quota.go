package client

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"syscall"

	"github.com/vulcan-fs/vulcan/internal/base/fserr"
	"github.com/vulcan-fs/vulcan/internal/base/ids"
	"github.com/vulcan-fs/vulcan/internal/cluster/controlclient"
	"github.com/vulcan-fs/vulcan/internal/cluster/leaderclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/history"
	"github.com/vulcan-fs/vulcan/internal/fsclient/project"
	"github.com/vulcan-fs/vulcan/internal/fsclient/snapshot"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/rpc/proto/namespacepb"
)

// ErrNoQuota means that a directory is not the root of a project.
var ErrNoQuota = project.ErrNoQuota

// QuotaUpdate has the limits to change, Bytes and Files. A nil field keeps its limit, and 0 is unlimited.
type QuotaUpdate = project.QuotaUpdate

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
	// HistoryBytes estimates what only deleted and overwritten versions take, as of the last garbage collection.
	HistoryBytes int64 `json:"history_bytes,omitzero"`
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

// UpdateQuota is like SetQuota, but can change one limit and keep the other.
func (c *Client) UpdateQuota(ctx context.Context, path string, update QuotaUpdate) error {
	return treeclient.WrapPathError("quota", path, project.UpdateQuota(ctx, c.tree, path, update))
}

// RemoveQuota returns a project directory to the project of its parent.
func (c *Client) RemoveQuota(ctx context.Context, path string) error {
	return treeclient.WrapPathError("quota", path, project.RemoveQuota(ctx, c.tree, path))
}

// ListQuotas returns every project, sorted by path.
func (c *Client) ListQuotas(ctx context.Context) ([]Quota, error) {
	totals, err := c.sumProjects(ctx)
	if err != nil {
		return nil, treeclient.ConvertError(err)
	}
	pinnedBytes, err := snapshot.NewStore(c.tree.Core).CountPinnedBytes(ctx)
	if err != nil && !fserr.Is(err, fserr.Denied) {
		return nil, treeclient.ConvertError(err)
	}
	listed := []Quota{}
	for _, root := range slices.Sorted(maps.Keys(totals)) {
		quota := totals[root]
		quota.SnapshotBytes = int64(pinnedBytes[root])
		// The cluster deletes the limit of a removed directory in the background.
		state, err := c.tree.Meta.GetState(ctx, ids.Inode(quota.Inode))
		if errors.Is(err, syscall.ESTALE) || err == nil && state.Attributes.LinkCount == 0 {
			continue
		}
		if err == nil && !project.IsRoot(state.Attributes) && quota.Limit == (QuotaAmount{}) {
			continue // RemoveQuota has not finished.
		}
		if err == nil {
			quota.Path, err = c.findReachablePath(ctx, state.GetInode())
		}
		if err != nil && !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ESTALE) &&
			!errors.Is(err, syscall.EACCES) {
			return nil, treeclient.ConvertError(err)
		}
		// A scope refuses the listings that lead to a path, also for its own projects.
		if c.tree.IsMountCall && quota.Path == "" {
			if err := c.checkProjectReachable(ctx, quota.Inode); errors.Is(err, syscall.EACCES) {
				continue
			} else if err != nil {
				return nil, treeclient.ConvertError(err)
			}
		}
		listed = append(listed, quota)
	}
	slices.SortFunc(listed, func(a, b Quota) int { return cmp.Compare(a.Path, b.Path) })
	return listed, nil
}

// sumProjects returns the limit, the usage and the history of each project that a shard knows.
func (c *Client) sumProjects(ctx context.Context) (map[uint64]Quota, error) {
	totals, historyBytes := make(map[uint64]Quota), make(map[uint64]int64)
	responses, err := controlclient.CollectFromShards(ctx, c.tree.Core.Control,
		func(ctx context.Context, shard ids.GroupID) (*namespacepb.GetUsageResponse, error) {
			return leaderclient.Call(ctx, c.tree.Core.Control.GetRouter(), shard, namespacepb.GetUsage,
				&namespacepb.GetUsageRequest{Group: uint32(shard), WithHistory: true})
		})
	if err != nil {
		return nil, err
	}
	for index, response := range responses {
		for root, byteCount := range response.HistoryBytes {
			historyBytes[root] += byteCount
		}
		for _, stored := range response.Quotas {
			total := totals[stored.Project]
			total.Usage.Bytes += stored.GetChargedBytes()
			total.Usage.Files += stored.LocalUsage.GetInodes()
			if ids.GroupID(index+1) == project.GetRootShard(c.tree) {
				total.Limit = QuotaAmount{Bytes: stored.Limit.GetBytes(), Files: stored.Limit.GetInodes()}
			}
			totals[stored.Project] = total
		}
	}
	for root, total := range totals {
		total.Inode, total.HistoryBytes = root, historyBytes[root]
		totals[root] = total
	}
	return totals, nil
}

// findReachablePath returns the path of project, if the user can look it up. The project
// that contains the client's root has the path of that root.
func (c *Client) findReachablePath(ctx context.Context, project ids.Inode) (string, error) {
	root, err := c.tree.Meta.GetState(ctx, c.tree.Root.Inode)
	if err != nil {
		return "", err
	}
	if root.Attributes.Project == uint64(project) {
		project = c.tree.Root.Inode
	}
	// The user may be allowed to search an ancestor but not to list it.
	projectPath, err := c.WithUser(User{}).tree.FindDirectoryPath(ctx, project)
	if err != nil {
		return "", err
	}
	if _, err := c.tree.ResolvePath(ctx, projectPath, treeclient.NoFollowLink); err != nil {
		return "", err
	}
	return projectPath, nil
}

// checkProjectReachable returns EACCES unless project is in the client's scope, and the user can look it up.
func (c *Client) checkProjectReachable(ctx context.Context, project uint64) error {
	// No entry has the name ".", so this reads nothing.
	dot := treeclient.EntryName{Directory: ids.Inode(project), Name: "."}
	if _, err := history.ReadDirectory(ctx, c.tree.AsRoot(), dot); err != nil {
		return err
	}
	state, err := c.tree.Meta.GetState(ctx, ids.Inode(project))
	if err != nil {
		return err
	}
	return history.NewAccessChecker(c.tree).CheckReachable(ctx, ids.Inode(state.Parent))
}
