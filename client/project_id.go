package client

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/fsclient/project"
	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
)

// GetProjectID returns the number that identifies a project in the scope of a certificate. That is the inode
// number of its directory, unless it became a project after RemoveQuota or the restore of a backup. It fails with
// ErrNoQuota for any other directory.
func (c *Client) GetProjectID(ctx context.Context, path string) (uint64, error) {
	root, err := project.ResolveProjectRoot(ctx, c.tree, path)
	if err == nil && !project.IsRoot(root.State.Attributes) {
		err = ErrNoQuota
	}
	if err != nil {
		return 0, treeclient.WrapPathError("project", path, err)
	}
	return root.State.Attributes.GetProjectID(), nil
}
