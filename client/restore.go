package client

import (
	"context"

	"github.com/vulcan-fs/vulcan/internal/fsclient/clone"
	"github.com/vulcan-fs/vulcan/internal/fsclient/restore"
)

// ErrDirectoryExists means that a restore would add names to an existing directory
// without RestoreOptions.Merge.
var ErrDirectoryExists = restore.ErrDirectoryExists

type (
	// RestoreOptions configures Restore. The zero value is valid.
	RestoreOptions = restore.Options
	// RestoreError lists what a restore had to leave out. The rest was restored.
	RestoreError = restore.Error
	// Deletion describes entries that a restored tree lacks.
	Deletion = clone.Deletion
)

// Restore brings back an earlier state of a file or tree, as a copy like that of Clone.
// It needs permission to read the source, and an administrator's credentials for quotas.
//
// A tree is restored as it was at one instant: by default, just before its last
// deletion began. Check CopyResult.OmittedDeletions for what it had lost by then.
// Missing ancestors of the destination are created with mode 0700. If
// a file is restored over an existing file, it becomes that file's new version, and
// users who could not read it lose their access to that file. Each
// new file or tree appears when it is complete, or lacks only what a *RestoreError lists.
func (c *Client) Restore(ctx context.Context, path string, options RestoreOptions) (CopyResult, error) {
	return restore.Restore(ctx, c.tree, path, options)
}
