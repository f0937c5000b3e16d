package client

import "context"

// GetProjectID returns the inode number of a project directory, which identifies the project in
// the scope of a certificate. It fails with ErrNoQuota for any other directory.
func (c *Client) GetProjectID(ctx context.Context, path string) (uint64, error) {
	root, err := c.resolveProjectRoot(ctx, path)
	if err == nil && !isProjectRoot(root.state.Attributes) {
		err = ErrNoQuota
	}
	if err != nil {
		return 0, wrapPathError("project", path, err)
	}
	return root.state.Attributes.Inode, nil
}
