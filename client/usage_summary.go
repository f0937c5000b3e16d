package client

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/fsclient/treeclient"
	"github.com/vulcan-fs/vulcan/internal/fsclient/usage"
)

// UsageSummary describes a tree by subdirectory, owner and age.
type UsageSummary = usage.Summary

// SummarizeUsage describes the directory at path. For a large one it answers from the last "vulcan usage scan", if
// the user is root or its owner, or the directory is a project. Otherwise it walks the tree.
func (c *Client) SummarizeUsage(ctx context.Context, path string) (*UsageSummary, error) {
	summary, err := usage.Summarize(ctx, c.tree, path)
	return summary, treeclient.WrapPathError("usage", path, err)
}
