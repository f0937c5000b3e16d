package client

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/fsclient/clone"
)

// CopyResult counts what a Clone or Restore wrote.
type CopyResult = clone.CopyResult

// Clone copies a file or a tree to destination, which must not exist. The copy
// shares its blocks with the source, so no data moves. Modes, ACLs, modification times
// and extended attributes are kept, as are groups that the user is in, and owners if the
// user is root. Another group keeps its rights through an ACL entry. Hard links become separate files.
//
// Each file is one whole version, but the tree is not a snapshot. The destination
// appears when the copy is complete.
func (c *Client) Clone(ctx context.Context, source, destination string) (CopyResult, error) {
	return clone.Clone(ctx, c.tree, source, destination)
}
