package openfile

import (
	"cmp"
	"context"
	"slices"

	"github.com/vulcan-fs/vulcan/internal/fsclient/procfs"
)

// SyncOwnHandles saves those handles that the process of thread or one of its ancestors has opened for writing, and
// returns the first error. Saving the others would publish the unfinished rewrites of unrelated jobs.
func SyncOwnHandles(ctx context.Context, thread procfs.ThreadID, handles []*Handle) (err error) {
	processes := procfs.ListAncestry(thread)
	for _, h := range handles {
		if h.IsWritable() && slices.Contains(processes, h.openerProcess) {
			err = cmp.Or(err, h.Sync(ctx))
		}
	}
	return err
}
